// An open loop with the messages of a lookup: one round trip to a coordinator, then one to each of its
// servers.
#pragma once

#include "bench/histogram.h"
#include "reference_harness/harness.h"

namespace batchstore::reference {

// The fields have the meaning of the `batchstore bench` options of the same names.
struct FloorOptions {
  std::vector<sockaddr_in> coordinators;
  std::vector<sockaddr_in> servers;
  uint64_t row_count = 0;
  uint32_t row_bytes = 4096;
  uint32_t batch_size = 64;
  uint32_t worker_count = 1;
  double zipf_exponent = 0;
  double rate = 0;
  double seconds = 10;
  double timeout_seconds = 30;
  double retry_seconds = 0.25;  // An unanswered request is sent again after this time.
};

// The totals of all workers, in shared memory.
struct FloorTotals {
  SharedHistogram batch_latency;
  uint64_t completed_batches = 0;
  uint64_t failed_batches = 0;
  uint64_t distinct_rows = 0;
  uint64_t repeated_requests = 0;
  uint64_t finished_workers = 0;
};

// Starts lookups from the steady time `start_time` on, and returns when all have completed or timed out.
void run_floor_worker(const FloorOptions& options, uint64_t seed, Duration start_time, FloorTotals& totals);

}  // namespace batchstore::reference
