// Lets etcd members without data find each other before any of them runs etcd.
//
// A member cannot tell by itself whether its cluster is new or its disk was replaced. If it started as part
// of a new cluster, it would take its old identity with an empty log, which Raft does not tolerate.
#pragma once

#include <absl/status/statusor.h>

#include <thread>

#include "config/cluster_config.h"

namespace batchstore {

// While it exists, the member's peer port answers every connection with a fixed greeting.
class EtcdRendezvous {
 public:
  static absl::StatusOr<EtcdRendezvous> start(const ClusterConfig& config, const NodeConfig& member);

 private:
  std::vector<std::jthread> threads_;
};

// Returns whether `member` has an EtcdRendezvous. Blocks for up to a second.
bool is_member_waiting(const NodeConfig& member);

}  // namespace batchstore
