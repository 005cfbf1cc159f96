#include "storage/bucket_summary.h"

namespace batchstore::storage {
namespace {

// In place of the member count of an encoded set: a bitmap follows.
constexpr uint8_t kBitmapMarker = sizeof(StripeSet);

uint64_t load_word(Bytes page, size_t word_index) {
  uint64_t word = 0;
  BATCHSTORE_CHECK((word_index + 1) * sizeof word <= page.size());
  std::memcpy(&word, &page[word_index * sizeof word], sizeof word);
  return word;
}

void append_word(uint64_t word, EntryBuffer& output) {
  const Bytes bytes = std::as_bytes(std::span(&word, 1));
  output.insert(output.end(), bytes.begin(), bytes.end());
}

}  // namespace

void BucketSummary::toggle_entry(StripeId stripe, const IndexEntry& entry) {
  digest ^= entry.tag;
  page_checksum ^= mix_bits(entry.tag + mix_bits(~stripe + mix_bits(entry.slot_offset)));
}

std::pair<IndexEntry, size_t> decode_packed_entry(Bytes page, size_t page_index) {
  const uint64_t address = load_word(page, 2 * page_index + 1);
  return {{load_word(page, 2 * page_index), address >> 8U, static_cast<uint8_t>(page_index)},
          address & 0xffU};
}

IndexEntry find_packed_entry(Bytes page, size_t index_in_bucket) {
  size_t offset = sizeof(uint64_t);
  while (offset < page.size() && page[offset] != static_cast<std::byte>(index_in_bucket))
    offset += kPackedEntryBytes;
  return decode_packed_entry(page, offset / kPackedEntryBytes).first;
}

IndexEntry decode_dense_entry(Bytes page, size_t page_index) {
  return {.tag = load_word(page, page_index), .page_index = static_cast<uint8_t>(page_index)};
}

void append_packed_entry(const IndexEntry& entry, size_t index_in_bucket, EntryBuffer& entries) {
  append_word(entry.tag, entries);
  append_word(entry.slot_offset << 8U | index_in_bucket, entries);
}

void append_dense_entry(uint64_t tag, EntryBuffer& entries) { append_word(tag, entries); }

void encode_stripe_set(const StripeSet& stripes, std::vector<uint8_t>& output) {
  output.push_back(static_cast<uint8_t>(std::min<size_t>(stripes.size(), kBitmapMarker)));
  if (output.back() == kBitmapMarker) {
    const auto bitmap = std::bit_cast<std::array<uint8_t, sizeof stripes>>(stripes);
    output.insert(output.end(), bitmap.begin(), bitmap.end());
    return;
  }
  for (const size_t index : stripes) output.push_back(static_cast<uint8_t>(index));
}

bool consume_stripe_set(Bytes& input, StripeSet& stripes) {
  uint8_t member_count = 0;
  if (!wire::consume_value(input, member_count)) return false;
  if (member_count == kBitmapMarker) return wire::consume_value(input, stripes);
  for (uint8_t index = 0; member_count > 0; --member_count) {
    if (!wire::consume_value(input, index)) return false;
    stripes.insert(index);
  }
  return true;
}

}  // namespace batchstore::storage
