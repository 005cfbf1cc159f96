// Shows whether rows are from the same side of every restore. See docs/snapshots.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace batchstore {

// Inclusive. Rows have this range if they reflect exactly the restores that each catalog in it has begun.
struct GenerationRange {
  bool is_empty() const { return first > last; }
  void intersect_with(const GenerationRange& other) {
    first = std::max(first, other.first);
    last = std::min(last, other.last);
  }

  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
};

}  // namespace batchstore
