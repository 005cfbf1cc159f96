// Decides when a node reads its datagrams on periodic ticks instead of waking for each. It does so while many
// peers send to it: they then share the wake-ups, whereas a few would only wait. The ticks are multiples of
// the period on the wall clock, so that the replies of all servers reach a client together. See
// journal/lookup-cpu-cost.md.
#pragma once

#include <bitset>
#include <optional>

#include "common/types.h"

namespace batchstore {

class PollingSchedule {
 public:
  // Ticks are used after a window of this many periods with at least as many different senders.
  static constexpr int kWindowPeriodCount = 32;

  // A `period` of zero disables the ticks. `wall_clock_offset` is the wall clock minus the caller's clock.
  void set_period(Duration period, Duration wall_clock_offset) {
    period_ = period;
    wall_clock_offset_ = wall_clock_offset;
  }

  // `sender_id` must be uniformly distributed.
  void record_sender(uint64_t sender_id) { senders_.set(sender_id % senders_.size()); }

  // Returns the last tick within `max_delay` from `now` or, without one, the next. Returns nullopt while
  // ticks are not in use.
  std::optional<Duration> find_tick(Duration now, Duration max_delay) {
    if (period_ == Duration{}) return std::nullopt;
    if (const Duration elapsed = now - window_start_; elapsed >= kWindowPeriodCount * period_) {
      has_many_senders_ = static_cast<int64_t>(senders_.count()) >= elapsed / period_;
      senders_.reset();
      window_start_ = now;
    }
    if (!has_many_senders_) return std::nullopt;
    const Duration limit = now + std::max(max_delay, period_);
    return limit - (limit + wall_clock_offset_) % period_;
  }

 private:
  Duration period_{};
  Duration wall_clock_offset_{};
  Duration window_start_{};
  std::bitset<256> senders_;
  bool has_many_senders_ = false;
};

}  // namespace batchstore
