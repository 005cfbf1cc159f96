// One seeded simulation: phases of random faults under load, each followed by the safety and liveness checks.
#pragma once

#include <optional>
#include <string>

#include "simulation/simulate/fault_injector.h"

namespace batchstore::simulation {

struct SimulationOptions {
  std::string layout;             // Empty for a random small one.
  std::optional<FaultMode> mode;  // Random for each phase if not set.
};

struct SimulationResult {
  std::string violation;  // Empty if all checks passed.
  uint64_t digest = 0;
  uint64_t operation_count = 0;  // Row operations that succeeded.
  Duration simulated_time{};
  BATCHSTORE_FIELDS(violation, digest, operation_count, simulated_time)
};

SimulationResult run_simulation(uint64_t seed, const SimulationOptions& options);

}  // namespace batchstore::simulation
