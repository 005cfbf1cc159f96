// Rows in memory that several processes share without locks, evicted by S3-FIFO. See journal/host-cache.md.
#pragma once

#include <array>
#include <optional>

#include "cache/cache_types.h"
#include "common/bytes.h"

namespace batchstore::cache {

// A new row enters a small ring, and moves to the main ring only if it is used again there or soon after its
// eviction, so a scan does not displace the hot rows. A process that resumes after a pause may overwrite any
// entry, so a reader trusts nothing but the checksums of its own copy. Every loop is bounded.
class RowStore {
 public:
  struct Hit {
    Version version{};
    Stamp stamp = 0;
    bool is_new = false;  // It was the first hit in the small ring.
  };

  // A ghost records that a row was evicted from the small ring, or requested and not stored. It is young
  // while the small ring would have kept the row, and counts until the main ring would have evicted it.
  enum class Presence : uint8_t { kAbsent, kOldGhost, kYoungGhost, kIndexed };

  // `memory` is aligned to a cache line, has at least 1 KiB, and was zero before its first use.
  explicit RowStore(MutableBytes memory);

  static size_t get_entry_bytes(size_t content_bytes);
  bool has_unused_memory(size_t content_bytes) const;

  // A `hash` is hash_row_key of the row.
  [[gnu::always_inline]] void prefetch_bucket(uint64_t hash) const { __builtin_prefetch(&get_bucket(hash)); }
  // Reads the bucket, and starts to load the beginning of the row's entry.
  void prefetch_entry(uint64_t hash) const;
  // Reads only the index, so the result is a hint. Leaves a new ghost unless the row is indexed or has a
  // young one. `clock` is a recent result of get_ghost_clock.
  Presence probe_row(uint64_t hash, uint64_t clock);
  // Returns the bytes of all entries that have entered the small ring, or were passed to advance_ghost_clock.
  uint64_t get_ghost_clock() const { return small_ring_.hand->load() + skipped_bytes_->load(); }
  void advance_ghost_clock(size_t skipped_bytes) { *skipped_bytes_ += skipped_bytes; }
  // A value for the admission policy of all users of the cache. It is initially 0.
  int64_t get_credit() const { return static_cast<int64_t>(credit_->load()); }
  void set_credit(int64_t credit) {
    credit_->store(static_cast<uint64_t>(credit), std::memory_order_relaxed);
  }

  // Counts a use of the row. If its stamp is in `stamps`, copies it to `output`. Otherwise `output` is
  // unspecified.
  std::optional<Hit> read_row(const RowKey& key, StampRange stamps, MutableBytes output);
  // `content` is at least as new as the row was at `stamp`. May do nothing.
  void store_row(const RowKey& key, Stamp stamp, Version version, Bytes content);

 private:
  // The content follows it, padded to a cache line.
  struct Header {
    uint64_t compute_checksum() const;
    size_t get_entry_bytes() const { return RowStore::get_entry_bytes(content_bytes); }

    RowKey key;
    Stamp stamp = 0;
    Version version{};
    uint64_t content_bytes = 0;
    uint64_t content_hash = 0;
    uint64_t offset = 0;  // Into entries_.
    uint64_t checksum = 0;
  };
  using Bucket = std::array<SharedWord, kCacheLineBytes / sizeof(SharedWord)>;
  struct Ring {
    SharedWord* hand = nullptr;  // Bytes that allocations have consumed or skipped.
    size_t offset = 0;           // Into entries_.
    size_t bytes = 0;
  };
  struct IndexedEntry {
    SharedWord* slot = nullptr;
    uint64_t word = 0;
    Header header;
  };

  Bucket& get_bucket(uint64_t hash) const { return buckets_[scale_hash(hash, buckets_.size())]; }
  // Returns the slot with the fingerprint of `hash`, or else the one that is best replaced.
  SharedWord& select_slot(uint64_t hash) const;
  std::optional<Header> load_header(size_t offset) const;
  std::optional<IndexedEntry> find_entry(const RowKey& key) const;
  std::optional<IndexedEntry> find_entry_at(size_t offset) const;
  // Returns an offset into entries_.
  std::optional<size_t> allocate_entry(const Ring& ring, size_t entry_bytes);
  void write_entry(Header header, Bytes content);
  void append_entry(const Ring& ring, Header header, Bytes content);

  std::span<Bucket> buckets_;
  MutableBytes entries_;
  Ring small_ring_;
  Ring main_ring_;
  SharedWord* skipped_bytes_ = nullptr;
  SharedWord* credit_ = nullptr;
};

}  // namespace batchstore::cache
