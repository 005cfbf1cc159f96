// Draws the configuration of one simulation from its seed.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

// `layout` is a code, or empty for a random small code or replication.
ClusterOptions draw_cluster_options(uint64_t seed, const std::string& layout);
std::string describe_options(const ClusterOptions& options);

// Sets the delays of the network, the disks and the metadata store, all within what a healthy cluster has.
void draw_environment(SimulatedCluster& cluster);

ClientOptions draw_client_options(Random& random);
TableOptions draw_table_options(Random& random, const LayoutParameters& layout, bool is_imported);

}  // namespace batchstore::simulation
