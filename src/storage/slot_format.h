// The layout of the symbol files. Does no I/O. See docs/formats/symbols.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/log_entry.h"

namespace batchstore::storage {

// Below the file size limit of ext4 with any block size.
inline constexpr uint64_t kMaxSegmentBytes = uint64_t{1} << 40U;

struct SlotHeader {
  uint64_t checksum = 0;  // Of the SlotIdentity, the tag and the symbol.
  uint64_t tag = 0;
};

static_assert(kDenseSymbolOverheadBytes == sizeof(SlotHeader) + sizeof(uint64_t));

struct SlotIdentity {
  uint64_t instance = 0;
  StripeId stripe = 0;
  bool is_original = false;  // See BucketSummary::originals.
};

// A table instance and a stripe, bucket or segment of it.
using InstanceKey = std::pair<uint64_t, uint64_t>;

struct FileLocation {
  FileLocation operator+(uint64_t byte_count) const { return {segment, offset + byte_count}; }
  auto operator<=>(const FileLocation&) const = default;

  InstanceKey segment;
  uint64_t offset = 0;
};

inline size_t get_slot_bytes(const TableShape& shape) { return sizeof(SlotHeader) + shape.symbol_bytes; }
inline uint64_t get_dense_bucket_bytes(const TableShape& shape) {
  return shape.bucket_stripes * (kDenseSymbolOverheadBytes + shape.symbol_bytes);
}

// A dense bucket is its index page followed by its slots.
FileLocation locate_dense_page(const CreateTableEntry& table, uint64_t bucket);
FileLocation locate_dense_slot(const CreateTableEntry& table, StripeId stripe);
FileLocation locate_packed_offset(uint64_t instance, uint64_t offset);
FileLocation locate_mapped_slot(const CreateTableEntry& table, SlotNumber slot);

// `symbol` may be the one that `slot` holds.
void encode_slot(const SlotIdentity& identity, uint64_t tag, Bytes symbol, MutableBytes slot);
// Returns the slot's tag, or nullopt unless encode_slot made `slot` with `identity`.
std::optional<uint64_t> verify_slot(const SlotIdentity& identity, Bytes slot);

// Encoded entries of an index page. One of them needs no allocation.
using EntryBuffer = absl::InlinedVector<std::byte, 16>;

// The index entries of consecutive stripes of one bucket, and where they and the slots are written. A mapped
// symbol has no entry.
struct SlotAddress {
  InstanceKey get_key() const { return {table.instance, first_stripe}; }
  InstanceKey get_bucket_key() const { return {table.instance, first_stripe / table.shape.bucket_stripes}; }

  CreateTableEntry table;
  StripeId first_stripe = 0;
  FileLocation page_location;
  size_t offset_in_page = 0;  // Of `entries`.
  EntryBuffer entries;
  FileLocation slot_location;
};

// What a logged write puts into a slot.
struct SlotImage {
  uint64_t tag = 0;
  Bytes symbol;
  bool is_original = false;
};

// Imported slots, as they are written to the file.
struct SlotRun : SlotAddress {
  StripeId get_end_stripe() const { return first_stripe + slots.size() / get_slot_bytes(table.shape); }
  Bytes get_slot(StripeId stripe) const;

  Buffer slots;
};

// The initial content of a packed bucket's index page.
struct MovedPage {
  InstanceKey bucket_key;
  FileLocation location;
  Buffer page;
};

// Approximates the bookkeeping of a buffered slot, run or page, which outweighs a small slot.
inline constexpr uint64_t kBufferedWriteOverheadBytes = 352;

}  // namespace batchstore::storage
