// Runs a benchmark: start-up, warm-up, and then one measurement or a search for the goodput.
#pragma once

#include "bench/phase_report.h"

namespace batchstore {

// Requires a table of rows from fill_row, and a process with only one thread.
// The report's wrong_rows and stale_rows cover every phase; its other fields cover the measured one.
absl::StatusOr<BenchReport> run_benchmark(const BenchOptions& options, const Verifier& verifier);

}  // namespace batchstore
