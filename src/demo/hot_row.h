// Lets many workers request one row at once, and reads from the servers' audit logs how it was served.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "common/types.h"

namespace batchstore {

struct HotRowResult {
  std::vector<uint32_t> symbol_counts;  // By ServerId.
  uint64_t round_count = 0;             // From the first symbol to the last.
  Duration slowest_latency{};
};

// Each worker is a separate client with no cache. Fails if a read fails or returns wrong content.
absl::StatusOr<HotRowResult> read_hot_row(const std::filesystem::path& cluster_file, uint32_t worker_count,
                                          int64_t id);

}  // namespace batchstore
