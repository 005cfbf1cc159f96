// What the cluster tells clients about its layout and nodes, so that their own file only has to find a
// coordinator.
#pragma once

#include <algorithm>

#include "config/cluster_config.h"
#include "protocol/message.h"

namespace batchstore {

struct TopologyNode {
  std::string name;
  std::string address;
  GroupId group = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(TopologyNode);
BATCHSTORE_DECLARE_PROTOBUF(PoolConfig);

// Part of a coordinator's ClusterConfig. It starts each connection to a server, and precedes the reply to a
// ViewRequest with another hash or group. So it arrives before any view or catalog that refers to it.
struct Topology {
  static constexpr MessageType kType = MessageType::kTopology;
  uint64_t hash = 0;  // Of the other fields but sender_group. Never 0.
  GroupId sender_group = 0;
  // The first pool has no entry in `later_pools`, because views store the hash of this encoding.
  std::string code;
  uint32_t layout_server_count = 0;
  uint32_t group_count = 0;
  uint32_t read_budget = 0;
  std::vector<TopologyNode> servers;
  std::vector<TopologyNode> coordinators;
  uint32_t queued_reads = 0;
  uint32_t datagram_bytes = 0;
  std::vector<TopologyNode> gateways;
  uint32_t address_revision = 0;
  std::vector<TopologyNode> witnesses;
  uint64_t history_id = 0;
  std::string pool_name;  // Of the first pool. Empty for kDefaultPoolName.
  std::vector<PoolConfig> later_pools;
  std::vector<PoolId> group_pools;
  std::vector<GroupId> removed_groups;  // Their servers stay in `servers`.

  std::vector<PoolConfig> list_pools() const;
  // Returns that of the pool of `sender_group`. Requires valid `group_pools`.
  uint32_t get_read_budget() const;
};
BATCHSTORE_DECLARE_PROTOBUF(Topology);

Topology make_topology(const ClusterConfig& config, GroupId sender_group);

// Returns the hash of the topology without its read budgets and address revision.
uint64_t hash_addresses(ClusterConfig config);

// Returns a hash of the servers' groups, in order.
uint64_t hash_group_assignment(std::span<const NodeConfig> servers);

// A Topology that is encoded once for many connections.
class TopologyFrame {
 public:
  explicit TopologyFrame(const Topology& topology)
      : hash_(topology.hash),
        sender_group_(topology.sender_group),
        frame_(wire::encode(Topology::kType, topology)) {}

  uint64_t get_hash() const { return hash_; }
  GroupId get_sender_group() const { return sender_group_; }
  void send_to(Network& network, ConnectionId connection) const {
    std::ranges::copy(frame_, network.append_frame(connection, frame_.size()));
  }

 private:
  uint64_t hash_;
  GroupId sender_group_;
  Buffer frame_;
};

}  // namespace batchstore
