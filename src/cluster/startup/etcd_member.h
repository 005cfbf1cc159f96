// Running one of the etcd members in cluster.toml.
#pragma once

#include <absl/status/status.h>

#include "config/cluster_config.h"

namespace batchstore {

// Replaces this process with etcd, and returns only on failure. Both ports require a certificate from the
// cluster's authority. A member without data first waits until it can join the others, or until most members
// have no data either.
absl::Status execute_etcd_member(const ClusterConfig& config, const NodeConfig& member);

}  // namespace batchstore
