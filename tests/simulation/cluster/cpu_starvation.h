// Servers that get less CPU time than their load needs.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

// Must outlive every later run of the cluster's events.
class CpuStarvation {
 public:
  // The pauses depend only on `seed`, so that two versions of the system get the same ones.
  CpuStarvation(SimulatedCluster& cluster, uint64_t seed);
  CpuStarvation(const CpuStarvation&) = delete;
  CpuStarvation& operator=(const CpuStarvation&) = delete;
  ~CpuStarvation() { cluster_.world.links.set_delay_hook(nullptr); }

  // Pauses `node` at random for `share` of the time. Pauses are log-uniform from 1 ms to `max_pause`.
  void start_pauses(Node& node, double share, Duration max_pause);
  // Queues the frames from clients outside `server`, as a socket buffer does. Frames from nodes bypass them.
  void limit_frame_rate(ServerId server, double frames_per_second);
  // Ends all pauses and limits.
  void restore_servers();

 private:
  struct SocketQueue {
    Duration service_time{};
    Duration end_time{};
  };

  Duration queue_frame(const Host& source, const Host& destination);

  SimulatedCluster& cluster_;
  Random random_;
  absl::flat_hash_map<uint32_t, SocketQueue> queues_;  // By host index.
  uint64_t restore_count_ = 0;
};

}  // namespace batchstore::simulation
