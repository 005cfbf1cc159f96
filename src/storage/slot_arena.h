// The memory of a batch's slots.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "common/types.h"

namespace batchstore::storage {

// The slots share a few allocations, because freeing one per slot took a cache miss or more each.
class SlotArena {
 public:
  // The result is uninitialized, and valid until the arena is destroyed.
  MutableBytes allocate_slot(size_t size) {
    if (unused_memory_.size() < size) {
      const size_t chunk_bytes = std::max(size, kChunkBytes / size * size);
      unused_memory_ = {chunks_.emplace_back(std::make_unique_for_overwrite<Chunk>(chunk_bytes)).get(),
                        chunk_bytes};
    }
    return std::exchange(unused_memory_, unused_memory_.subspan(size)).first(size);
  }

 private:
  static constexpr size_t kChunkBytes = size_t{32} << 10U;
  using Chunk = std::byte[];  // NOLINT(*-avoid-c-arrays): its size is chosen at run time.

  std::vector<std::unique_ptr<Chunk>> chunks_;
  MutableBytes unused_memory_;  // In the last chunk.
};

}  // namespace batchstore::storage
