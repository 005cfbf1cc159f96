#include "storage/slot_map.h"

#include <bit>

namespace batchstore::storage {

size_t SlotMap::count_lower_stripes(size_t index) const {
  size_t count = std::popcount(stripes_.words[index / 64] & ((uint64_t{1} << (index % 64)) - 1));
  for (size_t word = 0; word < index / 64; ++word) count += std::popcount(stripes_.words[word]);
  return count;
}

MappedSlot& SlotMap::edit_slot(size_t index) {
  const size_t rank = count_lower_stripes(index);
  if (stripes_.contains(index)) return slots_[rank];
  stripes_.insert(index);
  return *slots_.emplace(slots_.begin() + static_cast<ptrdiff_t>(rank));
}

}  // namespace batchstore::storage
