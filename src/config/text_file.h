// Whole-file reads and atomic writes for small configuration files.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "common/errors.h"

namespace batchstore {

inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kPrivateFileMode = 0600;

// Fails if the file is larger than `max_bytes`.
absl::StatusOr<std::string> read_text_file(const std::filesystem::path& path, size_t max_bytes);

// Replaces the file atomically and durably. Its content is never readable with a wider mode than `mode`.
absl::Status write_text_file(const std::filesystem::path& path, std::string_view text,
                             mode_t mode = kPublicFileMode);

// Returns false, with errno set, on failure.
bool write_fully(int descriptor, std::string_view text);

// Succeeds if the directory exists.
absl::Status create_directory_tree(const std::filesystem::path& directory);

// Returns the absolute directory that contains `path`.
std::filesystem::path get_parent_directory(const std::filesystem::path& path);

}  // namespace batchstore
