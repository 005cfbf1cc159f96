// Logged slots and index pages that are written to the symbol files together. Does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/slot_arena.h"
#include "storage/slot_format.h"

namespace batchstore::storage {

class LoggedBatch {
 public:
  struct Slot {
    FileLocation page_location;
    size_t offset_in_page = 0;  // Of `entry`.
    EntryBuffer entry;
    FileLocation location;
    MutableBytes content;
  };

  // Replaces an earlier slot of the same stripe.
  void add_slot(const SlotAddress& address, const SlotImage& image);
  void add_page(MovedPage moved);

  // Returns nullptr if the batch lacks the slot.
  const Slot* find_slot(const InstanceKey& bucket, StripeId stripe) const;
  bool has_bucket(const InstanceKey& bucket) const { return buckets_.contains(bucket); }
  bool has_page(const InstanceKey& bucket) const;
  // Applies the batch's writes to the bucket's index page, which is at `location`.
  void overlay_page(const InstanceKey& bucket, const FileLocation& location, MutableBytes page) const;

  const std::vector<Slot>& get_slots() const { return slots_; }
  // These must be written before the slots' entries, which change them.
  const std::vector<MovedPage>& get_pages() const { return pages_; }
  uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct SlotReference {
    uint32_t stripe_low_bits = 0;  // They differ within a bucket.
    uint32_t index = 0;            // In slots_.
  };
  struct BucketWrites {
    std::optional<uint32_t> newest_page_index;  // In pages_.
    absl::InlinedVector<SlotReference, 2> slots;

    std::optional<uint32_t> find_slot_index(StripeId stripe) const;
  };

  std::vector<Slot> slots_;
  std::vector<MovedPage> pages_;
  absl::flat_hash_map<InstanceKey, BucketWrites> buckets_;
  SlotArena arena_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace batchstore::storage
