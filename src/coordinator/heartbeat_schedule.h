// Which servers a leader contacts in each heartbeat interval. Pure. See journal/heartbeats.md.
#pragma once

#include <algorithm>

#include "config/cluster_config.h"

namespace batchstore {

// The leader contacts one of any so many consecutive servers in every interval, so a standby samples as many.
inline constexpr uint64_t kMaxHeartbeatStride = 4;

// Heartbeats leave in slices, evenly over the interval, so that planning never waits for hundreds of system
// calls.
constexpr size_t count_heartbeat_slices(size_t server_count) {
  constexpr size_t kServersPerSlice = 12;
  return (server_count + kServersPerSlice - 1) / kServersPerSlice;
}

// Nothing waits for the detection of a failure while a group is idle, so its servers take turns. Every call
// starts with a request to the leader, which ends the idle state.
class HeartbeatSchedule {
 public:
  HeartbeatSchedule(const Timing& timing, Duration now) : activity_time_(now) {
    // The lease must last, and a spare's last reply must be recent enough to choose it.
    const Duration max_interval = std::min(timing.lease_duration / 2, timing.get_blocking_timeout());
    idle_stride_ = std::clamp<uint64_t>(max_interval / timing.heartbeat_interval, 1, kMaxHeartbeatStride);
  }

  void record_activity(Duration now) { activity_time_ = now; }
  // Returns the number of intervals from one heartbeat of a server to its next.
  uint64_t get_stride(Duration now) const { return now - activity_time_ < kIdleDelay ? 1 : idle_stride_; }

 private:
  // A client reuses a view for a second, so a write may start that long after its request.
  static constexpr Duration kIdleDelay = std::chrono::seconds(2);

  Duration activity_time_;
  uint64_t idle_stride_ = 1;
};

}  // namespace batchstore
