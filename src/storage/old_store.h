// Moves an old store into a subdirectory of its data directory, so that the server can rebuild an empty one.
// The caller holds the lock of `data_directory`, and has no store open.
#pragma once

#include <absl/status/status.h>

#include <filesystem>

namespace batchstore::storage {

// Moves the files of all stores to the new subdirectory old-store-N.
absl::Status move_store_aside(const std::filesystem::path& data_directory);

// Completes a call of move_store_aside that a crash has interrupted, if there is one.
absl::Status finish_store_move(const std::filesystem::path& data_directory);

}  // namespace batchstore::storage
