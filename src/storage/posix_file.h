// A File on Linux.
#pragma once

#include <filesystem>

#include "storage/file_system.h"

namespace batchstore::storage {

// Converts errno after a failed `operation` on `path`.
absl::Status make_errno_status(const char* operation, const std::filesystem::path& path);

absl::StatusOr<std::shared_ptr<File>> open_posix_file(const std::filesystem::path& path, OpenMode mode);

}  // namespace batchstore::storage
