#pragma once

#include "common/bit_set.h"

namespace batchstore {

// Returns the positions from `first` up to but not including `end`.
inline PositionSet make_range(size_t first, size_t end) {
  PositionSet positions;
  for (; first < end; ++first) positions.insert(first);
  return positions;
}

}  // namespace batchstore
