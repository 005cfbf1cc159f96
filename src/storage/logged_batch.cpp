#include "storage/logged_batch.h"

namespace batchstore::storage {

std::optional<uint32_t> LoggedBatch::BucketWrites::find_slot_index(StripeId stripe) const {
  const auto* slot = std::ranges::find(slots, static_cast<uint32_t>(stripe), &SlotReference::stripe_low_bits);
  return slot == slots.end() ? std::nullopt : std::optional(slot->index);
}

void LoggedBatch::add_slot(const SlotAddress& address, const SlotImage& image) {
  BucketWrites& bucket = buckets_[address.get_bucket_key()];
  const uint32_t index = bucket.find_slot_index(address.first_stripe).value_or(slots_.size());
  if (index == slots_.size()) {
    bucket.slots.push_back({static_cast<uint32_t>(address.first_stripe), index});
    slots_.push_back({.content = arena_.allocate_slot(get_slot_bytes(address.table.shape))});
    memory_bytes_ += kBufferedWriteOverheadBytes + slots_.back().content.size();
  }
  Slot& slot = slots_[index];
  slot = {address.page_location, address.offset_in_page, address.entries, address.slot_location,
          slot.content};
  encode_slot({address.table.instance, address.first_stripe, image.is_original}, image.tag, image.symbol,
              slot.content);
}

void LoggedBatch::add_page(MovedPage moved) {
  memory_bytes_ += kBufferedWriteOverheadBytes + moved.page.size();
  buckets_[moved.bucket_key].newest_page_index = pages_.size();
  pages_.push_back(std::move(moved));
}

const LoggedBatch::Slot* LoggedBatch::find_slot(const InstanceKey& bucket, StripeId stripe) const {
  const auto writes = buckets_.find(bucket);
  if (writes == buckets_.end()) return nullptr;
  const std::optional<uint32_t> index = writes->second.find_slot_index(stripe);
  return index ? &slots_[*index] : nullptr;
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
