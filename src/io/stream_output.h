// The unacknowledged bytes of a session stream: copies, and pinned memory of their owners.
#pragma once

#include <vector>

#include "common/memory_pin.h"
#include "io/output_queue.h"

namespace batchstore {

// Offsets count from the start of the stream.
class StreamOutput {
 public:
  uint64_t get_end_offset() const { return end_offset_; }
  size_t size() const { return end_offset_ - first_offset_; }

  // Appends `size` contiguous, uninitialized bytes and returns them.
  std::byte* append_bytes(ChunkPool& pool, size_t size);
  // Keeps `pin`, which protects `bytes`, until they are discarded.
  void append_pinned_bytes(Bytes bytes, MemoryPin pin);
  void copy_bytes(uint64_t offset, MutableBytes output) const;
  void discard_until(uint64_t offset);

 private:
  struct Piece {
    uint64_t end_offset = 0;
    Bytes bytes;
    MemoryPin pin;  // Empty if `bytes` are in copies_.
  };

  OutputQueue copies_;
  std::vector<Piece> pieces_;   // Has no memory while it is empty.
  size_t discarded_count_ = 0;  // Of pieces_.
  uint64_t first_offset_ = 0;
  uint64_t end_offset_ = 0;
};

}  // namespace batchstore
