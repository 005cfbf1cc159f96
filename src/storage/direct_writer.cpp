#include "storage/direct_writer.h"

#include <sys/resource.h>

#include "storage/posix_file.h"

namespace batchstore::storage {
namespace {

// RWF_NOWAIT does not cover every wait: ext4 may wait for its journal to update the modification time. After
// such a wait, the thread takes the writes for this many times as long.
constexpr int kPauseFactor = 1000;
constexpr Duration kMinCountedWait = std::chrono::milliseconds(1);

int64_t count_voluntary_switches() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

}  // namespace

void DirectWriter::submit_write(File& file, uint64_t offset, Bytes data, DirectWriteCallback on_done) {
  on_done_ = std::move(on_done);
  result_ = false;
  if (is_memory_backed(file)) {
    const absl::Status status = file.write(offset, data);
    result_ = status.ok() || absl::IsResourceExhausted(status) ? absl::StatusOr<bool>(status.ok()) : status;
  } else if (const int descriptor = get_direct_write_descriptor(file); descriptor >= 0 && can_use_aio()) {
    return submit_aio_write({.is_write = true, .descriptor = descriptor, .offset = offset, .memory = data});
  }
  result_timer_->set_deadline({});
}

bool DirectWriter::can_use_aio() {
  if (!aio_)
    aio_ = AioContext::create(loop_, 1, [this](uint64_t, int64_t result) { finish_aio_write(result); });
  return aio_->ok() && loop_.get_time() >= resume_time_;
}

void DirectWriter::submit_aio_write(const AioContext::Request& request) {
  active_bytes_ = request.memory.size();
  const int64_t switch_count = count_voluntary_switches();
  const Duration start_time = loop_.get_time();
  aio_.value().value()->submit_request(request);
  const Duration duration = loop_.get_time() - start_time;
  // A preemption is no reason to switch to the path that costs more CPU time.
  if (duration >= kMinCountedWait && count_voluntary_switches() != switch_count)
    resume_time_ = start_time + kPauseFactor * duration;
}

void DirectWriter::finish_aio_write(int64_t result) {
  if (result == -EOPNOTSUPP || result == -EINVAL) resume_time_ = Duration::max();
  const bool is_refused = result == -EOPNOTSUPP || result == -EINVAL || result == -EAGAIN ||
                          result == -ENOSPC || result == -EDQUOT;
  DirectWriteCallback on_done = std::exchange(on_done_, nullptr);
  if (result >= 0 || is_refused) return on_done(std::cmp_equal(result, active_bytes_));
  on_done(absl::ErrnoToStatus(static_cast<int>(-result), "cannot write the log"));
}

}  // namespace batchstore::storage
