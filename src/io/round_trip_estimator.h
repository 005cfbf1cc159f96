// The smoothed round trip and its deviation, as in TCP (RFC 6298). Pure.
#pragma once

#include "common/types.h"

namespace batchstore {

class RoundTripEstimator {
 public:
  bool has_sample() const { return round_trip_ != Duration{}; }
  // Is 0 before the first sample.
  Duration get_upper_bound() const { return round_trip_ + 4 * deviation_; }

  void add_sample(Duration sample) {
    if (!has_sample()) {
      round_trip_ = sample;
      deviation_ = sample / 2;
      return;
    }
    deviation_ += (std::chrono::abs(sample - round_trip_) - deviation_) / 4;
    round_trip_ += (sample - round_trip_) / 8;
  }

 private:
  Duration round_trip_{};
  Duration deviation_{};
};

}  // namespace batchstore
