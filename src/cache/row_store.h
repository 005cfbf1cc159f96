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
  };

  // `memory` is aligned to a cache line, has at least 1 KiB, and was zero before its first use.
  explicit RowStore(MutableBytes memory);

  [[gnu::always_inline]] void prefetch_row(const RowKey& key) const {
    __builtin_prefetch(&get_bucket(hash_row_key(key)));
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
    size_t get_entry_bytes() const;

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
  uint64_t get_ghost_age_bytes(uint64_t word) const;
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
};

}  // namespace batchstore::cache
