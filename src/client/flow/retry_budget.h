// The reads that a client may add by hedges and immediate retries, as a share of those that succeed. Pure.
#pragma once

#include <algorithm>
#include <chrono>

#include "common/types.h"

namespace batchstore::client {

class RetryBudget {
 public:
  void record_success(size_t read_count) {
    balance_ = std::min(balance_ + kShare * static_cast<double>(read_count), kMaxBalance);
  }

  // The reply to a read that was repeated has arrived too. If a link is saturated, each repetition delays
  // the other reads further, so for a time only successes pay for them.
  void record_redundant_reply(Duration now) { refill_time_ = now + kRefillPause; }

  // Any positive balance pays for `read_count`, so a large recovery set is not refused forever.
  bool try_spend(Duration now, size_t read_count) {
    const double refill = kMinBalance * std::chrono::duration<double>(now - refill_time_).count();
    refill_time_ = std::max(refill_time_, now);
    balance_ = std::max(balance_, std::min(balance_ + refill, kMinBalance));
    if (is_exhausted()) return false;
    balance_ -= static_cast<double>(read_count);
    return true;
  }

  // As of the last try_spend.
  bool is_exhausted() const { return balance_ < 1; }

 private:
  static constexpr double kShare = 0.1;
  // Restored within a second, so that a client whose reads all stall makes progress.
  static constexpr double kMinBalance = 32;
  static constexpr double kMaxBalance = 512;
  static constexpr Duration kRefillPause = std::chrono::milliseconds(500);

  double balance_ = kMinBalance;
  Duration refill_time_{};
};

}  // namespace batchstore::client
