// A File on Linux.
#pragma once

#include <filesystem>

#include "storage/file_system.h"

namespace batchstore::storage {

// Converts errno after a failed `operation` on `path`.
absl::Status make_errno_status(const char* operation, const std::filesystem::path& path);
// Describes errno after a failed sync, with a code that permits no retry.
absl::Status make_sync_error(const std::filesystem::path& path);

// Returns an O_DIRECT descriptor that `file` owns, or -1 if its file system lacks direct I/O or RWF_NOWAIT.
// `file` is from open_posix_file.
int get_direct_descriptor(File& file);

absl::StatusOr<std::shared_ptr<File>> open_posix_file(const std::filesystem::path& path, OpenMode mode);

}  // namespace batchstore::storage
