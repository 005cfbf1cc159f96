// Decides when a socket of deferrable datagrams is polled on a timer instead of waking its thread for each.
// A wake-up costs several times as much as answering a read. See journal/lookup-cpu-cost.md.
#pragma once

#include <algorithm>

#include "common/types.h"

namespace batchstore {

class PollingPolicy {
 public:
  explicit PollingPolicy(Duration max_deferral) : max_deferral_(max_deferral) {}

  // Call it after each drain of the socket. Returns the delay until the next poll, or zero to wait for input.
  Duration record_drain(Duration now, size_t datagram_count) {
    if (datagram_count == 0) return {};
    const auto count = static_cast<int64_t>(datagram_count);
    const Duration sample = std::min((now - last_input_time_) / count, 2 * max_deferral_);
    last_input_time_ = now;
    arrival_interval_ += (sample - arrival_interval_) * std::min(count, kSampleCount) / kSampleCount;
    if (kMinDatagramsPerPoll * arrival_interval_ > max_deferral_) return {};
    return std::min(kMaxDatagramsPerPoll * arrival_interval_, max_deferral_);
  }

 private:
  static constexpr int64_t kSampleCount = 16;
  static constexpr int kMinDatagramsPerPoll = 2;
  static constexpr int kMaxDatagramsPerPoll = 16;  // More would gain little, and could fill the socket.

  Duration max_deferral_;
  Duration last_input_time_{};
  Duration arrival_interval_ = max_deferral_;  // A moving average over about kSampleCount datagrams.
};

}  // namespace batchstore
