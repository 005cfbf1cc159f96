// Tracks the slots of one table that mapped symbols have vacated, and chooses the next slot. Does no I/O.
//
// No symbol is moved to make space. A batch fills the free slots of the emptiest chunks instead, which writes
// about as many blocks as a garbage collector would. See journal/slot-map.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/table_index.h"

namespace batchstore::storage {

class SlotAllocator {
 public:
  // Every slot that `table` has vacated is free, so a durable checkpoint must precede their next writes.
  explicit SlotAllocator(const TableIndex& table);

  // Returns nullopt if no slot is free. If `prefers_growth`, also if that would take a fragmented chunk.
  std::optional<SlotNumber> allocate_free_slot(bool prefers_growth);
  SlotNumber allocate_new_slot() { return end_slot_++; }
  // The slot becomes free at the end of the next checkpoint that starts. Until then a crash may return the
  // symbol to it, and a replay of the log may write to it.
  void release_slot(SlotNumber slot);
  void prefetch_chunk(SlotNumber slot) const { chunks_.prefetch(slot / kMaxBucketSymbols); }
  // Returns the number of slots that are free or released.
  uint64_t get_unused_count() const { return unused_count_; }

  void begin_checkpoint() { is_checkpoint_running_ = true; }
  void finish_checkpoint();

 private:
  // kMaxBucketSymbols consecutive slots.
  struct Chunk {
    StripeSet free_slots;
    StripeSet released_slots;
  };

  void mark_released(SlotNumber slot);

  absl::flat_hash_map<uint64_t, Chunk> chunks_;  // Those with an unused slot.
  // The free slot count and the number of each chunk that has free slots, in increasing order.
  std::vector<std::pair<size_t, uint64_t>> candidates_;
  uint64_t open_chunk_ = 0;
  StripeSet open_slots_;                   // The free slots of open_chunk_, which chunks_ omits.
  std::vector<SlotNumber> late_releases_;  // Since the start of the running checkpoint.
  SlotNumber end_slot_ = kFirstExtraSlot;
  uint64_t unused_count_ = 0;
  bool is_checkpoint_running_ = false;
};

}  // namespace batchstore::storage
