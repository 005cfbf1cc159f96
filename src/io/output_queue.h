// The bytes waiting to be sent on one connection. An empty queue holds no memory.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include "io/chunk_pool.h"

namespace batchstore {

class OutputQueue {
 public:
  OutputQueue() = default;
  OutputQueue(const OutputQueue&) = delete;
  OutputQueue& operator=(const OutputQueue&) = delete;
  ~OutputQueue() { discard_bytes(size_); }

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // Appends `size` contiguous, uninitialized bytes and returns them.
  std::byte* append_bytes(ChunkPool& pool, size_t size);
  // Starts to load the memory of the next `size` appended bytes into the CPU's caches, if it is allocated.
  void prefetch_free_space(size_t size) const;
  // Offers the start of the queue to `socket` in one system call, and returns its result. The queue must
  // not be empty, and is left unchanged.
  ssize_t send_bytes(int socket) const;
  // Passes the `size` bytes at `offset` to `visit`, piece by piece.
  void visit_range(size_t offset, size_t size, absl::FunctionRef<void(Bytes)> visit) const;
  // Removes the first `size` bytes.
  void discard_bytes(size_t size);

 private:
  Chunk* head_ = nullptr;
  Chunk* tail_ = nullptr;
  size_t size_ = 0;
};

}  // namespace batchstore
