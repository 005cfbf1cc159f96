#include "storage/logged_batch.h"

namespace batchstore::storage {
namespace {

constexpr size_t kSlotChunkBytes = size_t{32} << 10U;

}  // namespace

std::optional<uint32_t> LoggedBatch::BucketWrites::find_slot_index(StripeId stripe) const {
  const auto* slot = std::ranges::find(slots, static_cast<uint32_t>(stripe), &SlotReference::stripe_low_bits);
  return slot == slots.end() ? std::nullopt : std::optional(slot->index);
}

MutableBytes LoggedBatch::allocate_slot(size_t size) {
  if (unused_memory_.size() < size) {
    const size_t chunk_bytes = std::max(size, kSlotChunkBytes / size * size);
    unused_memory_ = {chunks_.emplace_back(std::make_unique_for_overwrite<Chunk>(chunk_bytes)).get(),
                      chunk_bytes};
  }
  memory_bytes_ += kBufferedWriteOverheadBytes + size;
  return std::exchange(unused_memory_, unused_memory_.subspan(size)).first(size);
}

void LoggedBatch::add_slot(const SlotAddress& address, const WriteSymbolEntry& write) {
  BucketWrites& bucket = buckets_[address.get_bucket_key()];
  const uint32_t index = bucket.find_slot_index(write.stripe).value_or(slots_.size());
  if (index == slots_.size()) {
    bucket.slots.push_back({static_cast<uint32_t>(write.stripe), index});
    slots_.push_back({.content = allocate_slot(get_slot_bytes(address.table.shape))});
  }
  Slot& slot = slots_[index];
  slot = {address.page_location, address.offset_in_page, address.entries, address.slot_location,
          slot.content};
  encode_slot({address.table.instance, write.stripe, write.is_original}, write.index_entry.tag, write.symbol,
              slot.content);
}

void LoggedBatch::add_page(MovedPage moved) {
  memory_bytes_ += kBufferedWriteOverheadBytes + moved.page.size();
  buckets_[moved.bucket_key].newest_page_index = pages_.size();
  pages_.push_back(std::move(moved));
}

Bytes LoggedBatch::find_slot(const InstanceKey& bucket, StripeId stripe) const {
  const auto writes = buckets_.find(bucket);
  if (writes == buckets_.end()) return {};
  const std::optional<uint32_t> index = writes->second.find_slot_index(stripe);
  return index ? slots_[*index].content : Bytes();
}

bool LoggedBatch::has_page(const InstanceKey& bucket) const {
  const auto writes = buckets_.find(bucket);
  return writes != buckets_.end() && writes->second.newest_page_index;
}

void LoggedBatch::overlay_page(const InstanceKey& bucket, const FileLocation& location,
                               MutableBytes page) const {
  const auto writes = buckets_.find(bucket);
  if (writes == buckets_.end()) return;
  if (const std::optional<uint32_t> index = writes->second.newest_page_index;
      index && pages_[*index].location == location) {
    std::ranges::copy(pages_[*index].page, page.begin());
  }
  for (const SlotReference& reference : writes->second.slots) {
    const Slot& slot = slots_[reference.index];
    if (slot.page_location == location)
      std::ranges::copy(slot.entry, page.subspan(slot.offset_in_page).begin());
  }
}

}  // namespace batchstore::storage
