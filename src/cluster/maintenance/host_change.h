// `cluster replace-host` and `remove-host`, as edits for change_topology.
#pragma once

#include "cluster/maintenance/topology_change.h"
#include "cluster/plan/host_list.h"

namespace batchstore {

// Gives the nodes of `host`, which must be down, the address of `replacement`. An empty rack keeps theirs.
// Changes nothing if `replacement` has taken them already.
absl::StatusOr<TopologyEdit> replace_host(const ClusterConfig& config, const ClusterStatus& status,
                                          const std::string& host, const Host& replacement);

// Waits until spares have taken the positions of the host's servers, marks those servers as removed, and
// moves its other nodes to the remaining hosts. Needs a session with Role::kNode.
absl::StatusOr<TopologyEdit> remove_host(ClusterSession& session, const ClusterStatus& status,
                                         const std::string& host, Duration timeout);

}  // namespace batchstore
