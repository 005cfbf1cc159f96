// How long the standbys wait for a silent leader. The leader declares that in its stamps, so a coordinator
// that has just restarted waits as long as the others. Pure. See journal/fast-takeovers.md.
#pragma once

#include "config/cluster_config.h"
#include "coordinator/peak_delay.h"
#include "protocol/leader_messages.h"

namespace batchstore {

// Returns the takeover timeout among processes whose longest recent delay is `peak_delay`.
inline Duration scale_takeover_timeout(const Timing& timing, Duration peak_delay) {
  const Duration timeout = timing.get_takeover_timeout();
  return std::clamp(3 * kFailureDelayFactor * peak_delay, timeout * 2 / 5, timeout);
}

class TakeoverTimeout {
 public:
  // `backoff_level` counts the recent takeovers from leaders that may have been healthy.
  TakeoverTimeout(const Timing& timing, uint8_t backoff_level, Duration now)
      : timing_(timing),
        initial_level_(std::min(backoff_level, TakeoverDelay::kMaxBackoffLevel)),
        start_time_(now) {
    // The term has yet to show that its machine is not loaded.
    own_pauses_.record_delay(timing.get_takeover_timeout() / (3 * kFailureDelayFactor));
  }

  // `delay` is how late a timer has fired.
  void record_pause(Duration delay) { own_pauses_.record_delay(delay); }
  // Call once per heartbeat interval.
  void decay_pauses() { own_pauses_.decay_peak(); }

  // `is_busy` says that every server will get its next heartbeat within one interval.
  TakeoverDelay get_delay(Duration now, bool is_recovering, bool is_busy) const {
    const int64_t level = std::max<int64_t>(
        initial_level_ - (now - start_time_) / (kLeasesPerLevel * timing_.lease_duration), 0);
    const Duration timeout = timing_.get_takeover_timeout();
    // A takeover does not help a leader that lacks CPU time, so each level doubles the timeout. Only a
    // recovery, which a successor would have to repeat, is worth an outage of over a second by default.
    Duration backoff = timing_.lease_duration * 3 / 4 * ((1 << level) - 1);
    if (!is_recovering) backoff = std::min(backoff, 5 * timeout);
    const Duration margin =
        compute_timeout_margin(own_pauses_.get_peak(), timeout, timing_.eviction_timeout) + backoff;
    const bool can_shorten = margin == Duration{} && is_busy && !is_recovering;
    return {can_shorten ? scale_takeover_timeout(timing_, own_pauses_.get_peak()) : timeout + margin,
            static_cast<uint8_t>(level)};
  }

 private:
  static constexpr int kLeasesPerLevel = 25;  // The level falls by 1 after this many times `lease_duration`.

  const Timing& timing_;
  uint8_t initial_level_;
  Duration start_time_;
  PeakDelay own_pauses_;
};

}  // namespace batchstore
