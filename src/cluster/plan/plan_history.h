// The digests of every version of cluster.toml and of the node secret that a plan directory has had. A host
// accepts files only from a directory that has had the host's current ones; see deploy/check.sh.
#pragma once

#include <absl/status/status.h>

#include "config/cluster_config.h"

namespace batchstore {

inline constexpr const char* kPlanHistoryName = "plan-history";

// Adds the current versions. Must precede each change of those files and each installation. Fails if the node
// secret has returned to an earlier version.
absl::Status record_plan_files(const std::filesystem::path& directory, const ClusterConfig& config);

}  // namespace batchstore
