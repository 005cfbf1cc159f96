// A moving average of a group's requests per token.
#pragma once

#include <utility>

#include "common/types.h"

namespace batchstore {

class UtilizationMeter {
 public:
  UtilizationMeter(uint32_t position_count, uint32_t smoothing_rounds)
      : position_count_(position_count), smoothing_rounds_(smoothing_rounds) {}

  // `round` never decreases.
  void add_requests(Round round, size_t request_count) {
    const auto elapsed = static_cast<double>(round - std::exchange(round_, round));
    utilization_ = utilization_ * smoothing_rounds_ / (smoothing_rounds_ + elapsed) +
                   static_cast<double>(request_count) / position_count_ / smoothing_rounds_;
  }
  double get_utilization() const { return utilization_; }

 private:
  double position_count_;
  double smoothing_rounds_;
  double utilization_ = 0;
  Round round_ = 0;
};

}  // namespace batchstore
