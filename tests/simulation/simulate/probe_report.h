// Compares the probes in the source code with those that a run reached.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace batchstore::simulation {

// Prints how many seeds reached each BATCHSTORE_PROBE of the simulated modules. Returns the number of
// probes that no seed reached.
size_t print_probe_report(const std::map<std::string, uint64_t>& seed_counts);

}  // namespace batchstore::simulation
