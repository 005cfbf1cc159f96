// One group of a simulated cluster under an open-loop load, on machines that are short of CPU time.
#pragma once

#include <string>

#include "bench/histogram.h"

namespace batchstore::simulation {

struct ExperimentOptions {
  std::string code = "simplex15,simplex15";
  uint32_t read_budget = 5000;
  uint64_t seed = 1;
  double warmup_seconds = 2;
  double seconds = 3;

  // Of the whole cluster. The simulated group has every group_count-th rank, starting with the hottest.
  uint32_t group_count = 2;
  double row_rate = 1.5e6;
  double update_rate = 2000;
  double zipf_exponent = 1.1;
  uint32_t client_count = 100;
  size_t cache_bytes = 0;

  double round_trip_ms = 12;  // Each one-way delay is uniform within 50% of its mean.
  double pause_share = 0;     // The mean over all servers of the fraction of time paused.
  bool has_even_pauses = false;
  double max_pause_ms = 50;
  uint32_t limited_count = 0;  // Servers that read only limited_rate client frames per second.
  double limited_rate = 2000;
  uint32_t distant_count = 0;  // Servers whose round trips are distant_ms longer.
  double distant_ms = 40;
  uint32_t killed_count = 0;  // Servers that crash at the end of the warm-up.
};

// Covers the calls that started after the warm-up. A failed call counts with the time until its failure.
struct ExperimentResult {
  SharedHistogram lookup_latency;
  SharedHistogram write_latency;
  uint64_t failed_call_count = 0;
  double completed_row_rate = 0;  // During the measurement, scaled to the whole cluster.
  double symbols_per_row = 0;
  uint64_t max_queued_reads = 0;
  double mean_slow_count = 0;
  uint64_t leader_busy_count = 0;
  uint64_t server_busy_count = 0;
  uint64_t hedge_count = 0;
  std::string violation;  // Of the read budget, or a failed start. Empty if there was none.
};

ExperimentResult run_experiment(const ExperimentOptions& options);

}  // namespace batchstore::simulation
