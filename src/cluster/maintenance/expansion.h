// `cluster expand`, as an edit for change_topology.
#pragma once

#include "cluster/local/port_reservation.h"
#include "cluster/maintenance/topology_change.h"
#include "cluster/plan/pool_request.h"
#include "cluster/plan/topology.h"

namespace batchstore {

struct ExpansionOptions {
  std::vector<Host> hosts;  // With the existing servers of all pools. Empty on a local cluster.
  // Takes the added servers. A server_count other than 0 is the pool's new total. An empty name is the
  // default.
  PoolRequest pool;
  bool may_create_pool = false;
  // If set, the pool's spares complete further groups, as long as it keeps so many. Requires Role::kNode.
  std::optional<uint32_t> kept_spare_count;
  // Without a count or hosts, a cluster that has the default number of gateways keeps following that default.
  GatewayOptions gateways;
};

// Appends the servers that options.hosts has beyond those of `config`. If the list lacks servers of an
// expansion that no coordinator has used, that expansion is undone first. Fails if it lacks any other server.
absl::StatusOr<TopologyEdit> expand_cluster(const ClusterConfig& config, const ClusterStatus& status,
                                            const ExpansionOptions& options, PortReservation& ports);

}  // namespace batchstore
