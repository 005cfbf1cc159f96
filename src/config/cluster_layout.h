// The layout that a cluster configuration names.
#pragma once

#include <algorithm>

#include "code/layout.h"
#include "config/cluster_config.h"

namespace batchstore {

// Fails if the code is malformed, gives another group_count, or needs more servers than a group has.
absl::StatusOr<std::shared_ptr<const Layout>> make_cluster_layout(const ClusterConfig& config);

// Returns the proven batch size of a group in which `readable_count` positions serve reads.
inline uint32_t get_current_batch_size(const LayoutParameters& parameters, size_t readable_count) {
  const auto down_count = static_cast<uint32_t>(parameters.position_count - readable_count);
  return parameters.batch_size - std::min(parameters.batch_size, down_count);
}

}  // namespace batchstore
