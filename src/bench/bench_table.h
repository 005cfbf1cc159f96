// The benchmark's own table of self-verifying rows.
#pragma once

#include "bench/bench_options.h"
#include "bench/verifier.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {

// Returns "bench-<rows>x<row bytes>", with "-sparse" appended for a sparse table.
std::string get_bench_table_name(const BenchOptions& options);

// Loads the table unless it exists, and tells `verifier` which rows of a sparse table are written. Refuses
// a table of that name that the benchmark did not create. The client's threads end before it returns.
absl::Status prepare_bench_table(const BenchOptions& options, const Verifier& verifier,
                                 const ProgressCallback& on_progress);

}  // namespace batchstore
