// Turns a phase's measurements into the JSON of docs/bench.md.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/worker.h"

namespace batchstore {

using BenchReport = nlohmann::ordered_json;

// Adds the fields NAME_p50_ms to NAME_max_ms, and NAME_histogram if `has_histogram` is set.
void add_latency(const std::string& name, const SharedHistogram& histogram, bool has_histogram,
                 BenchReport& report);

// Call it after the phase has ended.
BenchReport make_phase_report(const BenchContext& context, const Phase& phase);

// Returns [id, version, tag, first end time, last read start time] per observed version.
BenchReport describe_observations(const Verifier& verifier);

}  // namespace batchstore
