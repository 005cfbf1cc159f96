// Runs direct reads and writes without threads, through Linux AIO. Docker's default seccomp profile allows
// that, but not io_uring.
#pragma once

#include <linux/aio_abi.h>

#include "io/event_loop.h"
#include "io/file_descriptor.h"

namespace batchstore::storage {

// All methods belong to the loop's thread.
class AioContext final : private DescriptorHandler {
 public:
  static constexpr size_t kMaxRequests = 128;

  struct Request {
    uint64_t id = 0;
    bool is_write = false;
    int descriptor = -1;  // Opened with O_DIRECT.
    uint64_t offset = 0;
    Bytes memory;  // Aligned, and valid until the request completes.
  };
  // Receives a request's id, and its byte count or negative error number. May destroy the context.
  using CompletionCallback = absl::AnyInvocable<void(uint64_t id, int64_t result)>;

  // Fails if the kernel refuses the context, for example beyond fs.aio-max-nr. `request_count` is the most
  // that will be active, and at most kMaxRequests.
  static absl::StatusOr<std::unique_ptr<AioContext>> create(EventLoop& loop, size_t request_count,
                                                            CompletionCallback on_completion);
  // Waits for the active requests, and discards their completions.
  ~AioContext() override;

  // Never completes inline. A request that would wait for a lock, a dirty page, an allocation or a full
  // device queue fails with EAGAIN instead.
  void submit_request(const Request& request);

 private:
  AioContext(EventLoop& loop, CompletionCallback on_completion);
  void on_ready(uint32_t events) override;

  EventLoop& loop_;
  CompletionCallback on_completion_;
  aio_context_t context_ = 0;
  FileDescriptor completion_event_;
  bool is_watching_ = false;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace batchstore::storage
