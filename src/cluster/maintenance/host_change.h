// `cluster replace-host` and `remove-host`, as edits for change_topology.
#pragma once

#include "cluster/maintenance/topology_change.h"
#include "cluster/plan/host_list.h"

namespace batchstore {

// Gives the nodes of `host`, which must be down, the address of `replacement`. An empty rack or zone keeps
// theirs. Changes nothing if `replacement` has taken them already. Needs a session with Role::kNode. Unless
// `is_confirmed_stopped`, it assumes that the silent nodes may resume, and sets the servers'
// replacement_revision.
absl::StatusOr<TopologyEdit> replace_host(ClusterSession& session, const ClusterStatus& status,
                                          const std::string& host, const Host& replacement,
                                          bool is_confirmed_stopped);

// Gives the positions of the host's servers to spares, marks those servers as removed, and
// moves its other nodes to the remaining hosts. Needs a session with Role::kNode. With `is_plan_only`, the
// servers must have been drained.
absl::StatusOr<TopologyEdit> remove_host(ClusterSession& session, const ClusterStatus& status,
                                         const std::string& host, bool allows_data_loss, bool is_plan_only);

}  // namespace batchstore
