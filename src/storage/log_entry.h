// The entries of the log and of checkpoints. See docs/formats/log.md.
#pragma once

#include <variant>

#include "common/bit_set.h"
#include "common/wire.h"
#include "storage/symbol_store.h"

namespace batchstore::storage {

inline constexpr uint32_t kMaxBucketSymbols = 256;
// Stripes of one bucket, by their index in it.
using StripeSet = BitSet<kMaxBucketSymbols>;

struct RecordEntry {
  Bytes record;
  BATCHSTORE_FIELDS(record)
};

struct CreateTableEntry {
  TableShape shape;
  uint64_t instance = 0;  // Random. Separates the files of a table from those of a dropped one with its id.
  BATCHSTORE_FIELDS(shape.id, shape.symbol_bytes, shape.bucket_stripes, shape.stripe_count, instance)
};

struct DropTableEntry {
  TableId table = 0;
};

struct WriteSymbolEntry {
  TableId table = 0;
  StripeId stripe = 0;
  uint64_t old_tag = 0;  // Ignored if the symbol was absent or its tag was lost.
  uint64_t tag = 0;
  Bytes symbol;
  Bytes record;
  BATCHSTORE_FIELDS(table, stripe, old_tag, tag, symbol, record)
};

// Declares the tags of all symbols that are now in the bucket lost.
struct LoseTagsEntry {
  TableId table = 0;
  uint64_t bucket = 0;
  BATCHSTORE_FIELDS(table, bucket)
};

struct BucketSummary {
  StripeSet present;
  uint64_t digest = 0;        // The XOR of the tags that are not lost.
  uint64_t tag_checksum = 0;  // Covers the same tags, but is non-linear and depends on their stripes.
};

// Only in checkpoints.
struct BucketEntry {
  TableId table = 0;
  uint64_t bucket = 0;
  BucketSummary summary;
  std::vector<uint8_t> lost_tags;  // Indices in the bucket.
  BATCHSTORE_FIELDS(table, bucket, summary, lost_tags)
};

// The index of an alternative is its type byte on disk.
using LogEntry =
    std::variant<RecordEntry, CreateTableEntry, DropTableEntry, WriteSymbolEntry, LoseTagsEntry, BucketEntry>;

}  // namespace batchstore::storage
