// The settings of `batchstore bench`. docs/bench.md describes each.
#pragma once

#include <optional>

#include "batchstore/client.h"
#include "bench/trace.h"

namespace batchstore {

constexpr Duration convert_to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}
constexpr double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// What may differ between the measurements of one run.
struct LoadOptions {
  double seconds = 10;
  double zipf_exponent = 0;
  double rate = 0;         // Requested rows per second, of all workers together.
  uint32_t in_flight = 0;  // Nonzero: a closed loop with this many reads per worker.
  uint32_t batch_size = 64;
  double update_rate = 0;
  uint32_t update_batch_size = 1;
  bool has_uniform_updates = false;
  bool is_lock_step = false;
  bool writes_back = false;  // Each lookup is followed by a put of its ids.
  double burst_seconds = 0;
  uint32_t burst_row_count = 1;
  double hot_shift_seconds = 0;
  double warmup_seconds = 0;
  uint32_t warmup_in_flight = 0;
  bool finds_goodput = false;
  double latency_bound_ms = 0;
  double goodput_precision = 0.03;

  // Omits the puts of a closed loop, whose rate is not known in advance.
  double get_write_rate() const { return update_rate + (writes_back ? rate : 0); }
};

struct BenchOptions {
  std::filesystem::path cluster_file;
  ClientOptions client;
  std::function<bool()> is_cancelled;  // Optional. Polled while a phase runs.

  std::string table_name;
  std::string pool;  // Empty for the default.
  uint64_t row_count = 0;
  uint32_t row_bytes = 4096;
  ImportPart import_part;
  bool is_sparse = false;
  uint64_t sparse_written_row_count = 0;

  uint32_t worker_count = 1;
  uint32_t workers_per_host = 1;   // Consecutive workers that share a cache.
  std::vector<LoadOptions> loads;  // Measured in order, with the same workers.
  std::optional<Trace> trace;      // Replaces the generated requests.
  uint64_t seed = 0;
  uint32_t first_worker = 0;
  double start_at = 0;  // Unix time of the first measurement.
  uint64_t observed_row_count = 0;
  bool has_timeline = false;
  bool has_histograms = false;
};

// One period of load.
struct Phase {
  LoadOptions load;
  uint32_t index = 0;     // Varies the random sequences.
  Duration start_time{};  // On the steady clock, which all processes of a machine share.

  Duration get_duration() const { return convert_to_duration(load.seconds); }
};

inline Duration get_steady_time() { return std::chrono::steady_clock::now().time_since_epoch(); }
inline Duration get_wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace batchstore
