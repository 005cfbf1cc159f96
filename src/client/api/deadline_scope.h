// Makes the steps of a blocking call share one timeout.
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/types.h"

namespace batchstore::client {

// Applies to the calls of ClientThread::run_call on this thread.
class DeadlineScope {
 public:
  explicit DeadlineScope(Duration timeout)
      : outer_deadline_(std::exchange(get_thread_deadline(), Clock::now() + timeout)) {}
  DeadlineScope(const DeadlineScope&) = delete;
  DeadlineScope& operator=(const DeadlineScope&) = delete;
  ~DeadlineScope() { get_thread_deadline() = outer_deadline_; }

  static Duration limit_timeout(Duration timeout) {
    return std::min<Duration>(timeout, get_thread_deadline() - Clock::now());
  }

 private:
  using Clock = std::chrono::steady_clock;

  static Clock::time_point& get_thread_deadline() {
    thread_local Clock::time_point deadline = Clock::time_point::max();
    return deadline;
  }

  Clock::time_point outer_deadline_;
};

}  // namespace batchstore::client
