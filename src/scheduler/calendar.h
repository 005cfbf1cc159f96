// Records which rounds of each server of a group are taken, over a window around the current round.
#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "protocol/read_messages.h"
#include "protocol/round_range.h"

namespace batchstore {

// An offset is a number of rounds after the current round. The spares have the positions after the layout's.
//
// Both lanes take their rounds from one sequence. A position's backlog is the offset of its first free round,
// and so the wait of a new bulk read. A small read takes that round too, but overtakes the bulk reads before
// it, so its wait may be shorter.
class Calendar {
 public:
  static constexpr uint32_t kPastQuanta = 512;  // Older rounds can no longer be claimed.
  // Of a small read, and of the first read of a bulk job.
  static constexpr uint32_t kMaxWaitQuanta = 1024;

  Calendar(uint32_t position_count, uint32_t spare_count, uint32_t quantum_rounds);

  // Makes `round` the current round, unless it is earlier.
  void advance_to(Round round);
  Round get_round() const { return round_; }
  uint32_t count_rounds(uint32_t quantum_count) const { return quantum_count * quantum_rounds_; }

  // The span has no spares.
  std::span<const uint32_t> get_waits(Lane lane) const { return {get_wait_array(lane), position_count_}; }
  uint32_t get_wait(Position position, Lane lane) const { return get_wait_array(lane)[position]; }
  // Returns the rounds of `position` that a read in `lane` overtakes.
  uint32_t count_overtaken_rounds(Position position, Lane lane) const {
    return backlogs_[position] - get_wait(position, lane);
  }

  // Two servers exchange their positions, and each keeps its taken rounds.
  void swap_positions(Position first, Position second);

  // Takes the first free round of `position`, and returns its offset.
  uint32_t take_next_round(Position position, Lane lane) {
    const uint32_t offset = backlogs_[position];
    const Round round = round_ + offset;
    get_word(position, round) |= get_bit(round);
    extend_backlog(position, round + 1, lane);
    record_grant(round);
    return offset;
  }
  // Takes the first free round of `position` and some that follow it directly, at most `max_count` in all.
  // Returns their count.
  uint32_t take_next_bulk_rounds(Position position, uint32_t max_count) {
    const Round round = round_ + backlogs_[position];
    const uint32_t count =
        std::min<uint32_t>(std::countr_one(~get_word(position, round) >> round % 64), max_count);
    mark_rounds(position, {round, count});
    extend_backlog(position, round + count, Lane::kBulk);
    record_grant(round + count - 1);
    return count;
  }
  // A read may use `round`, which take_first_rounds has returned.
  void record_grant(Round round) { grant_end_ = std::max<Round>(grant_end_, round + 1); }
  // No read has been granted this round or a later one, at any position.
  Round get_grant_end() const { return grant_end_; }
  // Reverts the taking of one round in `lane`. Every later round that has been taken since must follow.
  void release_round(Position position, uint32_t offset, Lane lane);

  // Takes the earliest consecutive free rounds in `window`, at most `max_count` and at least one if it has
  // any. The window must not begin before the current round.
  RoundRange take_first_rounds(Position position, RoundRange window, uint64_t max_count, Lane lane);
  // Likewise takes the latest free rounds before `end`, which must not be after the current round.
  RoundRange take_past_rounds(Position position, Round end, uint64_t max_count);

  // Returns the first free round at or after `round`, which must not be before the current round.
  Round find_free_round(Position position, Round round) const {
    while (round <= round_ + max_offset_) {
      const uint64_t free_bits = ~words_[get_word_index(position, round)] >> round % 64;
      if (free_bits != 0) return round + static_cast<Round>(std::countr_zero(free_bits));
      round += 64 - round % 64;
    }
    return round;
  }

 private:
  static uint64_t get_bit(Round round) { return uint64_t{1} << round % 64; }
  const uint32_t* get_wait_array(Lane lane) const {
    return lane == Lane::kSmall ? small_waits_.data() : backlogs_.data();
  }
  size_t get_word_index(Position position, Round round) const {
    return (round / 64 & row_mask_) * backlogs_.size() + position;
  }
  uint64_t& get_word(Position position, Round round) { return words_[get_word_index(position, round)]; }
  // All rounds before `round` are taken, the last of them in `lane`.
  void extend_backlog(Position position, Round round, Lane lane) {
    const auto backlog = static_cast<uint32_t>(find_free_round(position, round) - round_);
    if (lane == Lane::kSmall) small_waits_[position] += backlog - backlogs_[position];
    backlogs_[position] = backlog;
  }
  // `range` must be within one word.
  void mark_rounds(Position position, RoundRange range) {
    get_word(position, range.first) |= UINT64_MAX >> (64 - range.count) << range.first % 64;
  }

  uint32_t position_count_;
  uint32_t quantum_rounds_;
  uint32_t max_offset_;
  uint64_t past_row_count_;
  uint64_t row_mask_;
  Round round_ = 0;
  Round grant_end_ = 0;
  std::vector<uint32_t> backlogs_;
  std::vector<uint32_t> small_waits_;
  // One bit per (round, position): a ring of rows, each with one 64-round word per position.
  std::vector<uint64_t> words_;
};

}  // namespace batchstore
