// When a gateway sends to the leaders: at most once in each tick, and without a wait if it has not yet. Pure.
#pragma once

#include <algorithm>

#include "config/cluster_config.h"
#include "protocol/plan_messages.h"

namespace batchstore::gateway {

// A wait of five rounds costs no tokens. With many gateways the tick grows, so that a leader gets at most
// 8,000 messages per second from up to 32 of them. See journal/gateways.md.
inline Duration choose_min_tick(const ClusterConfig& config) {
  const auto gateway_count = static_cast<int64_t>(std::clamp<size_t>(config.gateways.size(), 1, 32));
  Duration shortest_round = config.get_round_duration();
  for (const PoolConfig& pool : config.other_pools)
    shortest_round = std::min(shortest_round, compute_round_duration(pool.read_budget));
  return std::clamp<Duration>(5 * shortest_round, gateway_count * std::chrono::microseconds(125), kMaxTick);
}

// The tick is at least a quarter of the round trip to the leaders. That adds an eighth of a round trip to a
// lookup, and gives a congested link or a busy leader fewer packets.
class TickSchedule {
 public:
  // Gateways that share a clock begin their ticks at evenly spaced times.
  void configure_ticks(const ClusterConfig& config, uint32_t gateway_index) {
    min_tick_ = choose_min_tick(config);
    phase_ = min_tick_ * gateway_index / static_cast<int64_t>(config.gateways.size());
  }

  // One leader's stall moves the estimate only a little.
  void record_round_trip(Duration sample) {
    round_trip_ += (std::min(sample, 8 * get_tick()) - round_trip_) / 16;
  }

  Duration get_round_trip() const { return round_trip_; }
  Duration get_tick() const { return std::clamp(round_trip_ / 4, min_tick_, kMaxTick); }
  // Returns the earliest time of the next send, which may have passed.
  Duration get_next_time() const { return next_time_; }

  // Returns whether the previous tick had a send too.
  bool record_send(Duration now) {
    const Duration tick = get_tick();
    const bool is_continuous = now < next_time_ + tick;
    next_time_ = is_continuous ? next_time_ + tick : now + tick - (now + phase_) % tick;
    return is_continuous;
  }

 private:
  Duration min_tick_{};
  Duration phase_{};
  Duration round_trip_{};
  Duration next_time_{};
};

}  // namespace batchstore::gateway
