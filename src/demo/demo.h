// The demonstration behind `batchstore demo`.
#pragma once

#include <absl/status/status.h>

#include <cstdint>

namespace batchstore {

// Runs local clusters of `server_count` servers in a temporary directory, prints what it measures, and
// removes them, also after SIGINT or SIGTERM. Fails if a row is wrong or stale, or a read fails.
absl::Status run_demo(uint32_t server_count);

}  // namespace batchstore
