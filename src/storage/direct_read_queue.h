// Reads files without the page cache and without threads.
#pragma once

#include <deque>

#include "storage/aio_context.h"
#include "storage/aligned_buffer.h"

namespace batchstore::storage {

struct DirectRead {
  std::shared_ptr<File> file;  // Keeps `descriptor` open.
  int descriptor = -1;         // Opened with O_DIRECT.
  uint64_t offset = 0;
  size_t size = 0;
  DirectReadCallback on_read;
};

// All methods belong to the loop's thread. The destructor waits for the active reads, and discards all
// outstanding callbacks.
class DirectReadQueue {
 public:
  static constexpr size_t kMaxActiveReads = AioContext::kMaxRequests;

  // Fails if the kernel refuses an AIO context, for example beyond fs.aio-max-nr.
  static absl::StatusOr<std::unique_ptr<DirectReadQueue>> create(EventLoop& loop);

  // The caller bounds the number of reads.
  void submit_read(DirectRead read);

 private:
  struct ActiveRead {
    DirectRead read;
    AlignedBuffer buffer;
  };

  DirectReadQueue() = default;
  void start_queued_reads();
  void start_read(size_t index);
  // `result` is a byte count or a negative error number.
  void finish_read(size_t index, int64_t result);

  std::deque<DirectRead> queued_reads_;
  std::array<ActiveRead, kMaxActiveReads> active_reads_;
  std::vector<size_t> free_indices_;  // A stack, so that few buffers are in use.
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::unique_ptr<AioContext> aio_;  // Destroyed before the buffers.
};

}  // namespace batchstore::storage
