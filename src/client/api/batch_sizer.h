// Chooses the number of rows in each call of a bulk transfer.
#pragma once

#include <algorithm>
#include <chrono>

namespace batchstore {

// Calls double in size while they are fast, and halve otherwise. That keeps them inside the client's timeout
// at any read budget.
class BatchSizer {
 public:
  // Large enough for several rows per request to each of hundreds of servers.
  static constexpr size_t kMaxRows = 32768;

  explicit BatchSizer(size_t row_bytes) : max_row_count_(std::min(kMaxRows, kMaxBytes / row_bytes)) {}

  size_t get_row_count() const { return row_count_; }

  void record_completion(size_t row_count, std::chrono::steady_clock::time_point start_time) {
    const bool was_fast = std::chrono::steady_clock::now() - start_time < kTargetLatency;
    row_count_ = std::clamp(was_fast ? row_count * 2 : row_count / 2, kMinRows, max_row_count_);
  }

 private:
  static constexpr size_t kMinRows = 16;
  static constexpr size_t kMaxBytes = 16 << 20;
  static constexpr auto kTargetLatency = std::chrono::milliseconds(250);

  size_t max_row_count_;
  size_t row_count_ = kMinRows;
};

}  // namespace batchstore
