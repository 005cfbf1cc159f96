// Removes a group as `cluster remove-group` does, one step at a time, beside the other workers.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

class GroupRemoval {
 public:
  // The cluster must have several groups, and no added one.
  explicit GroupRemoval(SimulatedCluster& cluster);

  // Closes the group, opens it again, migrates one of its tables, or tries to retire it. A migration is
  // cancelled once `should_continue` returns false.
  void start_step(ClientNode& client, Duration timeout, std::function<bool()> should_continue,
                  StatusCallback on_complete);
  // These require a cluster without faults and calls, and return false after a violation.
  bool empty_group(ClientNode& client);
  bool retire_group(ClientNode& client);
  // Restarts the other groups' coordinators with a file that lacks the retired group, and stops its nodes.
  void remove_nodes();

 private:
  GroupUse get_group_use() const { return cluster_.get_catalog().get_group_use(group_); }
  std::vector<TableSpec> list_stored_tables() const;
  std::string draw_destination_pool();
  bool run_steps_until(ClientNode& client, absl::FunctionRef<bool()> is_finished);

  SimulatedCluster& cluster_;
  Random& random_ = cluster_.world.events.get_random();
  GroupId group_ = 0;
  bool may_reopen_ = true;
};

}  // namespace batchstore::simulation
