// Running one of the etcd members in cluster.toml.
#pragma once

#include "cluster/process.h"
#include "config/cluster_config.h"

namespace batchstore {

// Returns the etcd command line. Both ports require a certificate from the cluster's authority.
absl::StatusOr<Command> make_etcd_command(const ClusterConfig& config, const NodeConfig& member);

// If `member` has lost its data while the others run, registers it with them again and extends `command` to
// join them.
absl::Status rejoin_if_empty(const EtcdConfig& etcd, const NodeConfig& member, Command& command);

}  // namespace batchstore
