// Measures how long the device has left a read unanswered, without reading the clock for each read.
#pragma once

#include <deque>
#include <utility>

#include "io/runtime.h"

namespace batchstore::storage {

class ReadStallMonitor {
 public:
  // Returns the argument for end_read.
  uint64_t begin_read() {
    is_finished_.push_back(false);
    return oldest_sequence_ + is_finished_.size() - 1;
  }

  void end_read(uint64_t sequence) {
    is_finished_[sequence - oldest_sequence_] = true;
    for (; !is_finished_.empty() && is_finished_.front(); is_finished_.pop_front()) ++oldest_sequence_;
  }

  // Returns the time since the first call that saw the same oldest read. A long queue that advances is no
  // stall.
  Duration measure_stall(Duration now) {
    if (is_finished_.empty()) return {};
    if (std::exchange(observed_sequence_, oldest_sequence_) != oldest_sequence_) observation_time_ = now;
    return now - observation_time_;
  }

  // Returns the time since the first call after the oldest read began.
  Duration measure_age(Duration now) {
    const uint64_t end_sequence = oldest_sequence_ + is_finished_.size();
    if (marks_.empty() || marks_.back().first != end_sequence) marks_.emplace_back(end_sequence, now);
    while (!marks_.empty() && marks_.front().first <= oldest_sequence_) marks_.pop_front();
    return marks_.empty() ? Duration{} : now - marks_.front().second;
  }

 private:
  std::deque<bool> is_finished_;  // From the oldest unfinished read on.
  uint64_t oldest_sequence_ = 1;
  uint64_t observed_sequence_ = 0;
  Duration observation_time_{};
  // The reads before each sequence had begun at its time. At most one per element of is_finished_.
  std::deque<std::pair<uint64_t, Duration>> marks_;
};

}  // namespace batchstore::storage
