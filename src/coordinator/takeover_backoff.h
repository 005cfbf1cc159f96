// How much longer a standby waits for a silent leader after recent takeovers. A takeover does not help a
// leader that is short of CPU, and its successor inherits the backlog.
#pragma once

#include <algorithm>

#include "io/runtime.h"
#include "protocol/group_view.h"

namespace batchstore {

class TakeoverBackoff {
 public:
  explicit TakeoverBackoff(Duration lease_duration) : lease_duration_(lease_duration) {}

  // Each higher term after the first counts as one takeover.
  void record_term(Epoch term, Duration now) {
    if (term <= term_) return;
    if (term_ != 0) level_ = std::min(get_level(now) + 1, kMaxLevel);
    term_ = term;
    term_time_ = now;
  }

  // Returns 0, 1, 3 or 7 times three quarters of `lease_duration`, so each level doubles the total silence.
  Duration get_delay(Duration now) const { return lease_duration_ * 3 / 4 * ((1 << get_level(now)) - 1); }

 private:
  static constexpr int64_t kMaxLevel = 3;
  static constexpr int kLeasesPerLevel = 25;  // The level falls by 1 after this many times `lease_duration`.

  int64_t get_level(Duration now) const {
    return std::max<int64_t>(level_ - (now - term_time_) / (kLeasesPerLevel * lease_duration_), 0);
  }

  Duration lease_duration_;
  Epoch term_ = 0;
  Duration term_time_{};
  int64_t level_ = 0;  // At term_time_.
};

}  // namespace batchstore
