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

  // For a pausing round's snapshot, and for its row list.
  Duration get_step_timeout() const { return step_timeout_; }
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
  // On an overloaded machine, only a longer pause lets the migration end.
  void record_step_timeout() { step_timeout_ = std::min(2 * step_timeout_, kMaxMigrationPause / 2); }

 private:
  // The sync, the seal and the switch take the rest of a second.
  static constexpr Duration kPausedCopyEnd = std::chrono::milliseconds(500);
  static constexpr Duration kMinPausedCopy = std::chrono::milliseconds(150);
  static constexpr Duration kShortCopy = std::chrono::milliseconds(300);
  static constexpr uint32_t kMaxStagnantRounds = 10;

  Duration step_timeout_ = std::chrono::milliseconds(700);
  uint64_t min_stripe_count_ = UINT64_MAX;
  uint32_t stagnant_round_count_ = 0;
  bool was_copy_short_ = false;
};

}  // namespace batchstore::client
