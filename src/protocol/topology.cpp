#include "protocol/topology.h"

#include "common/bytes.h"

namespace batchstore {
namespace {

std::vector<TopologyNode> convert_nodes(const std::vector<NodeConfig>& configs) {
  std::vector<TopologyNode> nodes;
  for (const NodeConfig& node : configs) nodes.push_back({node.name, node.address, node.group});
  return nodes;
}

}  // namespace

std::vector<PoolConfig> Topology::list_pools() const {
  std::vector<PoolConfig> pools{
      {pool_name.empty() ? kDefaultPoolName : pool_name, code, read_budget, layout_server_count}};
  pools.insert(pools.end(), later_pools.begin(), later_pools.end());
  return pools;
}

uint32_t Topology::get_read_budget() const {
  const PoolId pool = sender_group < group_pools.size() ? group_pools[sender_group] : 0;
  return pool == 0 ? read_budget : later_pools[pool - 1].read_budget;
}

uint64_t hash_group_assignment(std::span<const NodeConfig> servers) {
  std::vector<GroupId> groups;
  for (const NodeConfig& server : servers) groups.push_back(server.group);
  return hash_bytes(std::as_bytes(std::span(groups)));
}

Topology make_topology(const ClusterConfig& config, GroupId sender_group) {
  const std::vector<PoolConfig> pools = config.list_pools();
  const PoolConfig& first_pool = pools.front();
  Topology topology{.code = first_pool.code,
                    .layout_server_count = first_pool.layout_server_count,
                    .group_count = config.group_count,
                    .read_budget = first_pool.read_budget,
                    .servers = convert_nodes(config.servers),
                    .coordinators = convert_nodes(config.coordinators),
                    .queued_reads = config.limits.queued_reads,
                    .datagram_bytes = config.limits.datagram_bytes,
                    .gateways = convert_nodes(config.gateways),
                    .address_revision = config.address_revision,
                    .witnesses = convert_nodes(config.witnesses)};
  if (first_pool.pool_name != kDefaultPoolName) topology.pool_name = first_pool.pool_name;
  topology.later_pools.assign(pools.begin() + 1, pools.end());
  topology.group_pools = config.group_pools;
  topology.removed_groups = config.removed_groups;
  std::erase_if(topology.coordinators,
                [&](const TopologyNode& node) { return config.is_group_removed(node.group); });
  topology.hash = hash_bytes(encode_protobuf(topology)) | 1U;
  topology.sender_group = sender_group;
  return topology;
}

uint64_t hash_addresses(ClusterConfig config) {
  config.address_revision = 0;
  for (PoolId pool = 0; pool < config.count_pools(); ++pool) config.set_read_budget(pool, 0);
  std::erase_if(config.servers, [](const NodeConfig& server) { return server.is_removed; });
  return make_topology(config, 0).hash;
}

}  // namespace batchstore
