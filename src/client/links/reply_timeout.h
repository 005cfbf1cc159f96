// How long a client waits for a gateway or a leader before it probes it. Pure.
#pragma once

#include <algorithm>

#include "io/round_trip_estimator.h"

namespace batchstore::client {

class ReplyTimeout {
 public:
  Duration get_timeout() const { return std::clamp(round_trip_.get_upper_bound(), kMinTimeout, kMaxTimeout); }

  // One pause of the peer must not delay the detection of the next failure much.
  void record_round_trip(Duration sample) {
    round_trip_.add_sample(round_trip_.has_sample() ? std::min(sample, 2 * get_timeout()) : sample);
  }

  // A later plan may have waited for a takeover. If the peer itself is slow, a probe measures that.
  void record_plan_latency(Duration latency) {
    if (latency <= get_timeout()) record_round_trip(latency);
  }

 private:
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(50);  // Outlasts a wait for a CPU.
  static constexpr Duration kMaxTimeout = std::chrono::milliseconds(500);

  RoundTripEstimator round_trip_;
};

}  // namespace batchstore::client
