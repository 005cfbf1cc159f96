// A fixed-size set of small integers that iterates over its members in increasing order.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <numeric>

#include "common/types.h"

namespace batchstore {

template <size_t kBitCount>
struct BitSet {
  static constexpr size_t kWordCount = kBitCount / 64;

  class Iterator {
   public:
    Iterator(const BitSet* set, size_t index) : set_(set), index_(index) {}
    uint16_t operator*() const { return static_cast<uint16_t>(index_); }
    Iterator& operator++() {
      index_ = set_->find_next(index_ + 1);
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    const BitSet* set_;
    size_t index_;
  };

  bool contains(size_t index) const { return (words[index / 64] >> (index % 64) & 1U) != 0; }
  void insert(size_t index) { words[index / 64] |= uint64_t{1} << (index % 64); }
  void erase(size_t index) { words[index / 64] &= ~(uint64_t{1} << (index % 64)); }
  bool empty() const { return std::reduce(words.begin(), words.end(), uint64_t{0}, std::bit_or()) == 0; }
  bool intersects(const BitSet& other) const { return !(*this & other).empty(); }

  size_t size() const {
    size_t count = 0;
    for (const uint64_t word : words) count += static_cast<size_t>(std::popcount(word));
    return count;
  }

  // Returns the lowest member that is at least `index`, or kBitCount.
  size_t find_next(size_t index) const {
    for (; index < kBitCount; index = (index / 64 + 1) * 64) {
      const uint64_t word = words[index / 64] >> (index % 64);
      if (word != 0) return index + static_cast<size_t>(std::countr_zero(word));
    }
    return kBitCount;
  }

  // Faster than the iterator on a sparse set. `visitor` must not change the set.
  template <typename Visitor>
  void visit_members(Visitor visitor) const {
    static_assert(kWordCount <= 64);
    uint64_t nonzero_words = 0;
    for (size_t i = 0; i < kWordCount; ++i) nonzero_words |= uint64_t{words[i] != 0} << i;
    for (; nonzero_words != 0; nonzero_words &= nonzero_words - 1) {
      const int index = std::countr_zero(nonzero_words);
      for (uint64_t word = words[index]; word != 0; word &= word - 1) {
        visitor(static_cast<uint16_t>(index * 64 + std::countr_zero(word)));
      }
    }
  }

  Iterator begin() const { return {this, find_next(0)}; }
  Iterator end() const { return {this, kBitCount}; }

  BitSet& operator|=(const BitSet& other) {
    for (size_t i = 0; i < kWordCount; ++i) words[i] |= other.words[i];
    return *this;
  }
  BitSet& operator&=(const BitSet& other) {
    for (size_t i = 0; i < kWordCount; ++i) words[i] &= other.words[i];
    return *this;
  }
  BitSet& operator^=(const BitSet& other) {
    for (size_t i = 0; i < kWordCount; ++i) words[i] ^= other.words[i];
    return *this;
  }
  BitSet& operator-=(const BitSet& other) {
    for (size_t i = 0; i < kWordCount; ++i) words[i] &= ~other.words[i];
    return *this;
  }
  friend BitSet operator|(BitSet left, const BitSet& right) { return left |= right; }
  friend BitSet operator&(BitSet left, const BitSet& right) { return left &= right; }
  friend BitSet operator^(BitSet left, const BitSet& right) { return left ^= right; }
  friend BitSet operator-(BitSet left, const BitSet& right) { return left -= right; }
  bool operator==(const BitSet&) const = default;

  std::array<uint64_t, kWordCount> words{};
};

using PositionSet = BitSet<kMaxPositions>;
using SlotSet = BitSet<kMaxSlots>;
// Stripes of one bucket, by their index in it.
using StripeSet = BitSet<256>;

}  // namespace batchstore
