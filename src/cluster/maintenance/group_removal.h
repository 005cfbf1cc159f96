// The last step of `cluster remove-group`, and `cluster remove-spares`, as edits for change_topology.
#pragma once

#include "cluster/local/port_reservation.h"
#include "cluster/maintenance/topology_change.h"

namespace batchstore {

// Requires that `group` is retired, or already removed. Its servers become spares of `spare_pool`, under new
// names, or leave the cluster without one.
absl::StatusOr<TopologyEdit> remove_group(const ClusterConfig& config, GroupId group,
                                          std::optional<PoolId> spare_pool, PortReservation& ports);

// Fails if one of the servers holds a position. Skips those that have been removed.
absl::StatusOr<TopologyEdit> remove_spares(const ClusterConfig& config, const ClusterStatus& status,
                                           const std::vector<std::string>& names);

}  // namespace batchstore
