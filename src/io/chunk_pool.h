// Recycled, uninitialized memory for output queues and incomplete frames. Single-threaded.
#pragma once

#include <array>
#include <memory>

#include "common/types.h"

namespace batchstore {

class ChunkPool;
struct Chunk;

struct ChunkDeleter {
  void operator()(Chunk* chunk) const;
};
using ChunkPointer = std::unique_ptr<Chunk, ChunkDeleter>;

// The header of an allocation whose next `capacity` bytes are data. Bytes [begin, end) are in use.
struct Chunk {
  std::byte* get_data() { return reinterpret_cast<std::byte*>(this + 1); }

  ChunkPool* pool = nullptr;
  Chunk* next = nullptr;  // Link of the free list or output queue that owns the chunk.
  uint32_t capacity = 0;
  uint32_t begin = 0;
  uint32_t end = 0;
};

class ChunkPool {
 public:
  static constexpr size_t kMinChunkBytes = 128;
  static constexpr size_t kMaxPooledChunkBytes = size_t{256} << 10U;
  static constexpr size_t kMaxFreeBytes = size_t{2} << 20U;

  ChunkPool() = default;
  ChunkPool(const ChunkPool&) = delete;
  ChunkPool& operator=(const ChunkPool&) = delete;
  ~ChunkPool();

  // Returns an empty chunk of at least `capacity` bytes, which must be destroyed before the pool.
  ChunkPointer allocate_chunk(size_t capacity);

 private:
  friend ChunkDeleter;

  Chunk*& get_free_list(size_t capacity);

  std::array<Chunk*, 19> free_lists_{};  // Indexed by log2(capacity).
  size_t free_bytes_ = 0;
};

}  // namespace batchstore
