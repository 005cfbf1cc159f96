#include "storage/slot_map.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace batchstore::storage {

size_t SlotMap::Entries::count_lower_stripes(size_t index) const {
  size_t count = std::popcount(stripes.words[index / 64] & ((uint64_t{1} << (index % 64)) - 1));
  for (size_t word = 0; word < index / 64; ++word) count += std::popcount(stripes.words[word]);
  return count;
}

SlotMap::SlotMap(const StripeSet& stripes, std::span<const MappedSlot> slots) {
  if (slots.size() == 1) {
    entries_ = SingleEntry{stripes.find_next(0), slots.front()};
  } else {
    entries_.emplace<CopyOnWrite<Entries>>().edit_value() = {stripes, {slots.begin(), slots.end()}};
  }
}

StripeSet SlotMap::get_stripes() const {
  if (const auto* entries = std::get_if<CopyOnWrite<Entries>>(&entries_)) return (*entries)->stripes;
  StripeSet stripes;
  if (const auto* single = std::get_if<SingleEntry>(&entries_)) stripes.insert(single->index);
  return stripes;
}

std::span<const MappedSlot> SlotMap::get_slots() const {
  if (const auto* entries = std::get_if<CopyOnWrite<Entries>>(&entries_)) return (*entries)->slots;
  if (const auto* single = std::get_if<SingleEntry>(&entries_)) return {&single->slot, 1};
  return {};
}

const MappedSlot* SlotMap::find_slot(size_t index) const {
  if (const auto* owner = std::get_if<CopyOnWrite<Entries>>(&entries_)) {
    const Entries& entries = **owner;
    return entries.stripes.contains(index) ? &entries.slots[entries.count_lower_stripes(index)] : nullptr;
  }
  const auto* single = std::get_if<SingleEntry>(&entries_);
  return single != nullptr && single->index == index ? &single->slot : nullptr;
}

MappedSlot& SlotMap::edit_slot(size_t index) {
  if (empty()) return entries_.emplace<SingleEntry>(SingleEntry{.index = index}).slot;
  if (auto* single = std::get_if<SingleEntry>(&entries_)) {
    if (single->index == index) return single->slot;
    Entries first{get_stripes(), {single->slot}};
    entries_.emplace<CopyOnWrite<Entries>>().edit_value() = std::move(first);
  }
  Entries& entries = std::get<CopyOnWrite<Entries>>(entries_).edit_value();
  const size_t rank = entries.count_lower_stripes(index);
  std::vector<MappedSlot>& slots = entries.slots;
  if (entries.stripes.contains(index)) return slots[rank];
  entries.stripes.insert(index);
  if (slots.size() == slots.capacity())  // Doubling would leave up to half of the memory unused.
    slots.reserve(std::min<size_t>(slots.size() + slots.size() / 4 + 1, kMaxBucketSymbols));
  return *slots.emplace(slots.begin() + static_cast<ptrdiff_t>(rank));
}

bool SlotMap::is_shared() const {
  const auto* entries = std::get_if<CopyOnWrite<Entries>>(&entries_);
  return entries != nullptr && entries->is_shared();
}

}  // namespace batchstore::storage
