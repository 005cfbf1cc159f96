// The rounds of one term that a server has accepted, in a window that follows the newest.
#pragma once

#include <bit>
#include <vector>

#include "common/types.h"

namespace batchstore {

class UsedRounds {
 public:
  UsedRounds() = default;
  // Accepts no round before `first_round`, and remembers at least `round_count` rounds.
  UsedRounds(Round first_round, uint64_t round_count)
      : first_round_(first_round), end_round_(first_round), words_(std::bit_ceil(round_count / 64 + 1)) {}

  // Returns false if `round` has been claimed, or is too old to tell.
  bool try_claim_round(Round round) {
    if (round < first_round_) return false;
    Word& word = words_[round / 64 & (words_.size() - 1)];
    if (word.index < round / 64) word = {round / 64, 0};
    const uint64_t bit = uint64_t{1} << (round % 64);
    if (word.index > round / 64 || (word.used_bits & bit) != 0) return false;
    word.used_bits |= bit;
    end_round_ = std::max<Round>(end_round_, round + 1);
    return true;
  }

  size_t count_rounds_from(Round round) const {
    size_t count = 0;
    for (; round < end_round_; round += 64 - round % 64) {
      const Word& word = words_[round / 64 & (words_.size() - 1)];
      if (word.index == round / 64) count += std::popcount(word.used_bits >> round % 64);
    }
    return count;
  }

 private:
  struct Word {
    uint64_t index = 0;
    uint64_t used_bits = 0;
  };

  Round first_round_ = UINT64_MAX;
  Round end_round_ = 0;
  std::vector<Word> words_;
};

}  // namespace batchstore
