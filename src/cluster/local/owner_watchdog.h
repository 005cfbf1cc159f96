// Ties a temporary local cluster to the lifetime of a process.
#pragma once

#include <absl/status/status.h>
#include <sys/types.h>

#include <filesystem>

namespace batchstore {

// Forks a process that stops the cluster and deletes `directory` once both the owner and the caller have
// exited. That process holds an flock on DIRECTORY/watchdog.lock, and exits early if the file is deleted.
// Fails unless `directory` is empty or absent. The caller must have a single thread.
absl::Status start_owner_watchdog(const std::filesystem::path& directory, pid_t owner_pid);

}  // namespace batchstore
