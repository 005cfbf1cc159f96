// The tags and slots of a bucket's mapped symbols. These need no index page, and may move to another slot.
#pragma once

#include <span>
#include <variant>

#include "common/copy_on_write.h"
#include "storage/log_entry.h"

namespace batchstore::storage {

// Copies share their memory, as those of a CopyOnWrite do.
class SlotMap {
 public:
  SlotMap() = default;
  // `slots` has one element for each member of `stripes`, in increasing order of those.
  SlotMap(const StripeSet& stripes, std::span<const MappedSlot> slots);

  bool empty() const { return std::holds_alternative<std::monostate>(entries_); }
  StripeSet get_stripes() const;
  std::span<const MappedSlot> get_slots() const;
  // `index` is that of a stripe in the bucket. Returns nullptr unless the stripe is mapped.
  const MappedSlot* find_slot(size_t index) const;
  // Inserts an entry of zeros if the stripe has none.
  MappedSlot& edit_slot(size_t index);
  // Returns whether edit_slot would clone the entries.
  bool is_shared() const;

 private:
  // A table with hashed ids has one symbol per bucket, which then needs no allocation.
  struct SingleEntry {
    size_t index = 0;
    MappedSlot slot;
  };
  struct Entries {
    size_t count_lower_stripes(size_t index) const;

    StripeSet stripes;
    std::vector<MappedSlot> slots;
  };

  std::variant<std::monostate, SingleEntry, CopyOnWrite<Entries>> entries_;
};

// The number of mapped symbols, and of the buckets that have any.
struct SlotMapSize {
  // Approximates the fixed size of a SlotMap, and the SlotAllocator's record of the bucket's dense slots.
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
