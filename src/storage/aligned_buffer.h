// Memory and file ranges that meet the alignment requirements of direct I/O.
#pragma once

#include <array>

#include "storage/file_system.h"

namespace batchstore::storage {

// The smallest range of whole blocks that contains a byte range. Sector alignment would transfer less, but
// measured slower; see journal/symbol-store.md.
struct BlockRange {
  BlockRange(uint64_t byte_offset, size_t byte_count)
      : offset(byte_offset / kBlockBytes * kBlockBytes),
        size((byte_offset + byte_count - offset + kBlockBytes - 1) / kBlockBytes * kBlockBytes) {}

  uint64_t offset;
  size_t size;
};

// Uninitialized memory, whose address and size are multiples of kBlockBytes.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t min_size)
      : block_count_((min_size + kBlockBytes - 1) / kBlockBytes),
        blocks_(std::make_unique_for_overwrite<Block[]>(block_count_)) {}

  MutableBytes get_bytes() const {
    return std::as_writable_bytes(std::span(blocks_.get(), blocks_ ? block_count_ : 0));
  }

 private:
  struct alignas(kBlockBytes) Block {
    std::array<std::byte, kBlockBytes> bytes;
  };

  size_t block_count_ = 0;
  std::unique_ptr<Block[]> blocks_;
};

}  // namespace batchstore::storage
