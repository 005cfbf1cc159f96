// The longest recent delay that load has caused. Every timeout that judges a node is a multiple of one.
#pragma once

#include <algorithm>

#include "common/health_policy.h"

namespace batchstore {

class PeakDelay {
 public:
  void record_delay(Duration delay) { peak_ = std::max(peak_, delay); }
  // Call once per heartbeat interval.
  void decay_peak() { peak_ -= peak_ / kDecayIntervals; }
  Duration get_peak() const { return peak_; }

 private:
  static constexpr int kDecayIntervals = 64;

  Duration peak_{};
};

// Returns what `timeout` lacks to be kFailureDelayFactor times `healthy_delay`, but at most `limit`.
inline Duration compute_timeout_margin(Duration healthy_delay, Duration timeout, Duration limit) {
  return std::clamp(kFailureDelayFactor * healthy_delay - timeout, Duration{}, limit);
}

}  // namespace batchstore
