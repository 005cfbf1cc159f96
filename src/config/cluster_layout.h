// The pools and layouts that a cluster configuration names.
#pragma once

#include <algorithm>

#include "code/layout.h"
#include "config/cluster_config.h"

namespace batchstore {

using PoolLayouts = std::vector<std::shared_ptr<const Layout>>;  // By PoolId.

// Fails if the code is malformed, gives more groups than the pool has, or needs more servers than a group
// has.
absl::StatusOr<std::shared_ptr<const Layout>> make_pool_layout(const ClusterConfig& config, PoolId id);
absl::StatusOr<PoolLayouts> make_pool_layouts(const ClusterConfig& config);
// Returns the layout of ClusterConfig::own_pool.
inline absl::StatusOr<std::shared_ptr<const Layout>> make_cluster_layout(const ClusterConfig& config) {
  return make_pool_layout(config, config.own_pool);
}

// Also checks ClusterConfig::removed_groups.
absl::Status check_group_pools(const ClusterConfig& config);

// Returns the configuration whose own pool is that of `group`.
ClusterConfig narrow_config(ClusterConfig config, GroupId group);

// Returns the groups of all pools that have not been removed, in ascending order.
std::vector<GroupId> list_remaining_groups(const ClusterConfig& config);
// Returns the pools that have such a group, in ascending order.
std::vector<PoolId> list_remaining_pools(const ClusterConfig& config);

// An empty `name` stands for the pool "default", or the first remaining pool if that is none of them. The
// error lists the pools.
absl::StatusOr<PoolId> find_pool(const ClusterConfig& config, std::string_view name);

// Its leader takes the commands on the tables of `pool`, and completes their imports, snapshots and restores.
// For a pool without groups, it is the cluster's first group, which refuses them.
inline GroupId get_operation_group(const ClusterConfig& config, PoolId pool) {
  const std::vector<GroupId> groups = config.list_groups(pool);
  return groups.empty() ? list_remaining_groups(config).front() : groups.front();
}
inline bool is_operation_group(const ClusterConfig& config, GroupId group) {
  return group == get_operation_group(config, config.get_pool_id(group));
}

// Returns the number of groups that may store rows, given Catalog::group_count. Any further groups are still
// being added.
inline uint32_t get_active_group_count(const ClusterConfig& config, const LayoutParameters& parameters,
                                       uint32_t catalog_group_count) {
  return std::max(catalog_group_count, config.initial_group_count != 0
                                           ? config.initial_group_count
                                           : config.layout_server_count / parameters.position_count);
}

// Returns the proven batch size of a group in which `readable_count` positions serve reads.
inline uint32_t get_current_batch_size(const LayoutParameters& parameters, size_t readable_count) {
  const auto down_count = static_cast<uint32_t>(parameters.position_count - readable_count);
  return parameters.batch_size - std::min(parameters.batch_size, down_count);
}

inline bool can_decode_stripe(const Layout& layout, Pattern pattern, const PositionSet& readable) {
  const LayoutParameters& parameters = layout.get_parameters();
  PositionSet down;
  for (size_t position = 0; position < parameters.position_count; ++position) {
    if (!readable.contains(position)) down.insert(position);
  }
  for (Slot slot = 0; slot < parameters.slot_count && down.size() >= parameters.distance; ++slot) {
    if (!layout.find_recovery_set({pattern, layout.get_plain_position(pattern, slot)}, down)) return false;
  }
  return true;
}

inline bool can_decode_every_row(const Layout& layout, const PositionSet& readable) {
  const LayoutParameters& parameters = layout.get_parameters();
  // In a code, the rows of any one pattern determine every symbol.
  const uint32_t pattern_count = parameters.is_replicated ? parameters.pattern_count : 1;
  for (Pattern pattern = 0; pattern < pattern_count; ++pattern) {
    if (!can_decode_stripe(layout, pattern, readable)) return false;
  }
  return true;
}

}  // namespace batchstore
