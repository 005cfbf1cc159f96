#include "code/layout.h"

#include <fmt/core.h>
#include <pthread.h>

#include <map>
#include <mutex>

#include "code/code_spec.h"
#include "code/layout_factories.h"

namespace batchstore {
namespace {

absl::Status make_too_few_servers_error(std::string_view spec, uint32_t required, uint32_t server_count) {
  return absl::InvalidArgumentError(fmt::format("code '{}' needs at least {} servers, but the cluster has {}",
                                                spec, required, server_count));
}

absl::StatusOr<std::shared_ptr<const Layout>> build_layout(std::string_view spec, uint32_t server_count) {
  if (const auto copy_count = parse_sized_name(spec, "replica")) {
    if (*copy_count < 1 || *copy_count > kMaxCopyCount) {
      return absl::InvalidArgumentError(
          fmt::format("code '{}' must have 1 to {} copies", spec, kMaxCopyCount));
    }
    if (server_count == 0) server_count = *copy_count;
    if (server_count < *copy_count) return make_too_few_servers_error(spec, *copy_count, server_count);
    const uint32_t group_count = (server_count - 1) / kMaxReplicaGroupSize + 1;
    return make_replica_layout(spec, *copy_count, server_count / group_count);
  }
  absl::StatusOr<std::unique_ptr<BatchCode>> code = parse_code(spec);
  if (!code.ok()) return code.status();
  const uint32_t length = (*code)->get_shape().length;
  if (server_count != 0 && server_count < length)
    return make_too_few_servers_error(spec, length, server_count);
  return make_coded_layout(spec, *std::move(code));
}

struct LayoutCache {
  using Key = std::pair<std::string, uint32_t>;
  std::mutex mutex;
  std::map<Key, std::weak_ptr<const Layout>> live_layouts;
  const LayoutCache* inherited_cache = nullptr;  // Never used, but reachable for leak checkers.
};

// A forked child starts with an empty cache, since another thread may have been changing it or its layouts.
LayoutCache* layout_cache = nullptr;

[[gnu::constructor(101)]] void create_layout_cache() {
  layout_cache = new LayoutCache;
  pthread_atfork(nullptr, nullptr, [] { layout_cache = new LayoutCache{.inherited_cache = layout_cache}; });
}

}  // namespace

bool Layout::is_durable_without(const PositionSet& out) const {
  const LayoutParameters& parameters = get_parameters();
  return out.size() + parameters.fault_limit < parameters.distance ||
         compute_residual_distance(out) > parameters.fault_limit;
}

// A layout's tables take megabytes, so all of a process's clients share one while any of them is alive.
absl::StatusOr<std::shared_ptr<const Layout>> make_layout(std::string_view spec, uint32_t server_count) {
  auto& [mutex, live_layouts, inherited_cache] = *layout_cache;
  const LayoutCache::Key key(spec, server_count);
  {
    const std::lock_guard lock(mutex);
    std::erase_if(live_layouts, [](const auto& entry) { return entry.second.expired(); });
    if (auto layout = live_layouts[key].lock()) return layout;
  }
  auto layout = build_layout(spec, server_count);
  const std::lock_guard lock(mutex);
  if (layout.ok()) live_layouts[key] = *layout;
  return layout;
}

absl::StatusOr<std::string> choose_default_spec(uint32_t server_count) {
  // Below 7 servers no code survives a server loss, so the default is replication.
  static constexpr std::pair<uint32_t, const char*> kDefaults[] = {{225, "simplex15,simplex15"},
                                                                   {105, "simplex7,simplex15"},
                                                                   {49, "simplex7,simplex7"},
                                                                   {15, "simplex15"},
                                                                   {7, "simplex7"},
                                                                   {3, "replica3"},
                                                                   {2, "replica2"},
                                                                   {1, "replica1"}};
  for (const auto& [required, spec] : kDefaults) {
    if (server_count >= required) return spec;
  }
  return absl::InvalidArgumentError("the server count must be at least 1");
}

uint32_t compute_max_skip_limit(const LayoutParameters& parameters, uint32_t skipped_holder_percent) {
  return std::min(parameters.fault_limit * skipped_holder_percent / 100,
                  parameters.distance - std::min(parameters.distance, 2 * parameters.fault_limit + 1));
}

std::optional<Position> find_primary(const Layout& layout, Pattern pattern, Slot slot,
                                     const PositionSet& in_sync, const PositionSet& lagging) {
  const Position plain = layout.get_plain_position(pattern, slot);
  if (in_sync.contains(plain) && !lagging.contains(plain)) return plain;
  PositionSet candidates = layout.get_holders(pattern, slot) & in_sync;
  if (!(candidates - lagging).empty()) candidates -= lagging;
  if (candidates.contains(plain)) return plain;
  // Rendezvous hashing: the order of the other holders does not depend on `in_sync`.
  std::optional<Position> primary;
  uint64_t highest_rank = 0;
  for (const Position holder : candidates) {
    const uint64_t rank = mix_bits(uint64_t{pattern} << 32U | uint64_t{slot} << 16U | holder);
    if (rank < highest_rank) continue;
    highest_rank = rank;
    primary = holder;
  }
  return primary;
}

}  // namespace batchstore
