#include "storage/slot_format.h"

#include "common/bytes.h"

namespace batchstore::storage {
namespace {

FileLocation locate_in_bucket(const CreateTableEntry& table, StripeId stripe, uint64_t offset_in_bucket) {
  const uint64_t bucket_bytes = get_bucket_bytes(table.shape);
  const uint64_t segment_buckets = kMaxSegmentBytes / bucket_bytes;
  const uint64_t bucket = stripe / table.shape.bucket_stripes;
  return {{table.instance, bucket / segment_buckets},
          bucket % segment_buckets * bucket_bytes + offset_in_bucket};
}

uint64_t compute_slot_checksum(uint64_t instance, StripeId stripe, uint64_t tag, Bytes symbol) {
  return hash_bytes(symbol) ^ mix_bits(tag + mix_bits(stripe + mix_bits(instance)));
}

}  // namespace

FileLocation locate_tag(const CreateTableEntry& table, StripeId stripe) {
  return locate_in_bucket(table, stripe, stripe % table.shape.bucket_stripes * sizeof(uint64_t));
}

FileLocation locate_slot(const CreateTableEntry& table, StripeId stripe) {
  const uint64_t bucket_stripes = table.shape.bucket_stripes;
  return locate_in_bucket(
      table, stripe,
      bucket_stripes * sizeof(uint64_t) + stripe % bucket_stripes * get_slot_bytes(table.shape));
}

std::optional<uint64_t> verify_slot(uint64_t instance, StripeId stripe, Bytes slot) {
  SlotHeader header;
  if (!wire::consume_value(slot, header)) return std::nullopt;
  if (header.checksum != compute_slot_checksum(instance, stripe, header.tag, slot)) return std::nullopt;
  return header.tag;
}

void SlotRun::append_symbols(std::span<const uint64_t> new_tags, Bytes symbols) {
  if (tags.empty()) slots.reserve(new_tags.size() * get_slot_bytes(table.shape));
  for (const uint64_t tag : new_tags) {
    const Bytes symbol = symbols.first(table.shape.symbol_bytes);
    symbols = symbols.subspan(symbol.size());
    const SlotHeader header{compute_slot_checksum(table.instance, get_end_stripe(), tag, symbol), tag};
    const Bytes header_bytes = std::as_bytes(std::span(&header, 1));
    slots.insert(slots.end(), header_bytes.begin(), header_bytes.end());
    slots.insert(slots.end(), symbol.begin(), symbol.end());
    tags.push_back(tag);
  }
}

Bytes SlotRun::get_slot(StripeId stripe) const {
  const size_t slot_bytes = get_slot_bytes(table.shape);
  return Bytes(slots).subspan((stripe - first_stripe) * slot_bytes, slot_bytes);
}

std::shared_ptr<SlotRun> make_slot_run(const CreateTableEntry& table, StripeId stripe, uint64_t tag,
                                       Bytes symbol) {
  auto run = std::make_shared<SlotRun>(SlotRun{table, stripe});
  run->append_symbols({&tag, 1}, symbol);
  return run;
}

}  // namespace batchstore::storage
