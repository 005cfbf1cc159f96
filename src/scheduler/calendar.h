// Records which rounds of each server of a group are taken, over a window around the current round.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "common/types.h"

namespace batchstore {

// An offset is a number of rounds after the current round. The spares have the positions after the layout's.
class Calendar {
 public:
  static constexpr uint32_t kPastRounds = 512;  // Older rounds can no longer be claimed.
  static constexpr uint32_t kMaxOffset = 1024;  // No later round can be taken.

  explicit Calendar(uint32_t position_count, uint32_t spare_count = 0);

  // Makes `round` the current round, unless it is earlier.
  void advance_to(Round round);
  Round get_round() const { return round_; }

  // A position's backlog is the offset of its first free round. The span has no spares.
  std::span<const uint16_t> get_backlogs() const { return {backlogs_.data(), position_count_}; }
  uint16_t get_backlog(Position position) const { return backlogs_[position]; }

  // Two servers exchange their positions, and each keeps its taken rounds.
  void swap_positions(Position first, Position second);

  // Takes the first free round of `position` and returns its offset, which must be at most kMaxOffset.
  uint16_t take_next_round(Position position) {
    const uint16_t offset = backlogs_[position];
    const Round round = round_ + offset;
    get_word(position, round) |= get_bit(round);
    backlogs_[position] = static_cast<uint16_t>(find_free_round(position, round + 1) - round_);
    return offset;
  }

  // Reverts take_next_round.
  void release_round(Position position, uint16_t offset);

  // Takes `round` if it is free and inside the window, and returns whether it did.
  bool try_take_round(Position position, Round round);

  // Returns the first free round at or after `round`, which must not be before the current round.
  Round find_free_round(Position position, Round round) const {
    while (round <= round_ + kMaxOffset) {
      const uint64_t free_bits = ~words_[get_word_index(position, round)] >> round % 64;
      if (free_bits != 0) return round + static_cast<Round>(std::countr_zero(free_bits));
      round += 64 - round % 64;
    }
    return round;
  }

 private:
  static constexpr uint32_t kPastWords = kPastRounds / 64;
  static constexpr uint32_t kRingWords = 32;
  static_assert(kPastRounds + kMaxOffset + 2 * 64 <= kRingWords * 64);

  static uint64_t get_bit(Round round) { return uint64_t{1} << round % 64; }
  size_t get_word_index(Position position, Round round) const {
    return round / 64 % kRingWords * backlogs_.size() + position;
  }
  uint64_t& get_word(Position position, Round round) { return words_[get_word_index(position, round)]; }

  uint32_t position_count_;
  Round round_ = 0;
  std::vector<uint16_t> backlogs_;
  // One bit per (round, position): a ring of rows, each with one 64-round word per position.
  std::vector<uint64_t> words_;
};

}  // namespace batchstore
