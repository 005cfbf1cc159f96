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

uint64_t hash_group_assignment(std::span<const NodeConfig> servers) {
  std::vector<GroupId> groups;
  for (const NodeConfig& server : servers) groups.push_back(server.group);
  return hash_bytes(std::as_bytes(std::span(groups)));
}

Topology make_topology(const ClusterConfig& config, GroupId sender_group) {
  Topology topology{.code = config.code,
                    .layout_server_count = config.layout_server_count,
                    .group_count = config.group_count,
                    .read_budget = config.read_budget,
                    .servers = convert_nodes(config.servers),
                    .coordinators = convert_nodes(config.coordinators),
                    .queued_reads = config.limits.queued_reads,
                    .datagram_bytes = config.limits.datagram_bytes,
                    .gateways = convert_nodes(config.gateways),
                    .address_revision = config.address_revision,
                    .witnesses = convert_nodes(config.witnesses)};
  topology.hash = hash_bytes(encode_protobuf(topology)) | 1U;
  topology.sender_group = sender_group;
  return topology;
}

uint64_t hash_addresses(ClusterConfig config) {
  config.read_budget = config.address_revision = 0;
  std::erase_if(config.servers, [](const NodeConfig& server) { return server.is_removed; });
  return make_topology(config, 0).hash;
}

}  // namespace batchstore
