// Runs a trace against one RoundScheduler per group. A server sends one symbol per round; there is no
// network.
#pragma once

#include "scenario.h"
#include "trace.h"

namespace batchstore::model {

// Loads are requested rows per round, duplicates included. Latencies are rounds from a batch's arrival to the
// end of its last grant, including the wait for the next planning round and every retry.
struct RunResult {
  double offered_load = 0;
  double throughput = 0;
  double p50_latency = 0;
  double p99_latency = 0;       // Infinite if more than 1% of the batches failed.
  double p99_plan_latency = 0;  // Of admitted jobs, from the start of the round that admitted them.
  double tokens_per_read = 0;
  double refused_fraction = 0;  // Of jobs, retries included.
};

RunResult run_at_load(const Scenario& scenario, Trace& trace, double offered_load);

// Returns the run at the highest load, up to `max_load`, whose p99 latency is within the bound.
RunResult find_goodput(const Scenario& scenario, Trace& trace, double max_load);

}  // namespace batchstore::model
