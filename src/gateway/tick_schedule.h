// When a gateway sends to the leaders: at most once in each tick, and without a wait if it has not yet. Pure.
#pragma once

#include <algorithm>

#include "config/cluster_config.h"

namespace batchstore::gateway {

// A wait of five rounds costs no tokens. With many gateways the tick grows, so that a leader gets at most
// 8,000 messages per second from up to 32 of them. See journal/gateways.md.
inline Duration choose_tick(const ClusterConfig& config) {
  using std::chrono::microseconds;
  const auto gateway_count = static_cast<int64_t>(std::clamp<size_t>(config.gateways.size(), 1, 32));
  return std::max<Duration>(gateway_count * microseconds(125),
                            std::min<Duration>(5 * config.get_round_duration(), microseconds(10'000)));
}

class TickSchedule {
 public:
  // Gateways that share a clock begin their ticks at evenly spaced times.
  void configure_ticks(const ClusterConfig& config, uint32_t gateway_index) {
    tick_ = choose_tick(config);
    phase_ = tick_ * gateway_index / static_cast<int64_t>(config.gateways.size());
  }

  Duration get_tick() const { return tick_; }
  // Returns the earliest time of the next send, which may have passed.
  Duration get_next_time() const { return next_time_; }

  // Returns whether the previous tick had a send too.
  bool record_send(Duration now) {
    const bool is_continuous = now < next_time_ + tick_;
    next_time_ = now + tick_ - (now + phase_) % tick_;
    return is_continuous;
  }

 private:
  Duration tick_{};
  Duration phase_{};
  Duration next_time_{};
};

}  // namespace batchstore::gateway
