#include "config/cluster_config.h"

namespace batchstore {

PoolConfig ClusterConfig::get_pool(PoolId pool) const {
  return pool == own_pool ? PoolConfig{pool_name, code, read_budget, layout_server_count}
                          : other_pools[get_other_index(pool)];
}

std::vector<PoolConfig> ClusterConfig::list_pools() const {
  std::vector<PoolConfig> pools = other_pools;
  pools.insert(pools.begin() + own_pool, get_pool(own_pool));
  return pools;
}

void ClusterConfig::set_pools(std::vector<PoolConfig> pools) {
  const PoolConfig& pool = pools.at(own_pool);
  pool_name = pool.pool_name;
  code = pool.code;
  read_budget = pool.read_budget;
  layout_server_count = pool.layout_server_count;
  pools.erase(pools.begin() + own_pool);
  other_pools = std::move(pools);
}

std::vector<GroupId> ClusterConfig::list_groups(PoolId pool, GroupId end_group) const {
  std::vector<GroupId> groups;
  for (GroupId group = 0; group < std::min(group_count, end_group); ++group) {
    if (get_pool_id(group) == pool && !is_group_removed(group)) groups.push_back(group);
  }
  return groups;
}

}  // namespace batchstore
