// Decides which rounds of a migration pause the table's writes, for how long, and when to give up. Pure.
#pragma once

#include <algorithm>

#include "protocol/catalog.h"

namespace batchstore::client {

class RoundPolicy {
 public:
  // A round pauses if it may be the last. Pausing one that will not be slows the writers down.
  bool should_pause() const { return was_copy_short_ || stagnant_round_count_ != 0; }
  bool has_diverged() const { return stagnant_round_count_ >= kMaxStagnantRounds; }

  // For a pausing round's snapshot and its row list together.
  Duration get_list_timeout() const { return kListTimeout * get_scale(); }
  // The cluster ends a pause that has not been renewed for this long.
  Duration get_pause_lease() const { return kPauseLease * get_scale(); }
  // Writers get as much time as the last pause has taken from them. Otherwise one call could wait for many.
  Duration get_next_pause_time() const { return next_pause_time_; }
  // Returns when a copy that began at `copy_time`, in a round that paused at `round_time`, must resume
  // writes.
  static Duration get_resume_time(Duration round_time, Duration copy_time) {
    return std::max(round_time + kPausedCopyEnd, copy_time + kMinPausedCopy);
  }

  void record_copy(uint64_t stripe_count, Duration duration) {
    was_copy_short_ = duration <= kShortCopy;
    const bool has_shrunk = stripe_count < min_stripe_count_ - min_stripe_count_ / 8;
    stagnant_round_count_ = has_shrunk ? 0 : stagnant_round_count_ + 1;
    if (has_shrunk) min_stripe_count_ = stripe_count;
  }
  void record_resumption(Duration round_time, Duration now) {
    next_pause_time_ = now + std::min(now - round_time, kMaxMigrationPause);
  }
  // Of a pause's list or lease.
  void record_timeout() { ++timeout_count_; }
  // A new attempt has another destination, on the same machines.
  void forget_copies() {
    min_stripe_count_ = UINT64_MAX;
    stagnant_round_count_ = 0;
    was_copy_short_ = false;
  }

 private:
  // A failed node explains one or two timeouts. On overloaded machines, only a longer pause ends the
  // migration.
  uint32_t get_scale() const { return std::clamp(timeout_count_, 2U, 5U) - 1; }

  static constexpr Duration kListTimeout = std::chrono::milliseconds(600);
  static constexpr Duration kPauseLease = std::chrono::milliseconds(300);
  // The sync, the seal and the switch take the rest of a second.
  static constexpr Duration kPausedCopyEnd = std::chrono::milliseconds(500);
  static constexpr Duration kMinPausedCopy = std::chrono::milliseconds(250);
  static constexpr Duration kShortCopy = std::chrono::milliseconds(300);
  static constexpr uint32_t kMaxStagnantRounds = 10;

  uint32_t timeout_count_ = 0;
  Duration next_pause_time_{};
  uint64_t min_stripe_count_ = UINT64_MAX;
  uint32_t stagnant_round_count_ = 0;
  bool was_copy_short_ = false;
};

}  // namespace batchstore::client
