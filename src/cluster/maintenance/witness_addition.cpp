#include "cluster/maintenance/witness_addition.h"

#include "cluster/node.h"
#include "cluster/plan/topology.h"
#include "common/errors.h"

namespace batchstore {

absl::Status add_witnesses(ClusterConfig& config, PortReservation& ports) {
  TopologyOptions options = infer_topology_options(config);
  if (is_local_cluster(config)) {
    options.port_count = static_cast<int>(2 * choose_witness_count(config));  // With their metrics.
    BATCHSTORE_ASSIGN_OR_RETURN(options.first_port, ports.reserve_port_range(options.port_count));
  }
  return place_witnesses(options, config);
}

}  // namespace batchstore
