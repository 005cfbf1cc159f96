#include "io/chunk_pool.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace batchstore {

void ChunkDeleter::operator()(Chunk* chunk) const {
  ChunkPool& pool = *chunk->pool;
  if (chunk->capacity > ChunkPool::kMaxPooledChunkBytes ||
      pool.free_bytes_ + chunk->capacity > ChunkPool::kMaxFreeBytes) {
    ::operator delete(chunk);
    return;
  }
  pool.free_bytes_ += chunk->capacity;
  chunk->next = std::exchange(pool.get_free_list(chunk->capacity), chunk);
}

ChunkPool::~ChunkPool() {
  for (Chunk* chunk : free_lists_) {
    while (chunk != nullptr) ::operator delete(std::exchange(chunk, chunk->next));
  }
}

ChunkPointer ChunkPool::allocate_chunk(size_t capacity) {
  void* memory = nullptr;
  if (capacity <= kMaxPooledChunkBytes) {
    capacity = std::bit_ceil(std::max(capacity, kMinChunkBytes));
    if (Chunk*& head = get_free_list(capacity); head != nullptr) {
      memory = std::exchange(head, head->next);
      free_bytes_ -= capacity;
    }
  }
  if (memory == nullptr) memory = ::operator new(sizeof(Chunk) + capacity);
  return ChunkPointer(new (memory) Chunk{.pool = this, .capacity = static_cast<uint32_t>(capacity)});
}

Chunk*& ChunkPool::get_free_list(size_t capacity) {
  return free_lists_[static_cast<size_t>(std::countr_zero(capacity))];
}

}  // namespace batchstore
