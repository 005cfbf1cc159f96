#include "scheduler/calendar.h"

#include <algorithm>

namespace batchstore {

// The window has room for the longest small wait behind a bulk job that is all on one position.
Calendar::Calendar(uint32_t position_count, uint32_t spare_count, uint32_t quantum_rounds)
    : position_count_(position_count),
      quantum_rounds_(quantum_rounds),
      max_offset_(count_rounds(3 * kMaxWaitQuanta) + static_cast<uint32_t>(kMaxPlanItems)),
      past_row_count_(count_rounds(kPastQuanta) / 64),
      row_mask_(std::bit_ceil(past_row_count_ + max_offset_ / 64 + 3) - 1),
      backlogs_(position_count + spare_count),
      small_waits_(backlogs_.size()),
      words_((row_mask_ + 1) * backlogs_.size()) {}

void Calendar::swap_positions(Position first, Position second) {
  std::swap(backlogs_[first], backlogs_[second]);
  std::swap(small_waits_[first], small_waits_[second]);
  for (size_t row = 0; row < words_.size(); row += backlogs_.size())
    std::swap(words_[row + first], words_[row + second]);
}

void Calendar::advance_to(Round round) {
  if (round <= round_) return;
  const uint64_t expired_count = std::min<uint64_t>(round / 64 - round_ / 64, row_mask_ + 1);
  for (uint64_t i = 0; i < expired_count; ++i) {
    std::fill_n(&get_word(0, round_ + (row_mask_ + 1 - past_row_count_ + i) * 64), backlogs_.size(), 0);
  }
  const uint64_t elapsed = round - round_;
  const uint64_t bulk_share = round / kBulkShareDivisor - round_ / kBulkShareDivisor;
  round_ = round;
  for (Position position = 0; position < backlogs_.size(); ++position) {
    // The servers' gates divide the elapsed rounds between the lanes in the same way.
    const uint64_t bulk_count = backlogs_[position] - small_waits_[position];
    const uint64_t served_count =
        std::max(bulk_share, elapsed - std::min<uint64_t>(small_waits_[position], elapsed));
    const Round start = round + std::max<uint64_t>(backlogs_[position], elapsed) - elapsed;
    backlogs_[position] = static_cast<uint32_t>(find_free_round(position, start) - round);
    small_waits_[position] =
        backlogs_[position] - static_cast<uint32_t>(bulk_count - std::min(bulk_count, served_count));
  }
}

void Calendar::release_round(Position position, uint32_t offset, Lane lane) {
  get_word(position, round_ + offset) &= ~get_bit(round_ + offset);
  const uint32_t overtaken_count = count_overtaken_rounds(position, Lane::kSmall);
  const uint32_t backlog = backlogs_[position] = std::min(backlogs_[position], offset);
  small_waits_[position] = lane == Lane::kSmall ? backlog - std::min(overtaken_count, backlog)
                                                : std::min(small_waits_[position], backlog);
}

RoundRange Calendar::take_first_rounds(Position position, RoundRange window, uint64_t max_count, Lane lane) {
  const Round first = find_free_round(position, window.first);
  const uint64_t end = std::min<uint64_t>(window.get_end(), round_ + max_offset_ + 1);
  if (first >= end || max_count == 0) return {};
  const uint64_t free_count = std::countr_one(~get_word(position, first) >> first % 64);
  const RoundRange range{first, std::min({free_count, end - first, max_count})};
  mark_rounds(position, range);
  if (first == round_ + backlogs_[position]) extend_backlog(position, range.get_end(), lane);
  return range;
}

RoundRange Calendar::take_past_rounds(Position position, Round end, uint64_t max_count) {
  const uint64_t min_round = round_ - std::min<uint64_t>(round_, count_rounds(kPastQuanta));
  while (end > min_round && max_count != 0) {
    // The top bit stands for the round before `end`.
    const uint64_t free_bits = ~get_word(position, end - 1) << (63 - (end - 1) % 64);
    if (free_bits == 0) {
      end = (end - 1) / 64 * 64;
      continue;
    }
    const int taken_count = std::countl_zero(free_bits);
    end -= taken_count;
    if (end <= min_round) break;
    const uint64_t free_count = std::countl_one(free_bits << taken_count);
    const uint64_t count = std::min({free_count, end - min_round, max_count});
    mark_rounds(position, {end - count, count});
    return {end - count, count};
  }
  return {};
}

}  // namespace batchstore
