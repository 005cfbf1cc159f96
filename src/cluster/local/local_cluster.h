// A whole cluster on this machine's loopback interface.
#pragma once

#include "cluster/plan/cluster_creation.h"

namespace batchstore {

inline constexpr uint32_t kMaxLocalServerCount = 8192;

struct LocalClusterOptions {
  std::filesystem::path directory;
  std::optional<uint32_t> server_count;  // Of the pool "default".
  ClusterOptions cluster;
  bool has_metrics = false;
  Duration timeout = std::chrono::seconds(120);  // For each phase of the start.
};

struct LocalClusterReport {
  std::filesystem::path cluster_file;
  std::string description;  // See describe_pools.
  std::vector<std::string> warnings;
};

// Creates the cluster unless the directory holds one, starts the nodes that are not running, and waits until
// every group serves with its members in sync. On failure it stops the nodes that it started, and deletes the
// cluster if it created it.
absl::StatusOr<LocalClusterReport> start_local_cluster(const LocalClusterOptions& options);

// Stops every node that was started from the directory, and keeps the data.
absl::Status stop_local_cluster(const std::filesystem::path& directory);

}  // namespace batchstore
