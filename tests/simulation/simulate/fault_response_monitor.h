// Reports what a cluster does only in response to a fault, for a phase that has none.
#pragma once

#include "protocol/leader_messages.h"
#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

class FaultResponseMonitor {
 public:
  // `cluster` must be in sync. Replaces its frame hook until destruction.
  explicit FaultResponseMonitor(SimulatedCluster& cluster);
  FaultResponseMonitor(const FaultResponseMonitor&) = delete;
  FaultResponseMonitor& operator=(const FaultResponseMonitor&) = delete;
  ~FaultResponseMonitor() { cluster_.set_frame_hook(nullptr); }

  // Reports the repairs and failed copy loads since construction. Views are checked as they are sent.
  void check_counters();

 private:
  void check_fence(const Fence& fence);
  uint64_t count_repairs() const;

  SimulatedCluster& cluster_;
  std::vector<Fence> last_fences_;  // By group.
  uint64_t initial_repair_count_ = count_repairs();
  uint64_t initial_failed_load_count_;
  uint64_t initial_refusal_count_;
  bool has_replaced_rows_ = false;  // By a drop or a restore, which fails the loads in progress.
};

}  // namespace batchstore::simulation
