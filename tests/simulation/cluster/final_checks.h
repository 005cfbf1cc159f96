// The checks that follow a period of faults, once the faults have ended and the workload has stopped.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace batchstore::simulation {

// How long a cluster without faults may take to complete a call or to converge.
inline constexpr Duration kRecoveryTimeout = std::chrono::seconds(60);

// Each function reports to the cluster's monitor, and returns false if that has a violation.

// Checks that the recorded history of every row is linearizable.
bool check_histories(SimulatedCluster& cluster);

// Reads every row that has a history, and of imported tables all rows. Each read must
// succeed and extend a linearizable history, so no acknowledged write is lost.
bool check_all_rows(SimulatedCluster& cluster, ClientNode& client);

// Waits until the cluster is quiescent, calls check_all_rows, and then reads the stripes of those rows from
// every position. Each symbol must equal the encoding of the rows, with their versions.
bool check_stored_symbols(SimulatedCluster& cluster, ClientNode& client);

// Likewise for a snapshot, whose records must include every row that had been written. Call it afterwards.
bool check_snapshot_symbols(SimulatedCluster& cluster, ClientNode& client, RecordedTable& snapshot);

}  // namespace batchstore::simulation
