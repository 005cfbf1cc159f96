#include "metadata/name_releases.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <ranges>

namespace batchstore {
namespace {

// Returns the hashes of the names that `catalog` has and `other` lacks. The name of an optimizer's state is
// its parent and its optimizer.
absl::btree_set<uint64_t> subtract_names(const Catalog& catalog, const Catalog& other) {
  const auto hash_name = [](const TableSpec& table) {
    return hash_bytes(wire::encode(table.name, table.parent_id, table.optimizer));
  };
  absl::btree_set<uint64_t> hashes;
  for (const TableSpec& table : catalog.tables) hashes.insert(hash_name(table));
  for (const TableSpec& table : other.tables) hashes.erase(hash_name(table));
  return hashes;
}

// Returns the pools and hashes of the names that `catalog` publishes in a pool, and `other` does not.
absl::btree_set<std::pair<uint32_t, uint64_t>> subtract_pool_names(const Catalog& catalog,
                                                                   const Catalog& other) {
  auto published = std::views::filter([](const TableSpec& table) {
    return table.parent_id == 0 && is_published(table.state) && !table.is_temporary();
  });
  absl::btree_set<std::pair<uint32_t, uint64_t>> names;
  for (const TableSpec& table : catalog.tables | published)
    names.emplace(table.pool, hash_table_name(table.name));
  for (const TableSpec& table : other.tables | published)
    names.erase({table.pool, hash_table_name(table.name)});
  return names;
}

}  // namespace

// No request is accepted whose base is older than recent_changes, so older releases are forgotten.
void record_released_names(const Catalog& previous, Catalog& catalog) {
  const absl::btree_set<uint64_t> hashes = subtract_names(previous, catalog);
  std::vector<ReleasedName>& releases = catalog.released_names;
  std::erase_if(releases, [&](const ReleasedName& name) {
    return hashes.contains(name.hash) || name.generation + kMaxRecentChangeCount <= catalog.generation;
  });
  for (const uint64_t hash : hashes) releases.push_back({hash, catalog.generation});
  if (releases.size() > kMaxReleasedNameCount) releases = {{kAnyNameHash, catalog.generation}};
}

void record_pool_releases(const Catalog& previous, Catalog& catalog) {
  const auto names = subtract_pool_names(previous, catalog);
  std::vector<PoolRelease>& releases = catalog.pool_releases;
  std::erase_if(releases, [&](const PoolRelease& release) {
    return names.contains({release.pool, release.hash});
  });
  absl::btree_set<uint32_t> pools;
  for (const auto& [pool, hash] : names) {
    releases.push_back({hash, catalog.generation, pool});
    pools.insert(pool);
  }
  for (const uint32_t pool : pools) {
    if (std::cmp_less_equal(std::ranges::count(releases, pool, &PoolRelease::pool), kMaxReleaseCountPerPool))
      continue;
    std::erase_if(releases, [&](const PoolRelease& release) { return release.pool == pool; });
    releases.push_back({kAnyNameHash, catalog.generation, pool});
  }
}

bool reuses_released_name(const Catalog& previous, const Catalog& catalog, uint64_t base_generation) {
  const absl::btree_set<uint64_t> added_names = subtract_names(catalog, previous);
  return !added_names.empty() && std::ranges::any_of(previous.released_names, [&](const ReleasedName& name) {
    return name.generation > base_generation &&
           (name.hash == kAnyNameHash || added_names.contains(name.hash));
  });
}

}  // namespace batchstore
