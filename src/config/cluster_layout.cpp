#include "config/cluster_layout.h"

#include <fmt/format.h>

#include <set>

#include "common/errors.h"
#include "config/config_schema.h"

namespace batchstore {

absl::StatusOr<std::shared_ptr<const Layout>> make_pool_layout(const ClusterConfig& config, PoolId id) {
  const PoolConfig pool = config.get_pool(id);
  BATCHSTORE_ASSIGN_OR_RETURN(auto layout, make_layout(pool.code, pool.layout_server_count));
  const uint32_t position_count = layout->get_parameters().position_count;
  std::vector<GroupId> groups = config.list_groups(id);
  std::ranges::copy_if(config.removed_groups, std::back_inserter(groups),
                       [&](GroupId group) { return config.get_pool_id(group) == id; });
  if (groups.size() < pool.layout_server_count / position_count) {
    return make_invalid_argument("its group_count is {}, but code {} on {} servers gives {}", groups.size(),
                                 pool.code, pool.layout_server_count,
                                 pool.layout_server_count / position_count);
  }
  std::vector<uint32_t> server_counts(config.group_count);
  for (const NodeConfig& server : config.servers) ++server_counts[server.group];
  for (const GroupId group : groups) {
    if (server_counts[group] >= position_count) continue;
    return make_invalid_argument("group {} has {} servers, but code {} needs {}", group, server_counts[group],
                                 pool.code, position_count);
  }
  return layout;
}

absl::StatusOr<PoolLayouts> make_pool_layouts(const ClusterConfig& config) {
  PoolLayouts layouts;
  for (PoolId pool = 0; pool < config.count_pools(); ++pool) {
    BATCHSTORE_ASSIGN_OR_RETURN(layouts.emplace_back(), make_pool_layout(config, pool));
  }
  return layouts;
}

absl::Status check_group_pools(const ClusterConfig& config) {
  if (config.count_pools() > kMaxPoolCount)
    return make_invalid_argument("there are {} pools; the limit is {}", config.count_pools(), kMaxPoolCount);
  const std::vector<GroupId>& removed = config.removed_groups;
  if (!removed.empty() && (removed.size() >= config.group_count || removed.back() >= config.group_count ||
                           std::ranges::adjacent_find(removed, std::greater_equal()) != removed.end())) {
    return make_invalid_argument("removed_groups must ascend, stay below group_count = {}, and omit a group",
                                 config.group_count);
  }
  const auto is_pool = [&](PoolId pool) { return pool < config.count_pools(); };
  if (config.group_pools.size() <= config.group_count && std::ranges::all_of(config.group_pools, is_pool))
    return absl::OkStatus();
  return make_invalid_argument(
      "group_pools must have at most group_count = {} entries, each below the pool count {}",
      config.group_count, config.count_pools());
}

ClusterConfig narrow_config(ClusterConfig config, GroupId group) {
  std::vector<PoolConfig> pools = config.list_pools();
  config.own_pool = config.get_pool_id(group);
  config.set_pools(std::move(pools));
  return config;
}

std::vector<GroupId> list_remaining_groups(const ClusterConfig& config) {
  std::vector<GroupId> groups;
  for (GroupId group = 0; group < config.group_count; ++group) {
    if (!config.is_group_removed(group)) groups.push_back(group);
  }
  return groups;
}

std::vector<PoolId> list_remaining_pools(const ClusterConfig& config) {
  std::set<PoolId> pools;
  for (const GroupId group : list_remaining_groups(config)) pools.insert(config.get_pool_id(group));
  return {pools.begin(), pools.end()};
}

absl::StatusOr<PoolId> find_pool(const ClusterConfig& config, std::string_view name) {
  std::vector<std::string> names;
  for (PoolConfig& pool : config.list_pools()) names.push_back(std::move(pool.pool_name));
  const auto entry = std::ranges::find(names, name.empty() ? kDefaultPoolName : name);
  const auto pool = static_cast<PoolId>(entry - names.begin());
  if (name.empty()) {
    const std::vector<PoolId> pools = list_remaining_pools(config);
    if (pools.empty()) return entry != names.end() ? pool : 0;
    return std::ranges::binary_search(pools, pool) ? pool : pools.front();
  }
  if (entry != names.end()) return pool;
  return make_invalid_argument("the cluster has no pool '{}'; its pools are: {}", name,
                               fmt::join(names, ", "));
}

}  // namespace batchstore
