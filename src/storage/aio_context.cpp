#include "storage/aio_context.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>

#include "common/check.h"
#include "common/errors.h"

namespace batchstore::storage {

absl::StatusOr<std::unique_ptr<AioContext>> AioContext::create(EventLoop& loop, size_t request_count,
                                                               CompletionCallback on_completion) {
  std::unique_ptr<AioContext> context(new AioContext(loop, std::move(on_completion)));
  if (!context->completion_event_.is_open() ||
      ::syscall(SYS_io_setup, request_count, &context->context_) != 0) {
    return absl::ErrnoToStatus(errno, "cannot create a Linux AIO context");
  }
  // Edge-triggered, so that the descriptor never needs a read.
  BATCHSTORE_RETURN_IF_ERROR(
      loop.watch_descriptor(context->completion_event_.get(), EPOLLIN | EPOLLET, *context));
  context->is_watching_ = true;
  return context;
}

AioContext::AioContext(EventLoop& loop, CompletionCallback on_completion)
    : loop_(loop),
      on_completion_(std::move(on_completion)),
      completion_event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

AioContext::~AioContext() {
  if (is_watching_) loop_.unwatch_descriptor(completion_event_.get(), *this);
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
}

void AioContext::submit_request(const Request& request) {
  iocb block{.aio_data = request.id,
             .aio_rw_flags = RWF_NOWAIT,
             .aio_lio_opcode = static_cast<uint16_t>(request.is_write ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD),
             .aio_fildes = static_cast<uint32_t>(request.descriptor),
             .aio_buf = reinterpret_cast<uintptr_t>(request.memory.data()),
             .aio_nbytes = request.memory.size(),
             .aio_offset = static_cast<int64_t>(request.offset),
             .aio_flags = IOCB_FLAG_RESFD,
             .aio_resfd = static_cast<uint32_t>(completion_event_.get())};
  iocb* blocks = &block;
  if (::syscall(SYS_io_submit, context_, 1L, &blocks) == 1) return;
  loop_.post([this, id = request.id, result = -errno, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) on_completion_(id, result);
  });
}

void AioContext::on_ready(uint32_t /*events*/) {
  std::array<io_event, kMaxRequests> completions;
  timespec timeout{};
  const int64_t count = TEMP_FAILURE_RETRY(
      ::syscall(SYS_io_getevents, context_, 0L, completions.size(), completions.data(), &timeout));
  BATCHSTORE_CHECK(count >= 0);
  const std::weak_ptr<bool> lifetime = lifetime_;
  for (const io_event& completion : std::span(completions).first(count)) {
    if (!lifetime.expired()) on_completion_(completion.data, completion.res);
  }
}

}  // namespace batchstore::storage
