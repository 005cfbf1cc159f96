// How many hosts, racks or zones a group can lose, whichever they are.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "code/layout.h"
#include "config/cluster_config.h"

namespace batchstore {

// Each count is for the worst choice of failure domains. `writes` and `data` follow from the residual
// distance, and are lower bounds where the choices are too many to enumerate.
struct LossTolerance {
  uint32_t servers = 0;       // At most f of the group's positions are down.
  uint32_t writes = 0;        // All their members can be evicted, and a majority remains.
  uint32_t coordinators = 0;  // One of its coordinators remains.
  uint32_t data = 0;          // Every row keeps more than w holders, so a new leader can recover it.

  uint32_t get_survived_count() const { return std::min(writes, coordinators); }
};

struct GroupTolerance {
  LossTolerance hosts;
  std::optional<LossTolerance> racks;  // Absent if no node has a rack.
  std::optional<LossTolerance> zones;  // Likewise.
};

using NodeConfigs = std::vector<const NodeConfig*>;

// Returns how many positions, whichever they are, a whole group can lose and still recover every row. A
// commit may have skipped w holders, so that is w less than the code alone tolerates.
int64_t compute_recoverable_loss_count(const LayoutParameters& parameters, const Limits& limits);

// `members` has the in-sync server of each position, or null if the position counts as lost already.
GroupTolerance compute_group_tolerance(const Layout& layout, const Limits& limits, const NodeConfigs& members,
                                       const NodeConfigs& coordinators);

}  // namespace batchstore
