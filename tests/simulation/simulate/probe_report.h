// Compares the probes in the source code with those that a run reached.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

namespace batchstore::simulation {

// Prints how many seeds reached each BATCHSTORE_PROBE of the simulated modules. Returns the number of
// probes, other than `optional_probes`, that no seed reached.
size_t print_probe_report(const std::map<std::string, uint64_t>& seed_counts,
                          const std::set<std::string>& optional_probes);

}  // namespace batchstore::simulation
