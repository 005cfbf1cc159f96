// Gives witnesses to a cluster that an earlier release has created.
#pragma once

#include "cluster/local/port_reservation.h"
#include "config/cluster_config.h"

namespace batchstore {

// `config` must have no witnesses. Keep `ports` until those of a local cluster have started.
absl::Status add_witnesses(ClusterConfig& config, PortReservation& ports);

}  // namespace batchstore
