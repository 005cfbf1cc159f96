// Runs a benchmark: start-up, warm-up, and then one measurement or a search for the goodput.
#pragma once

#include "bench/phase_report.h"

namespace batchstore {

// Calls `on_report` after each of options.loads. A report's wrong_rows and stale_rows cover its warm-up and
// trials too. Requires a table of rows from fill_row, and a process with only one thread.
absl::Status run_benchmark(const BenchOptions& options, const Verifier& verifier,
                           const std::function<void(const BenchReport&)>& on_report);

}  // namespace batchstore
