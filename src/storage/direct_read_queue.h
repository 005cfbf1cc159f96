// Reads files without the page cache and without threads, through Linux AIO. Docker's default seccomp
// profile allows that, but not io_uring.
#pragma once

#include <linux/aio_abi.h>

#include <deque>

#include "io/event_loop.h"
#include "io/file_descriptor.h"
#include "storage/aligned_buffer.h"

namespace batchstore::storage {

struct DirectRead {
  std::shared_ptr<File> file;  // Keeps `descriptor` open.
  int descriptor = -1;         // Opened with O_DIRECT.
  uint64_t offset = 0;
  size_t size = 0;
  DirectReadCallback on_read;
};

// All methods belong to the loop's thread.
class DirectReadQueue final : private DescriptorHandler {
 public:
  static constexpr size_t kMaxActiveReads = 128;

  // Fails if the kernel refuses an AIO context, for example beyond fs.aio-max-nr.
  static absl::StatusOr<std::unique_ptr<DirectReadQueue>> create(EventLoop& loop);
  // Waits for the active reads, and discards all outstanding callbacks.
  ~DirectReadQueue() override;

  // The caller bounds the number of reads.
  void submit_read(DirectRead read);

 private:
  struct ActiveRead {
    DirectRead read;
    AlignedBuffer buffer;
  };

  explicit DirectReadQueue(EventLoop& loop);
  void start_queued_reads();
  void start_read(size_t index);
  void on_ready(uint32_t events) override;
  // `result` is a byte count or a negative error number. Returns false if the callback destroyed the queue.
  bool finish_read(size_t index, int64_t result);

  EventLoop& loop_;
  aio_context_t context_ = 0;
  FileDescriptor completion_event_;
  bool is_watching_ = false;
  std::deque<DirectRead> queued_reads_;
  std::array<ActiveRead, kMaxActiveReads> active_reads_;
  std::vector<size_t> free_indices_;  // A stack, so that few buffers are in use.
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace batchstore::storage
