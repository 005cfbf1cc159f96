// The local addresses to which a node binds.
#pragma once

#include <absl/status/statusor.h>

#include "config/cluster_config.h"

namespace batchstore {

// Returns the IP addresses and ports to bind for `address`, which is one of the addresses of `node`.
//
// NodeConfig::listen_address replaces the host of each address, and the port of NodeConfig::address. Debian
// maps a machine's own name to 127.0.1.1, where only the machine's own nodes find it. Such a name also yields
// the address from which the machine reaches the cluster's other hosts.
absl::StatusOr<std::vector<std::string>> list_bind_addresses(const ClusterConfig& config,
                                                             const NodeConfig& node,
                                                             const std::string& address);

}  // namespace batchstore
