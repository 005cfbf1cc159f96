// Measures the share of a group's tokens that its leader has granted recently. Pure.
#pragma once

#include <deque>

#include "common/types.h"

namespace batchstore {

class TokenMeter {
 public:
  static constexpr Duration kInterval = std::chrono::seconds(1);
  static constexpr Duration kWindow = std::chrono::seconds(10);

  // Call several times per kInterval. `granted_tokens` is a running total. `tokens_per_second` is the read
  // budget of the servers that plans may name, or 0 without a budget.
  void record_total(Duration now, uint64_t granted_tokens, uint64_t tokens_per_second);
  // Returns 0 to 100, for the busiest interval of the last kWindow. A mean would hide a job that alternates
  // between computing and waiting for tokens.
  uint32_t get_peak_percent() const;

 private:
  struct Sample {
    Duration time{};
    uint64_t granted_tokens = 0;
    uint32_t percent = 0;  // Of the interval that ends at `time`.
  };

  std::deque<Sample> samples_;
};

}  // namespace batchstore
