// Dates the operations of a blocking call back to the start of that call.
#pragma once

#include <chrono>
#include <optional>

#include "common/types.h"

namespace batchstore::client {

// Applies to the calls of ClientThread::submit_operation on this thread. The outermost scope decides.
class CallTimeScope {
 public:
  using Clock = std::chrono::steady_clock;

  explicit CallTimeScope(Clock::time_point start_time = Clock::now()) : outer_start_time_(get_start_time()) {
    get_start_time() = outer_start_time_.value_or(start_time);
  }
  CallTimeScope(const CallTimeScope&) = delete;
  CallTimeScope& operator=(const CallTimeScope&) = delete;
  ~CallTimeScope() { get_start_time() = outer_start_time_; }

  // Returns 0 outside a scope.
  static Duration get_elapsed_time() {
    const std::optional<Clock::time_point> start_time = get_start_time();
    return start_time ? Clock::now() - *start_time : Duration{};
  }

 private:
  static std::optional<Clock::time_point>& get_start_time() {
    thread_local std::optional<Clock::time_point> start_time;
    return start_time;
  }

  std::optional<Clock::time_point> outer_start_time_;
};

}  // namespace batchstore::client
