// What the cluster tells clients about its layout and nodes, so that their own file only has to find a
// coordinator.
#pragma once

#include "config/cluster_config.h"
#include "protocol/message.h"

namespace batchstore {

struct TopologyNode {
  std::string name;
  std::string address;
  GroupId group = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(TopologyNode);

// Part of a coordinator's ClusterConfig. It precedes the reply to a ViewRequest with another hash, so it
// arrives before any view or catalog that refers to it.
struct Topology {
  static constexpr MessageType kType = MessageType::kTopology;
  uint64_t hash = 0;  // Of the other fields. Never 0.
  GroupId sender_group = 0;
  std::string code;
  uint32_t layout_server_count = 0;
  uint32_t group_count = 0;
  uint32_t read_budget = 0;
  std::vector<TopologyNode> servers;
  std::vector<TopologyNode> coordinators;
  uint32_t queued_reads = 0;
  uint32_t datagram_bytes = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(Topology);

Topology make_topology(const ClusterConfig& config, GroupId sender_group);

}  // namespace batchstore
