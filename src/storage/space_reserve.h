// A preallocated file whose space the store takes when the disk is full, so that it can finish the writes
// that it has accepted, take checkpoints, drop tables and restart.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>

#include "storage/file_system.h"

namespace batchstore::storage {

// Thread-safe. Every call blocks.
class SpaceReserve {
 public:
  explicit SpaceReserve(FileSystem& files) : files_(files) {}

  // Runs `operation`, which must be idempotent. While it fails with ResourceExhausted, shrinks the reserve
  // and repeats it. A sync is not idempotent, because a failed one may discard the data.
  absl::Status run_with_reserve(absl::FunctionRef<absl::Status()> operation);
  // Resizes the reserve to between `min_bytes` and `max_bytes`, as far as the disk has space. Returns the
  // disk's space, with the reserve counted as available.
  absl::StatusOr<DiskSpace> resize_reserve(uint64_t min_bytes, uint64_t max_bytes);
  // Returns whether the reserve has shrunk since it was last resized. Does not block.
  bool was_released() const { return was_released_; }

 private:
  absl::StatusOr<uint64_t> open_and_get_size(OpenMode mode);

  FileSystem& files_;
  std::atomic<bool> was_released_ = false;
  std::mutex mutex_;
  std::shared_ptr<File> file_;  // Guarded by mutex_.
};

}  // namespace batchstore::storage
