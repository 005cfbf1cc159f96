// The entries of the log and of checkpoints. See docs/formats/log.md.
#pragma once

#include <variant>

#include "common/bit_set.h"
#include "common/wire.h"
#include "storage/symbol_store.h"

namespace batchstore::storage {

inline constexpr uint32_t kMaxBucketSymbols = 256;
static_assert(std::is_same_v<StripeSet, BitSet<kMaxBucketSymbols>>);

// What a bucket's index page says about one symbol.
struct IndexEntry {
  uint64_t tag = 0;
  uint64_t slot_offset = 0;  // In the table's packed space, or 0 in a dense bucket.
  uint8_t page_index = 0;    // Of this entry in the page.
  BATCHSTORE_FIELDS(tag, slot_offset, page_index)
};

// The dense slot of the stripe with that id, or from kFirstExtraSlot on a slot in the table's extra space.
using SlotNumber = uint64_t;
inline constexpr SlotNumber kFirstExtraSlot = kMaxStripeCount;

// What the slot map says about one symbol.
struct MappedSlot {
  bool operator==(const MappedSlot&) const = default;

  uint64_t tag = 0;
  SlotNumber slot = 0;
};

struct RecordEntry {
  Bytes record;
  BATCHSTORE_FIELDS(record)
};

struct CreateTableEntry {
  TableShape shape;
  uint64_t instance = 0;  // Random. Separates the files of a table from those of a dropped one with its id.
  BATCHSTORE_FIELDS(shape.id, shape.symbol_bytes, shape.bucket_stripes, shape.stripe_count, instance)
};

// In the id of a table's extension, which stores the table's stripes from its own stripe_count on, in larger
// buckets.
inline constexpr TableId kExtensionFlag = TableId{1} << 31U;

// Has its own type, so that a build that would take the extension's symbols for absent cannot use the store.
struct CreateExtensionEntry {
  CreateTableEntry definition;
  BATCHSTORE_FIELDS(definition)
};

// Also drops the table's extension.
struct DropTableEntry {
  TableId table = 0;
};

struct WriteSymbolEntry {
  TableId table = 0;
  StripeId stripe = 0;
  uint64_t old_tag = 0;  // Ignored if the symbol was absent or its tag was lost.
  IndexEntry index_entry;
  bool is_original = false;  // See BucketSummary::originals.
  Bytes symbol;
  Bytes record;
  BATCHSTORE_FIELDS(table, stripe, old_tag, index_entry, is_original, symbol, record)
};

// Writes a symbol that is mapped from now on. It must not have an entry in a packed index page.
struct MapSymbolEntry {
  TableId table = 0;
  StripeId stripe = 0;
  uint64_t old_tag = 0;  // Ignored unless the symbol had an entry in its index page.
  MappedSlot mapped;
  bool is_packed = false;  // The bucket's kind, which matters if this is its first symbol.
  Bytes symbol;            // Empty if the slot is durable already.
  Bytes record;
  BATCHSTORE_FIELDS(table, stripe, old_tag, mapped, is_packed, symbol, record)
};

// Declares the index entries of all symbols that are now in the bucket lost.
struct LoseTagsEntry {
  TableId table = 0;
  uint64_t bucket = 0;
  BATCHSTORE_FIELDS(table, bucket)
};

// Declares an absent symbol present, with its tag lost.
struct LoseSymbolEntry {
  TableId table = 0;
  StripeId stripe = 0;
  BATCHSTORE_FIELDS(table, stripe)
};

// Gives a packed bucket its first or a larger index page.
struct MovePageEntry {
  TableId table = 0;
  uint64_t bucket = 0;
  uint64_t page_offset = 0;
  Bytes page;
  BATCHSTORE_FIELDS(table, bucket, page_offset, page)
};

// Follows a checkpoint with imported symbols, which no log contains.
struct RequireCheckpointEntry {
  // Requires nothing. Older stores have it before each CreateExtensionEntry and the DeferredWriteEntry list.
  static constexpr uint64_t kIgnoredGeneration = UINT64_MAX;
  uint64_t generation = 0;
};

// Only in checkpoints: a BucketSummary. The sets are from encode_stripe_set.
struct BucketEntry {
  TableId table = 0;
  uint64_t bucket = 0;
  uint64_t digest = 0;
  uint64_t page_checksum = 0;
  uint64_t page_offset = 0;
  uint16_t page_capacity = 0;
  std::vector<uint8_t> stripe_sets;  // The present stripes, the originals, and those whose tag is lost.
  BATCHSTORE_FIELDS(table, bucket, digest, page_checksum, page_offset, page_capacity, stripe_sets)
};

// Only in checkpoints, after the bucket's BucketEntry: a SlotMap.
struct SlotMapEntry {
  TableId table = 0;
  uint64_t bucket = 0;
  std::vector<uint8_t> stripe_set;  // From encode_stripe_set.
  std::vector<MappedSlot> slots;
  BATCHSTORE_FIELDS(table, bucket, stripe_set, slots)
};

// Only in checkpoints.
struct PackedSizeEntry {
  TableId table = 0;
  uint64_t packed_bytes = 0;
  BATCHSTORE_FIELDS(table, packed_bytes)
};

// Only in checkpoints: bytes that are missing from a symbol file; see storage/deferred_writes.h.
struct DeferredWriteEntry {
  uint64_t instance = 0;
  uint64_t segment = 0;
  uint64_t offset = 0;
  Bytes content;
  BATCHSTORE_FIELDS(instance, segment, offset, content)
};

// A WriteSymbolEntry of format version 1.
struct WriteSymbolEntryV1 {
  TableId table = 0;
  StripeId stripe = 0;
  uint64_t old_tag = 0;
  uint64_t tag = 0;
  Bytes symbol;
  Bytes record;
  BATCHSTORE_FIELDS(table, stripe, old_tag, tag, symbol, record)
};

// A BucketEntry of format version 1.
struct BucketEntryV1 {
  TableId table = 0;
  uint64_t bucket = 0;
  StripeSet present;
  uint64_t digest = 0;
  uint64_t page_checksum = 0;
  std::vector<uint8_t> lost_tags;  // Indices in the bucket.
  BATCHSTORE_FIELDS(table, bucket, present, digest, page_checksum, lost_tags)
};

// The index of an alternative is its type byte on disk.
using LogEntry = std::variant<RecordEntry, CreateTableEntry, DropTableEntry, WriteSymbolEntryV1,
                              LoseTagsEntry, BucketEntryV1, WriteSymbolEntry, MovePageEntry, BucketEntry,
                              PackedSizeEntry, LoseSymbolEntry, RequireCheckpointEntry, CreateExtensionEntry,
                              DeferredWriteEntry, MapSymbolEntry, SlotMapEntry>;

}  // namespace batchstore::storage
