// The layout of the symbol files. Does no I/O. See docs/formats/symbols.md.
#pragma once

#include "storage/log_entry.h"

namespace batchstore::storage {

// Below the file size limit of ext4 with any block size.
inline constexpr uint64_t kMaxSegmentBytes = uint64_t{1} << 40U;

struct SlotHeader {
  uint64_t checksum = 0;  // Of the table instance, the stripe, the tag and the symbol.
  uint64_t tag = 0;
};

// A table instance and a stripe, bucket or segment of it.
using InstanceKey = std::pair<uint64_t, uint64_t>;

struct FileLocation {
  InstanceKey segment;
  uint64_t offset = 0;
};

inline size_t get_slot_bytes(const TableShape& shape) { return sizeof(SlotHeader) + shape.symbol_bytes; }
inline uint64_t get_bucket_bytes(const TableShape& shape) {
  return shape.bucket_stripes * (sizeof(uint64_t) + get_slot_bytes(shape));
}

// The tags of one bucket are contiguous, and so are its slots.
FileLocation locate_tag(const CreateTableEntry& table, StripeId stripe);
FileLocation locate_slot(const CreateTableEntry& table, StripeId stripe);

// Returns the slot's tag, or nullopt if `slot` is not an intact image of that stripe.
std::optional<uint64_t> verify_slot(uint64_t instance, StripeId stripe, Bytes slot);

// The tags and slots of consecutive stripes of one bucket, as they are written to the file.
struct SlotRun {
  // Appends one slot for each of `new_tags`.
  void append_symbols(std::span<const uint64_t> new_tags, Bytes symbols);
  InstanceKey get_key() const { return {table.instance, first_stripe}; }
  StripeId get_end_stripe() const { return first_stripe + tags.size(); }
  Bytes get_slot(StripeId stripe) const;

  CreateTableEntry table;
  StripeId first_stripe = 0;
  bool is_imported = false;
  std::vector<uint64_t> tags;
  Buffer slots;
};

using SlotRuns = std::vector<std::shared_ptr<const SlotRun>>;

std::shared_ptr<SlotRun> make_slot_run(const CreateTableEntry& table, StripeId stripe, uint64_t tag,
                                       Bytes symbol);

}  // namespace batchstore::storage
