// Decides when a node reads its datagrams on periodic ticks instead of waking for each. It does so while many
// peers send to it: they then share the wake-ups, whereas a few would only wait. The ticks are multiples of
// the period on the wall clock, so that the replies of all servers reach a client together. See
// journal/lookup-waits.md.
#pragma once

#include <bitset>
#include <optional>

#include "common/types.h"

namespace batchstore {

class PollingSchedule {
 public:
  // Ticks begin once a window of kWindowPeriodCount periods has had kMinSenderCount different senders, and
  // end after a window with fewer. That is less than one per period, because a tick also saves each sender
  // the cost of a wake-up.
  static constexpr int kWindowPeriodCount = 32;
  static constexpr size_t kMinSenderCount = 24;

  // `wall_clock_offset` is the wall clock minus the caller's clock.
  void set_period(Duration period, Duration wall_clock_offset) {
    period_ = period;
    wall_clock_offset_ = wall_clock_offset;
  }
  // Senders are counted even while the ticks are disabled.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }

  // `sender_id` must be uniformly distributed.
  void record_sender(uint64_t sender_id) { senders_.set(sender_id % senders_.size()); }

  bool has_many_senders(Duration now) {
    const Duration window_duration = kWindowPeriodCount * period_;
    if (const Duration elapsed = now - window_start_; elapsed >= window_duration) {
      had_many_senders_ = senders_.count() >= kMinSenderCount && elapsed < 2 * window_duration;
      senders_.reset();
      window_start_ = now;
    }
    return had_many_senders_ || senders_.count() >= kMinSenderCount;
  }

  // Returns the last tick within `max_delay` from `now` or, without one, the next. Returns nullopt while
  // ticks are not in use.
  std::optional<Duration> find_tick(Duration now, Duration max_delay) {
    if (!has_many_senders(now) || !is_enabled_ || period_ == Duration{}) return std::nullopt;
    const Duration limit = now + std::max(max_delay, period_);
    return limit - (limit + wall_clock_offset_) % period_;
  }

 private:
  Duration period_{};
  Duration wall_clock_offset_{};
  Duration window_start_{};
  std::bitset<256> senders_;
  bool is_enabled_ = true;
  bool had_many_senders_ = false;  // In the previous window.
};

}  // namespace batchstore
