// A StripeSet that takes 8 bytes while it is nearly empty or nearly full, as most sets of a store are.
#pragma once

#include "storage/log_entry.h"

namespace batchstore::storage {

class CompactStripeSet {
 public:
  CompactStripeSet() = default;
  explicit CompactStripeSet(const StripeSet& stripes);
  CompactStripeSet(const CompactStripeSet& other) : CompactStripeSet(other.expand_set()) {}
  CompactStripeSet(CompactStripeSet&& other) noexcept { std::swap(word_, other.word_); }
  CompactStripeSet& operator=(CompactStripeSet other) noexcept {
    std::swap(word_, other.word_);
    return *this;
  }
  ~CompactStripeSet() { delete get_bitmap(); }

  StripeSet expand_set() const;
  bool empty() const { return word_ == kListFlag; }
  bool contains(size_t index) const;
  void set_membership(size_t index, bool is_member);

 private:
  // word_ is the address of a bitmap, or else a byte of flags and a count, and then that many indexes.
  static constexpr uint64_t kListFlag = 1;
  static constexpr uint64_t kComplementFlag = 2;  // The list names the indexes that are not members.
  static constexpr unsigned kCountShift = 2;
  static constexpr size_t kMaxListedCount = 7;

  StripeSet* get_bitmap() const {
    return (word_ & kListFlag) != 0 ? nullptr : std::bit_cast<StripeSet*>(word_);
  }
  size_t get_listed_count() const { return word_ >> kCountShift & kMaxListedCount; }
  uint8_t get_listed_index(size_t rank) const { return static_cast<uint8_t>(word_ >> (8 * (rank + 1))); }

  uint64_t word_ = kListFlag;
};

}  // namespace batchstore::storage
