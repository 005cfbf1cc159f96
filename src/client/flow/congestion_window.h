// Limits a client's unfinished work to what the path and the servers complete within a target delay. Pure.
// See journal/flow-control.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/types.h"

namespace batchstore::client {

// The queueing delay at which a window stops growing. Ordinary jitter stays below it, and so slows no client.
inline constexpr Duration kTargetQueueDelay = std::chrono::milliseconds(100);

// The lowest latency of the last 10 to 20 s of use, which stands for that of the path without queues.
class BaseLatency {
 public:
  void add_sample(Duration now, Duration latency);
  // Is 0 before the first sample.
  Duration get_value() const { return value_; }

 private:
  Duration value_{};
  Duration period_minimum_{};
  Duration period_end_ = Duration::min();
};

// The lowest latency of one peer in the present round trip and the one before. A pause of the peer delays
// the requests of only one round trip, while a queue delays those of both.
class StandingLatency {
 public:
  // For a request that was sent at `send_time` and answered at `now`. Returns the new value.
  Duration add_sample(Duration send_time, Duration now, Duration latency) {
    if (send_time >= round_trip_start_) {
      round_trip_start_ = now;
      previous_minimum_ = std::exchange(minimum_, latency);
    }
    minimum_ = std::min(minimum_, latency);
    return std::min(minimum_, previous_minimum_);
  }

 private:
  Duration round_trip_start_ = Duration::min();
  Duration minimum_ = Duration::max();
  Duration previous_minimum_{};
};

// Returns the factor, from 1/2 to 2, by which a window should change in one round trip, if work queued for
// `delay` on a path whose latency without queues is `base_latency`.
double compute_window_factor(Duration delay, Duration target_delay, Duration base_latency);

// Costs are in any unit. A full window's worth of completions changes the size by their factor, and adds the
// minimum size, so that competing clients approach equal shares.
class CongestionWindow {
 public:
  CongestionWindow(size_t min_size, size_t initial_size)
      : min_size_(static_cast<double>(min_size)), size_(static_cast<double>(initial_size)) {}

  // New work may start while the open cost is below the size.
  size_t get_size() const { return static_cast<size_t>(size_); }
  size_t get_open_cost() const { return open_cost_; }
  void add_open_cost(size_t cost) {
    open_cost_ += cost;
    peak_cost_ = std::max(peak_cost_, static_cast<double>(open_cost_));
  }
  void remove_open_cost(size_t cost) { open_cost_ -= cost; }

  // A window grows only to twice the cost that it has held.
  void record_completion(size_t cost, double factor);
  // For work that was answered with BUSY, or timed out.
  void record_overload(size_t cost);

 private:
  void change_size(double change);

  double min_size_;
  double size_;
  double peak_cost_ = 0;  // Falls with the size.
  size_t open_cost_ = 0;
};

}  // namespace batchstore::client
