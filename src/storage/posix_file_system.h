// The FileSystem of a real server: a directory on Linux.
#pragma once

#include <filesystem>

#include "storage/file_system.h"

namespace batchstore {

class EventLoop;

// Creates `directory` and its parents if necessary, and locks it until the result is destroyed. Fails with
// FailedPrecondition if another process holds the lock. `loop` must outlive the result.
absl::StatusOr<std::unique_ptr<FileSystem>> open_posix_file_system(const std::filesystem::path& directory,
                                                                   EventLoop& loop);

}  // namespace batchstore
