// Writes durably from the event loop. A handoff to a thread and back costs more CPU time than a small write;
// see journal/update-cpu-cost.md.
#pragma once

#include <optional>

#include "storage/aio_context.h"
#include "storage/file_system.h"

namespace batchstore::storage {

// All methods belong to the loop's thread. The destructor waits for the active write.
class DirectWriter {
 public:
  explicit DirectWriter(EventLoop& loop) : loop_(loop) {}

  // Implements FileSystem::submit_direct_write.
  void submit_write(File& file, uint64_t offset, Bytes data, DirectWriteCallback on_done);

 private:
  bool can_use_aio();
  void submit_aio_write(const AioContext::Request& request);
  void finish_aio_write(int64_t result);

  EventLoop& loop_;
  DirectWriteCallback on_done_;
  size_t active_bytes_ = 0;
  absl::StatusOr<bool> result_;
  Duration resume_time_{};  // AIO is not used before then.
  std::unique_ptr<Timer> result_timer_ =
      loop_.create_flush_timer([this] { std::exchange(on_done_, nullptr)(std::exchange(result_, false)); });
  std::optional<absl::StatusOr<std::unique_ptr<AioContext>>> aio_;
};

}  // namespace batchstore::storage
