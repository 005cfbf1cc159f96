// Runs each seed in a child process, so that a failed invariant or a sanitizer report ends only that seed.
#pragma once

#include <map>

#include "simulation/simulate/simulation.h"

namespace batchstore::simulation {

struct RunOptions {
  SimulationOptions simulation;
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  uint32_t job_count = 1;
  uint32_t determinism_interval = 20;  // Seeds that are a multiple of it run twice; 0 means none.
  uint32_t cpu_seconds_per_seed = 600;
  uint32_t max_failure_count = 10;  // No further seed starts after this many have failed.
};

struct RunSummary {
  uint64_t seed_count = 0;
  uint64_t operation_count = 0;
  Duration simulated_time{};
  std::vector<uint64_t> failed_seeds;
  std::map<std::string, uint64_t> probe_seed_counts;  // How many seeds reached each probe.
};

// Prints each failure as it occurs.
RunSummary run_seeds(const RunOptions& options);

}  // namespace batchstore::simulation
