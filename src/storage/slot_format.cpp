#include "storage/slot_format.h"

#include <cstring>

#include "common/bytes.h"
#include "common/check.h"
#include "storage/file_names.h"

namespace batchstore::storage {
namespace {

uint64_t compute_slot_checksum(const SlotIdentity& identity, uint64_t tag, Bytes symbol) {
  const uint64_t salt = identity.is_original ? ~identity.instance : identity.instance;
  return hash_bytes(symbol) ^ mix_bits(tag + mix_bits(identity.stripe + mix_bits(salt)));
}

}  // namespace

FileLocation locate_dense_page(const CreateTableEntry& table, uint64_t bucket) {
  const uint64_t bucket_bytes = get_dense_bucket_bytes(table.shape);
  const uint64_t segment_buckets = kMaxSegmentBytes / bucket_bytes;
  return {{table.instance, bucket / segment_buckets}, bucket % segment_buckets * bucket_bytes};
}

FileLocation locate_dense_slot(const CreateTableEntry& table, StripeId stripe) {
  const uint64_t bucket_stripes = table.shape.bucket_stripes;
  return locate_dense_page(table, stripe / bucket_stripes) +
         (bucket_stripes * sizeof(uint64_t) + stripe % bucket_stripes * get_slot_bytes(table.shape));
}

FileLocation locate_packed_offset(uint64_t instance, uint64_t offset) {
  return {{instance, kPackedSegmentFlag | offset / kMaxSegmentBytes}, offset % kMaxSegmentBytes};
}

FileLocation locate_mapped_slot(const CreateTableEntry& table, SlotNumber slot) {
  if (slot < kFirstExtraSlot) return locate_dense_slot(table, slot);
  const uint64_t slot_bytes = get_slot_bytes(table.shape);
  const uint64_t segment_slots = kMaxSegmentBytes / slot_bytes;
  const uint64_t index = slot - kFirstExtraSlot;
  return {{table.instance, kExtraSegmentFlag | index / segment_slots}, index % segment_slots * slot_bytes};
}

void encode_slot(const SlotIdentity& identity, uint64_t tag, Bytes symbol, MutableBytes slot) {
  const SlotHeader header{compute_slot_checksum(identity, tag, symbol), tag};
  BATCHSTORE_CHECK(slot.size() == sizeof header + symbol.size());
  std::memcpy(slot.data(), &header, sizeof header);
  std::memmove(&slot[sizeof header], symbol.data(), symbol.size());
}

std::optional<uint64_t> verify_slot(const SlotIdentity& identity, Bytes slot) {
  SlotHeader header;
  if (!wire::consume_value(slot, header)) return std::nullopt;
  if (header.checksum != compute_slot_checksum(identity, header.tag, slot)) return std::nullopt;
  return header.tag;
}

Bytes SlotRun::get_slot(StripeId stripe) const {
  const size_t slot_bytes = get_slot_bytes(table.shape);
  return Bytes(slots).subspan((stripe - first_stripe) * slot_bytes, slot_bytes);
}

}  // namespace batchstore::storage
