// Rows in a bounded amount of memory, evicted by S3-FIFO. See journal/worker-cache.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/read_messages.h"

namespace batchstore::client {

// A new row enters a small queue, and moves to the main queue only if it is used again there or soon after
// its eviction, so a scan does not displace the hot rows. Coherence is GroupCache's job.
class RowCache {
 public:
  // Charged per row on top of its content: the entry, malloc's header, the index while it grows, a ghost.
  static constexpr size_t kOverheadBytes = 192;

  // The content follows the entry in the same allocation.
  struct Entry {
    RowKey key;
    Version version = 0;

    Entry* next = nullptr;
    size_t content_bytes = 0;

    Bytes get_content() const { return {reinterpret_cast<const std::byte*>(this + 1), content_bytes}; }
  };

  explicit RowCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
  RowCache(const RowCache&) = delete;
  RowCache& operator=(const RowCache&) = delete;
  ~RowCache();

  [[gnu::always_inline]] void prefetch_row(const RowKey& key) const { index_.prefetch(key); }
  // Counts a use of the row, and returns whether it is stored in `generation`, which is not 0.
  bool use_row(const RowKey& key, uint64_t generation);
  // Returns nullptr unless the row is stored in `generation`. The entry is valid until the next store_row.
  const Entry* find_row(const RowKey& key, uint64_t generation) const;
  void store_row(const RowKey& key, uint64_t generation, Version version, Bytes content);
  void invalidate_row(const RowKey& key);

  size_t get_used_bytes() const { return small_queue_.bytes + main_queue_.bytes; }

 private:
  // Holds all that use_row needs, so that it does not touch the entry.
  struct IndexValue {
    Entry* entry = nullptr;
    uint64_t generation : 56 = 0;  // 0 once invalidated. The entry keeps its rank for the row's next version.
    uint64_t frequency : 8 = 0;
  };

  struct Queue {
    void push_entry(Entry* entry);
    Entry* pop_entry();

    Entry* head = nullptr;
    Entry* tail = nullptr;
    size_t bytes = 0;
  };

  Entry* evict_entry();
  Entry* allocate_entry(size_t content_bytes);
  void add_ghost(const RowKey& key);
  bool has_ghost(const RowKey& key) const;

  size_t capacity_bytes_;
  absl::flat_hash_map<RowKey, IndexValue> index_;
  Queue small_queue_;
  Queue main_queue_;
  // Fingerprints of the rows last evicted from the small queue, direct-mapped.
  std::vector<uint16_t> ghosts_;
};

}  // namespace batchstore::client
