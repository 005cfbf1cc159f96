// An ordered set of stripe ids that takes about one bit per member where it is dense.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/bit_set.h"
#include "common/types.h"

namespace batchstore::client {

class SparseStripeSet {
 public:
  // Returns whether `stripe` is new.
  bool insert(StripeId stripe) {
    Block& block = blocks_[stripe / kBlockStripes];
    if (block.contains(stripe % kBlockStripes)) return false;
    block.insert(stripe % kBlockStripes);
    ++size_;
    return true;
  }

  // Returns the lowest member that is at least `first`.
  std::optional<StripeId> find_next(StripeId first) const {
    for (auto entry = blocks_.lower_bound(first / kBlockStripes); entry != blocks_.end(); ++entry) {
      const StripeId base = entry->first * kBlockStripes;
      const size_t index = entry->second.find_next(first > base ? first - base : 0);
      if (index != kBlockStripes) return base + index;
    }
    return std::nullopt;
  }

  uint64_t size() const { return size_; }

 private:
  static constexpr size_t kBlockStripes = 256;
  using Block = BitSet<kBlockStripes>;

  absl::btree_map<uint64_t, Block> blocks_;
  uint64_t size_ = 0;
};

}  // namespace batchstore::client
