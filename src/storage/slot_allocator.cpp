#include "storage/slot_allocator.h"

#include <algorithm>

namespace batchstore::storage {
namespace {

// Filling a chunk with fewer free slots would write more than 4/3 of the symbols' bytes.
constexpr size_t kMinUnfragmentedFreeCount = kMaxBucketSymbols * 3 / 4;

}  // namespace

SlotAllocator::SlotAllocator(const TableIndex& table) {
  table.visit_mapped_symbols([&](StripeId stripe, const MappedSlot& mapped, bool is_packed) {
    if (!is_packed) release_slot(stripe);
    end_slot_ = std::max(end_slot_, mapped.slot + 1);
  });
  for (SlotNumber slot = kFirstExtraSlot; slot < end_slot_; ++slot) release_slot(slot);
  table.visit_mapped_symbols([&](StripeId, const MappedSlot& mapped, bool) {
    chunks_[mapped.slot / kMaxBucketSymbols].released_slots.erase(mapped.slot % kMaxBucketSymbols);
    --unused_count_;
  });
  finish_checkpoint();
}

std::optional<SlotNumber> SlotAllocator::allocate_free_slot(bool prefers_growth) {
  if (open_slots_.empty()) {
    if (candidates_.empty() || (prefers_growth && candidates_.back().first < kMinUnfragmentedFreeCount))
      return std::nullopt;
    open_chunk_ = candidates_.back().second;
    candidates_.pop_back();
    open_slots_ = std::exchange(chunks_[open_chunk_].free_slots, {});
  }
  const size_t index = open_slots_.find_next(0);
  open_slots_.erase(index);
  --unused_count_;
  return open_chunk_ * kMaxBucketSymbols + index;
}

void SlotAllocator::release_slot(SlotNumber slot) {
  ++unused_count_;
  is_checkpoint_running_ ? late_releases_.push_back(slot) : mark_released(slot);
}

void SlotAllocator::mark_released(SlotNumber slot) {
  chunks_[slot / kMaxBucketSymbols].released_slots.insert(slot % kMaxBucketSymbols);
}

void SlotAllocator::finish_checkpoint() {
  if (!open_slots_.empty()) chunks_[open_chunk_].free_slots = std::exchange(open_slots_, {});
  absl::erase_if(chunks_, [](const auto& entry) {
    return entry.second.free_slots.empty() && entry.second.released_slots.empty();
  });
  candidates_.clear();
  for (auto& [number, chunk] : chunks_) {
    chunk.free_slots |= std::exchange(chunk.released_slots, {});
    candidates_.emplace_back(chunk.free_slots.size(), number);
  }
  std::ranges::sort(candidates_);
  is_checkpoint_running_ = false;
  for (const SlotNumber slot : std::exchange(late_releases_, {})) mark_released(slot);
}

}  // namespace batchstore::storage
