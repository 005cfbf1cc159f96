// Servers that get less CPU time than their load needs.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

// Must outlive every later run of the cluster's events.
class CpuStarvation {
 public:
  // The pauses depend only on `seed`, so that two versions of the system get the same ones.
  CpuStarvation(SimulatedCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {}
  CpuStarvation(const CpuStarvation&) = delete;
  CpuStarvation& operator=(const CpuStarvation&) = delete;

  // Pauses `node` at random for `share` of the time. Pauses are log-uniform from 1 ms to `max_pause`.
  void start_pauses(Node& node, double share, Duration max_pause);
  // Gives `server` a processor that charges only for the frames from clients.
  void limit_frame_rate(ServerId server, double frames_per_second);
  // Ends all pauses and limits.
  void restore_servers();

 private:
  Host& get_host(ServerId server);

  SimulatedCluster& cluster_;
  Random random_;
  uint64_t restore_count_ = 0;
};

}  // namespace batchstore::simulation
