// Zeroed memory that the processes of one user find by name. See journal/host-cache.md.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string_view>

#include "common/types.h"
#include "io/file_descriptor.h"

namespace batchstore::cache {

// The memory is an anonymous file, so it takes no space in /dev/shm, and the kernel releases it with its last
// user, however that ends. Pages are allocated when they are first used. A forked child does not inherit a
// segment, and must neither use nor destroy the object.
class SharedSegment {
 public:
  // Shares the memory of all segments of this user and PID namespace that have the same `name` and `size`.
  // Never waits for another process. The memory is private if `name` is empty, or if `lock_directory` or
  // /proc is unusable.
  static absl::StatusOr<std::unique_ptr<SharedSegment>> open(std::string_view name, size_t size,
                                                             std::string_view lock_directory = "/dev/shm");

  SharedSegment(const SharedSegment&) = delete;
  SharedSegment& operator=(const SharedSegment&) = delete;
  ~SharedSegment();

  MutableBytes get_memory() const { return memory_; }

 private:
  SharedSegment(MutableBytes memory, FileDescriptor memory_file, FileDescriptor lock_file);

  MutableBytes memory_;
  FileDescriptor memory_file_;
  FileDescriptor lock_file_;  // Its lock advertises memory_file_, so it is closed first.
};

}  // namespace batchstore::cache
