#include "storage/direct_read_queue.h"

#include "common/errors.h"

namespace batchstore::storage {

absl::StatusOr<std::unique_ptr<DirectReadQueue>> DirectReadQueue::create(EventLoop& loop) {
  std::unique_ptr<DirectReadQueue> queue(new DirectReadQueue);
  for (size_t index = 0; index < kMaxActiveReads; ++index) queue->free_indices_.push_back(index);
  const auto on_completion = [self = queue.get()](uint64_t index, int64_t result) {
    self->finish_read(index, result);
  };
  BATCHSTORE_ASSIGN_OR_RETURN(queue->aio_, AioContext::create(loop, kMaxActiveReads, on_completion));
  return queue;
}

void DirectReadQueue::submit_read(DirectRead read) {
  queued_reads_.push_back(std::move(read));
  start_queued_reads();
}

void DirectReadQueue::start_queued_reads() {
  for (; !queued_reads_.empty() && !free_indices_.empty(); queued_reads_.pop_front()) {
    const size_t index = free_indices_.back();
    free_indices_.pop_back();
    active_reads_[index].read = std::move(queued_reads_.front());
    start_read(index);
  }
}

// One system call per read: batching a turn's reads leaves the device idle (journal/symbol-store.md).
void DirectReadQueue::start_read(size_t index) {
  auto& [read, buffer] = active_reads_[index];
  const BlockRange range(read.offset, read.size);
  if (buffer.get_bytes().size() < range.size) buffer = AlignedBuffer(range.size);
  aio_->submit_request({.id = index,
                        .descriptor = read.descriptor,
                        .offset = range.offset,
                        .memory = buffer.get_bytes().first(range.size)});
}

void DirectReadQueue::finish_read(size_t index, int64_t result) {
  DirectRead read = std::move(active_reads_[index].read);
  const size_t start = read.offset % kBlockBytes;
  const bool is_complete = std::cmp_greater_equal(result, start + read.size);
  const std::weak_ptr<bool> lifetime = lifetime_;
  read.on_read(is_complete ? active_reads_[index].buffer.get_bytes().subspan(start, read.size) : Bytes());
  if (lifetime.expired()) return;
  free_indices_.push_back(index);
  start_queued_reads();
}

}  // namespace batchstore::storage
