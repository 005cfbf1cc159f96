// What an operator does with copies of the servers' disks.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

// By ServerId.
std::vector<DiskSnapshot> copy_disks(SimulatedCluster& cluster);

// Returns nullopt if the server does not answer.
std::optional<MetadataReply> query_metadata(SimulatedCluster& cluster, ServerId server);

// Like `cluster adopt-copy`, but starts no server, and does not wait for the leaders.
absl::Status adopt_copy(SimulatedCluster& cluster);
// Likewise for `cluster rebuild-metadata`. Both leave the coordinators stopped if they fail.
absl::Status rebuild_metadata(SimulatedCluster& cluster);

}  // namespace batchstore::simulation
