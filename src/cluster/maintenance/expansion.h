// `cluster expand`, as an edit for change_topology.
#pragma once

#include "cluster/local/port_reservation.h"
#include "cluster/maintenance/topology_change.h"
#include "cluster/plan/topology.h"

namespace batchstore {

struct ExpansionOptions {
  std::vector<Host> hosts;  // With the existing servers. Empty: no servers are added.
  // Without a count or hosts, a cluster that has the default number of gateways keeps following that default.
  GatewayOptions gateways;
};

// Appends the servers that options.hosts has beyond those of `config`. If the list lacks servers of an
// expansion that no coordinator has used, that expansion is undone first. Fails if it lacks any other server.
absl::StatusOr<TopologyEdit> expand_cluster(const ClusterConfig& config, const LayoutParameters& parameters,
                                            const ClusterStatus& status, const ExpansionOptions& options,
                                            PortReservation& ports);

}  // namespace batchstore
