// The cluster's tables, as stored in etcd.
#pragma once

#include <optional>

#include "placement/table_spec.h"
#include "protocol/message.h"

namespace batchstore {

inline constexpr size_t kMaxTableCount = 1024;
inline constexpr size_t kMaxRecentChangeCount = 256;

// How long the client of an unpublished table may take to find a new leader.
inline constexpr Duration kOperationLeaseDuration = std::chrono::seconds(30);
// Ends a migration's pause although its client renews it, or its destination is sealed.
inline constexpr Duration kMaxMigrationPause = std::chrono::seconds(3);

// Identifies one catalog among those of equal generation, which arise if etcd goes back to an earlier state.
struct CatalogVersion {
  uint64_t generation = 0;
  uint64_t change_id = 0;
  bool operator==(const CatalogVersion&) const = default;
};

// The request that produced one generation.
struct CatalogChange {
  uint64_t id = 0;                  // Random.
  ReplyCode code = ReplyCode::kOk;  // Becomes kVersionMismatch if the request's snapshots are abandoned.
  BATCHSTORE_FIELDS(id, code)
};

// The hash of a release that replaces many, and so matches every name.
inline constexpr uint64_t kAnyNameHash = 0;

// A name that a drop or rename has removed from the catalog.
struct ReleasedName {
  uint64_t hash = 0;
  uint64_t generation = 0;  // Of the last such change.
};

// A name that has left `pool`, whose groups may still serve its earlier table.
struct PoolRelease {
  uint64_t hash = 0;        // See hash_table_name.
  uint64_t generation = 0;  // Of the last such change.
  uint32_t pool = 0;
  BATCHSTORE_FIELDS(hash, generation, pool)
};

// A group that is being removed is first closed, so that it gets no new rows. It is retired once it has none.
enum class GroupUse : uint8_t { kOpen, kClosed, kRetired };

// Invariant: a coordinator or server replaces its catalog only by one that descends from it.
struct Catalog {
  uint64_t generation = 0;  // Increases with each change.
  TableId next_table_id = 1;
  std::vector<TableSpec> tables;
  std::vector<CatalogChange> recent_changes;  // Of consecutive generations, ending with this one.
  uint32_t group_count =
      0;  // The groups that new rows may use, or 0 for those that the cluster was created with.
  uint64_t rebuild_generation = 0;           // The changes before this generation may be lost.
  std::vector<ReleasedName> released_names;  // In the generations of recent_changes.
  std::vector<PoolRelease> pool_releases;    // Each stays until its pool has applied it.
  std::vector<GroupUse> group_uses;          // By group. The groups past its end are open.
  // By pool, if there are several: the last generation in which one of its coordinators changed a table.
  std::vector<uint64_t> pool_generations;
  std::string unknown_fields;

  GroupUse get_group_use(GroupId group) const {
    return group < group_uses.size() ? group_uses[group] : GroupUse::kOpen;
  }

  // `tables` is sorted by id.
  const TableSpec* find_table(TableId id) const {
    const auto table = std::ranges::lower_bound(tables, id, {}, &TableSpec::id);
    return table != tables.end() && table->id == id ? &*table : nullptr;
  }

  std::optional<ReplyCode> find_change_code(uint64_t change_id) const {
    const auto change = std::ranges::find(recent_changes, change_id, &CatalogChange::id);
    return change == recent_changes.end() ? std::nullopt : std::optional(change->code);
  }

  CatalogVersion get_version() const {
    return {generation, recent_changes.empty() ? 0 : recent_changes.back().id};
  }

  // A catalog descends from itself. A version older than `recent_changes` counts as an ancestor.
  bool descends_from(const CatalogVersion& version) const {
    if (generation < version.generation) return false;
    const uint64_t age = generation - version.generation;
    return age >= recent_changes.size() ||
           recent_changes[recent_changes.size() - 1 - age].id == version.change_id;
  }
  // A rebuilt catalog counts as a descendant of all earlier ones, but has only the changes that servers knew.
  bool includes_change(const CatalogVersion& version) const {
    return version.generation >= rebuild_generation && descends_from(version);
  }
};
BATCHSTORE_DECLARE_PROTOBUF(Catalog);

// Like Catalog::descends_from, but the comparisons of pool_generations and of the tables of `pool` also cover
// an `ancestor` that is older than Catalog::recent_changes.
bool is_descendant(const Catalog& catalog, const Catalog& ancestor, uint32_t pool);

// Returns whether `catalog` has `table`, and not another one with its id.
bool has_table(const Catalog& catalog, const TableSpec& table);

// Returns the pool that takes the steps of `table`'s operation and keeps its lease: the lowest of that
// operation's pools.
uint32_t find_operation_pool(const Catalog& catalog, const TableSpec& table);

// Never returns kAnyNameHash.
uint64_t hash_table_name(const std::string& name);

// Each returns nullptr if `tables` has none: the published entry with this get_origin_id(), the destination
// of a migration of the table `id`, and a snapshot of that table that is not temporary.
const TableSpec* find_current_entry(std::span<const TableSpec> tables, uint64_t origin_id);
const TableSpec* find_destination(std::span<const TableSpec> tables, TableId id);
const TableSpec* find_named_snapshot(std::span<const TableSpec> tables, TableId id);

// Returns the lowest epoch of a view of `pool` with this catalog.
Epoch get_min_epoch(const Catalog& catalog, uint32_t pool);

// Returns why the published table `name` cannot be replaced, if it exists and cannot.
std::optional<std::string> describe_replacement_conflict(std::span<const TableSpec> tables,
                                                         const std::string& name);

}  // namespace batchstore
