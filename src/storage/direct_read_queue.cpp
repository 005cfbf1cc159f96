#include "storage/direct_read_queue.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "common/check.h"
#include "common/errors.h"

namespace batchstore::storage {

absl::StatusOr<std::unique_ptr<DirectReadQueue>> DirectReadQueue::create(EventLoop& loop) {
  std::unique_ptr<DirectReadQueue> queue(new DirectReadQueue(loop));
  if (!queue->completion_event_.is_open() ||
      ::syscall(SYS_io_setup, kMaxActiveReads, &queue->context_) != 0) {
    return absl::ErrnoToStatus(errno, "cannot create a Linux AIO context");
  }
  // Edge-triggered, so that the descriptor never needs a read.
  BATCHSTORE_RETURN_IF_ERROR(
      loop.watch_descriptor(queue->completion_event_.get(), EPOLLIN | EPOLLET, *queue));
  queue->is_watching_ = true;
  return queue;
}

DirectReadQueue::DirectReadQueue(EventLoop& loop)
    : loop_(loop), completion_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  for (size_t index = 0; index < kMaxActiveReads; ++index) free_indices_.push_back(index);
}

DirectReadQueue::~DirectReadQueue() {
  if (is_watching_) loop_.unwatch_descriptor(completion_event_.get(), *this);
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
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
  // With RWF_NOWAIT, a dirty page, a write or a full device queue fails the read instead of blocking the
  // loop.
  iocb request{.aio_data = index,
               .aio_rw_flags = RWF_NOWAIT,
               .aio_lio_opcode = IOCB_CMD_PREAD,
               .aio_fildes = static_cast<uint32_t>(read.descriptor),
               .aio_buf = reinterpret_cast<uintptr_t>(buffer.get_bytes().data()),
               .aio_nbytes = range.size,
               .aio_offset = static_cast<int64_t>(range.offset),
               .aio_flags = IOCB_FLAG_RESFD,
               .aio_resfd = static_cast<uint32_t>(completion_event_.get())};
  iocb* requests = &request;
  if (::syscall(SYS_io_submit, context_, 1L, &requests) == 1) return;
  loop_.post([this, index, result = -errno, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) finish_read(index, result);
  });
}

void DirectReadQueue::on_ready(uint32_t /*events*/) {
  std::array<io_event, kMaxActiveReads> completions{};
  timespec timeout{};
  const int64_t count = TEMP_FAILURE_RETRY(
      ::syscall(SYS_io_getevents, context_, 0L, completions.size(), completions.data(), &timeout));
  BATCHSTORE_CHECK(count >= 0);
  for (const io_event& completion : std::span(completions).first(count)) {
    if (!finish_read(completion.data, completion.res)) return;
  }
}

bool DirectReadQueue::finish_read(size_t index, int64_t result) {
  DirectRead read = std::move(active_reads_[index].read);
  const size_t start = read.offset % kBlockBytes;
  const bool is_complete = std::cmp_greater_equal(result, start + read.size);
  const std::weak_ptr<bool> lifetime = lifetime_;
  read.on_read(is_complete ? active_reads_[index].buffer.get_bytes().subspan(start, read.size) : Bytes());
  if (lifetime.expired()) return false;
  free_indices_.push_back(index);
  start_queued_reads();
  return true;
}

}  // namespace batchstore::storage
