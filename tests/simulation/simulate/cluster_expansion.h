// Adds the last group of a cluster as `cluster expand` does, one step at a time, between the other faults.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

class ClusterExpansion {
 public:
  // If the cluster has an added group, restarts the other groups' nodes, the gateways and the clients with a
  // cluster file that lacks it. Call before any of them has done work.
  explicit ClusterExpansion(SimulatedCluster& cluster);

  // Schedules the steps. It restarts coordinators, so lookups may time out meanwhile.
  void start_steps();
  // Requires a cluster without faults. Returns false after a violation.
  bool wait_for_started_steps();

 private:
  bool is_finished() const;
  void schedule_step();
  void run_step();

  SimulatedCluster& cluster_;
  Random& random_ = cluster_.world.events.get_random();
  std::vector<Node*> outdated_nodes_;  // They get the new file before the group is activated.
  bool is_started_ = false;
};

}  // namespace batchstore::simulation
