// How many hosts or racks a group can lose, whichever they are.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "code/layout.h"
#include "config/cluster_config.h"

namespace batchstore {

// Each count is for the worst choice of failure domains.
struct LossTolerance {
  uint32_t servers = 0;       // At most f of the group's positions are down.
  uint32_t coordinators = 0;  // One of its coordinators remains.
  uint32_t data = 0;          // Fewer positions than the code's distance are down, so every row is decodable.

  uint32_t get_survived_count() const { return std::min(servers, coordinators); }
};

struct GroupTolerance {
  LossTolerance hosts;
  std::optional<LossTolerance> racks;  // Absent if no node has a rack.
};

using NodeConfigs = std::vector<const NodeConfig*>;

// `members` are the group's in-sync servers; its other positions count as lost already.
GroupTolerance compute_group_tolerance(const LayoutParameters& parameters, const NodeConfigs& members,
                                       const NodeConfigs& coordinators);

}  // namespace batchstore
