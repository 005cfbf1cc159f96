// A bounded cache of verified symbols or index pages. A hit touches one hash map slot and nothing else.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <memory>

#include "common/memory_pin.h"
#include "common/types.h"

namespace batchstore::storage {

// Entries of any size are contiguous in one arena, which a CLOCK hand sweeps to evict them. The arena's
// pages are allocated when the hand first reaches them.
class ClockCache {
 public:
  // Fails if `capacity_bytes` of address space cannot be reserved.
  static absl::StatusOr<ClockCache> create(uint64_t capacity_bytes);

  // `number` is a stripe or a bucket.
  // Starts to load what find_value needs into the CPU's cache.
  void prefetch_value(TableId table, uint64_t number) const { entries_.prefetch({table, number}); }
  // Returns no bytes on a miss. The caller may modify a value that is never pinned, until the next
  // insert_value. `is_use` protects it from eviction for one more sweep.
  MutableBytes find_value(TableId table, uint64_t number, bool is_use);
  // Does nothing if the key is cached, `value` is too large, or all eviction candidates are in use.
  void insert_value(TableId table, uint64_t number, Bytes value);
  // `value` is a result of find_value. Its bytes stay unchanged while the pin exists, even beyond this
  // cache's lifetime.
  MemoryPin pin_value(Bytes value);
  // Does nothing if the key is not cached. `value` has the size of the cached one, and may alias it.
  void replace_value(TableId table, uint64_t number, Bytes value);
  void erase_value(TableId table, uint64_t number);
  void erase_table(TableId table);

 private:
  using Key = std::pair<TableId, uint64_t>;
  // Precedes each value and each free range.
  struct Header {
    Key key;
    uint64_t range_bytes = 0;  // The distance to the next header.
    uint32_t pin_count = 0;    // The hand skips a pinned range, even a free one.
    bool is_free = true;
  };
  struct Entry {
    Header* header = nullptr;
    uint32_t value_bytes = 0;
    uint32_t use_count = 0;

    MutableBytes get_value() const { return {reinterpret_cast<std::byte*>(header + 1), value_bytes}; }
  };

  ClockCache(std::byte* arena, uint64_t capacity_bytes);
  Header& get_header(uint64_t offset) { return *std::launder(reinterpret_cast<Header*>(arena_ + offset)); }
  void mark_free(uint64_t offset, uint64_t size);
  void advance_hand(uint64_t size) { hand_ = (hand_ + size) % capacity_bytes_; }
  // Evicts unused entries at the hand until `size` bytes are free, and returns the number of free bytes.
  uint64_t evict_at_hand(uint64_t size);

  absl::flat_hash_map<Key, Entry> entries_;
  std::unique_ptr<PinnableMemory, PinnableMemory::Releaser> mapping_;  // Owns arena_.
  std::byte* arena_;
  uint64_t capacity_bytes_;
  uint64_t hand_ = 0;
};

}  // namespace batchstore::storage
