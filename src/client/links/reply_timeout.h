// How long a client waits for a gateway or a leader before it probes it. Pure.
#pragma once

#include <algorithm>

#include "common/types.h"

namespace batchstore::client {

// As TCP's retransmission timer (RFC 6298): the smoothed round trip plus four deviations.
class ReplyTimeout {
 public:
  Duration get_timeout() const { return std::clamp(round_trip_ + 4 * deviation_, kMinTimeout, kMaxTimeout); }

  // One pause of the peer must not delay the detection of the next failure much.
  void record_round_trip(Duration sample) {
    if (round_trip_ == Duration{}) {
      round_trip_ = sample;
      deviation_ = sample / 2;
      return;
    }
    sample = std::min(sample, 2 * get_timeout());
    deviation_ += (std::chrono::abs(sample - round_trip_) - deviation_) / 4;
    round_trip_ += (sample - round_trip_) / 8;
  }

  // A later plan may have waited for a takeover. If the peer itself is slow, a probe measures that.
  void record_plan_latency(Duration latency) {
    if (latency <= get_timeout()) record_round_trip(latency);
  }

 private:
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(50);  // Outlasts a wait for a CPU.
  static constexpr Duration kMaxTimeout = std::chrono::milliseconds(500);

  Duration round_trip_{};
  Duration deviation_{};
};

}  // namespace batchstore::client
