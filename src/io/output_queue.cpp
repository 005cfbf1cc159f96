#include "io/output_queue.h"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "common/bytes.h"

namespace batchstore {
namespace {

constexpr size_t kMaxChunksPerSend = 32;

}  // namespace

std::byte* OutputQueue::append_bytes(ChunkPool& pool, size_t size) {
  if (tail_ == nullptr || tail_->capacity - tail_->end < size) {
    // Capacities grow geometrically, so that a long queue is few chunks and is never copied.
    const size_t grown_capacity = std::min(2 * size_, ChunkPool::kMaxPooledChunkBytes);
    Chunk* chunk = pool.allocate_chunk(std::max(size, grown_capacity)).release();
    (tail_ == nullptr ? head_ : tail_->next) = chunk;
    tail_ = chunk;
  }
  std::byte* data = tail_->get_data() + tail_->end;
  tail_->end += static_cast<uint32_t>(size);
  size_ += size;
  return data;
}

void OutputQueue::prefetch_free_space(size_t size) const {
  if (tail_ == nullptr) return;
  const size_t end = std::min<size_t>(tail_->end + size, tail_->capacity);
  // Into the second level, which has room for more outstanding loads.
  for (size_t offset = tail_->end; offset < end; offset += kCacheLineBytes)
    __builtin_prefetch(tail_->get_data() + offset, 0, 2);
}

ssize_t OutputQueue::send_bytes(int socket) const {
  if (head_ == tail_) return send(socket, head_->get_data() + head_->begin, size_, MSG_NOSIGNAL);
  std::array<iovec, kMaxChunksPerSend> pieces{};
  msghdr message{.msg_iov = pieces.data()};
  for (Chunk* chunk = head_; chunk != nullptr && message.msg_iovlen < pieces.size(); chunk = chunk->next) {
    pieces[message.msg_iovlen++] = {chunk->get_data() + chunk->begin, chunk->end - chunk->begin};
  }
  return sendmsg(socket, &message, MSG_NOSIGNAL);
}

void OutputQueue::visit_range(size_t offset, size_t size, absl::FunctionRef<void(Bytes)> visit) const {
  for (Chunk* chunk = head_; size > 0; chunk = chunk->next) {
    const Bytes content(chunk->get_data() + chunk->begin, chunk->end - chunk->begin);
    const Bytes rest = content.subspan(std::min(offset, content.size()));
    offset -= content.size() - rest.size();
    if (rest.empty()) continue;
    visit(rest.first(std::min(size, rest.size())));
    size -= std::min(size, rest.size());
  }
}

void OutputQueue::discard_bytes(size_t size) {
  size_ -= size;
  while (head_ != nullptr && size >= head_->end - head_->begin) {
    size -= head_->end - head_->begin;
    ChunkDeleter()(std::exchange(head_, head_->next));
  }
  if (head_ == nullptr) {
    tail_ = nullptr;
  } else {
    head_->begin += static_cast<uint32_t>(size);
  }
}

}  // namespace batchstore
