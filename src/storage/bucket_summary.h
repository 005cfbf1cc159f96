// What a store keeps in memory about a bucket, and the format of the bucket's index page. Does no I/O.
//
// The summary verifies the index page, and the page or the slot map verifies each slot. So an older or newer
// image of either is detected like any other damage.
#pragma once

#include "storage/compact_stripe_set.h"
#include "storage/slot_format.h"
#include "storage/slot_map.h"

namespace batchstore::storage {

// BucketSummary::page_offset of a dense bucket.
inline constexpr uint64_t kDensePageOffset = UINT64_MAX;
inline constexpr size_t kPackedEntryBytes = 16;

// A dense bucket has one slot and one page entry for each stripe, at computed offsets. A packed bucket has
// them only for the stripes that were written, in the order of their first writes.
struct BucketSummary {
  bool is_packed() const { return page_offset != kDensePageOffset; }
  size_t get_entry_bytes() const { return is_packed() ? kPackedEntryBytes : sizeof(uint64_t); }
  // Adds `entry` to the digest and the page checksum, or removes an entry that they contain.
  void toggle_entry(StripeId stripe, const IndexEntry& entry);

  CompactStripeSet present;
  // The stripes of a dense bucket that were written only once, by the process that created the table. No
  // other image of them has ever existed, so reading them needs no index page.
  CompactStripeSet originals;
  uint64_t digest = 0;         // The XOR of the tags that are not lost.
  uint64_t page_checksum = 0;  // Covers the page's entries. It is non-linear and depends on their stripes.
  uint64_t page_offset = kDensePageOffset;
  uint16_t page_capacity = 0;  // The number of entries that a packed page has space for.
  SlotMap slot_map;
};

// Returns the entry at `page_index` of a packed page, and the index of its stripe in the bucket.
std::pair<IndexEntry, size_t> decode_packed_entry(Bytes page, size_t page_index);
// Returns the first entry of the stripe `index_in_bucket`, which `page` must have.
IndexEntry find_packed_entry(Bytes page, size_t index_in_bucket);
IndexEntry decode_dense_entry(Bytes page, size_t page_index);
void append_packed_entry(const IndexEntry& entry, size_t index_in_bucket, EntryBuffer& entries);
void append_dense_entry(uint64_t tag, EntryBuffer& entries);

// Takes one byte for an empty set, one more for each member of a small set, and at most 33.
void encode_stripe_set(const StripeSet& stripes, std::vector<uint8_t>& output);
// Decodes a set from the start of `input` and advances `input`. Returns false if `input` is too short.
[[nodiscard]] bool consume_stripe_set(Bytes& input, StripeSet& stripes);

}  // namespace batchstore::storage
