// Decides how long a busy server without a read budget may leave its sockets unread. Waking up costs several
// times as much as answering a read, so it pays to answer several at once. See journal/lookup-cpu-cost.md.
#pragma once

#include <algorithm>

#include "common/types.h"

namespace batchstore {

class InputModerator {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(100);
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(10);
  // A write waits for a server several times in sequence.
  static constexpr Duration kWriteTolerance = std::chrono::milliseconds(1);

  // `tolerance` is the delay that the sender of a request accepts.
  void record_request(Duration now, Duration tolerance) {
    if (now >= window_end_) {
      previous_ = now < window_end_ + kWindow ? current_ : Window{};
      current_ = {};
      window_end_ = now + kWindow;
    }
    ++current_.request_count;
    current_.tolerance = std::min(current_.tolerance, tolerance);
  }

  // Returns a delay that all recent senders accept, or zero if too few requests would arrive within it.
  Duration get_delay() const {
    if (previous_.request_count == 0) return {};
    const Duration interval = kWindow / previous_.request_count;
    const Duration delay = std::min({previous_.tolerance, current_.tolerance, kMaxMergedRequests * interval});
    return delay < kMinMergedRequests * interval ? Duration{} : delay;
  }

 private:
  static constexpr int kMinMergedRequests = 2;
  static constexpr int kMaxMergedRequests = 8;

  struct Window {
    int64_t request_count = 0;
    Duration tolerance = kMaxDelay;
  };

  Window current_;
  Window previous_;
  Duration window_end_ = Duration::min();
};

}  // namespace batchstore
