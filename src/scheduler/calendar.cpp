#include "scheduler/calendar.h"

#include <algorithm>

namespace batchstore {

Calendar::Calendar(uint32_t position_count, uint32_t spare_count)
    : position_count_(position_count),
      backlogs_(position_count + spare_count),
      words_(kRingWords * backlogs_.size()) {}

void Calendar::swap_positions(Position first, Position second) {
  std::swap(backlogs_[first], backlogs_[second]);
  for (size_t row = 0; row < words_.size(); row += backlogs_.size())
    std::swap(words_[row + first], words_[row + second]);
}

void Calendar::advance_to(Round round) {
  if (round <= round_) return;
  const Round expired_count = std::min<Round>(round / 64 - round_ / 64, kRingWords);
  for (Round i = 0; i < expired_count; ++i) {
    std::fill_n(&get_word(0, round_ + (kRingWords - kPastWords + i) * 64), backlogs_.size(), 0);
  }
  const Round elapsed = round - round_;
  round_ = round;
  for (size_t position = 0; position < backlogs_.size(); ++position) {
    const Round start = round + std::max<Round>(backlogs_[position], elapsed) - elapsed;
    backlogs_[position] =
        static_cast<uint16_t>(find_free_round(static_cast<Position>(position), start) - round);
  }
}

void Calendar::release_round(Position position, uint16_t offset) {
  get_word(position, round_ + offset) &= ~get_bit(round_ + offset);
  backlogs_[position] = std::min(backlogs_[position], offset);
}

bool Calendar::try_take_round(Position position, Round round) {
  if (round + kPastRounds < round_ || round > round_ + kMaxOffset) return false;
  uint64_t& word = get_word(position, round);
  if ((word & get_bit(round)) != 0) return false;
  word |= get_bit(round);
  if (round == round_ + backlogs_[position]) {
    backlogs_[position] = static_cast<uint16_t>(find_free_round(position, round) - round_);
  }
  return true;
}

}  // namespace batchstore
