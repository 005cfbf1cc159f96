// The tags and slots of a bucket's mapped symbols. These need no index page, and may move to another slot.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "storage/log_entry.h"

namespace batchstore::storage {

class SlotMap {
 public:
  SlotMap() = default;
  // `slots` has one element for each member of `stripes`, in increasing order of those.
  SlotMap(const StripeSet& stripes, std::span<const MappedSlot> slots)
      : stripes_(stripes), slots_(slots.begin(), slots.end()) {}

  const StripeSet& get_stripes() const { return stripes_; }
  std::span<const MappedSlot> get_slots() const { return slots_; }
  // `index` is that of a stripe in the bucket. Returns nullptr unless the stripe is mapped.
  const MappedSlot* find_slot(size_t index) const {
    return stripes_.contains(index) ? &slots_[count_lower_stripes(index)] : nullptr;
  }
  // Inserts an entry of zeros if the stripe has none.
  MappedSlot& edit_slot(size_t index);

 private:
  size_t count_lower_stripes(size_t index) const;

  StripeSet stripes_;
  absl::InlinedVector<MappedSlot, 1> slots_;  // A table with hashed ids has one symbol per bucket.
};

// The number of mapped symbols, and of the buckets that have any.
struct SlotMapSize {
  // Approximates a SlotMap without entries, and the SlotAllocator's record of the bucket's dense slots.
  static constexpr uint64_t kBucketOverheadBytes = 192;

  // Approximates a BucketEntry and a SlotMapEntry without slots.
  static constexpr uint64_t kBucketCheckpointBytes = 72;

  uint64_t get_memory_bytes() const {
    return symbol_count * sizeof(MappedSlot) + bucket_count * kBucketOverheadBytes;
  }
  uint64_t get_checkpoint_bytes() const {
    return symbol_count * sizeof(MappedSlot) + bucket_count * kBucketCheckpointBytes;
  }

  uint64_t symbol_count = 0;
  uint64_t bucket_count = 0;
};

}  // namespace batchstore::storage
