// The recorded load: random calls on hot and cold rows, then a read of every row.
#pragma once

#include <absl/status/status.h>

#include <filesystem>

namespace batchstore::history {

struct WorkloadOptions {
  std::filesystem::path cluster_file;
  std::filesystem::path history_file;
  uint32_t row_count = 256;  // Per table.
  uint32_t dimension = 256;
  // Each has a reading and a writing thread. Odd clients share a cache, and client 0 does not deduplicate.
  uint32_t client_count = 4;
  uint32_t read_interval_ms = 10;  // Mean pause between the calls of a thread.
  uint32_t write_interval_ms = 20;
  uint32_t timeout_seconds = 120;
  uint32_t burst_size = 1;       // Repeats of one hot row in a quarter of client 0's lookups.
  uint32_t read_back_count = 1;  // Repeats of each row in the final read. With t, it uses disjoint sets.
  uint64_t seed = 1;
  std::string cache_name = "default";
  // Only reads the tables of another recorder, whose history is needed to check this one's.
  bool is_read_only = false;
};

// Creates the tables and records calls until SIGTERM or SIGINT. Then reads every row with a new client, and
// fails if a row is unreadable or a recovery set does not decode.
absl::Status record_workload(const WorkloadOptions& options);

}  // namespace batchstore::history
