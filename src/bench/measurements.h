// What the workers measure during one phase, in memory that they share with the parent process.
#pragma once

#include <string_view>

#include "bench/histogram.h"
#include "bench/verifier.h"
#include "bench/workload.h"
#include "client/phases/phase_names.h"

namespace batchstore {

inline constexpr Duration kTimelineInterval = std::chrono::milliseconds(100);
inline constexpr size_t kMaxTimelineIntervals = 36000;
inline constexpr size_t kMaxSteps = 1 << 20;

struct Totals {
  SharedHistogram batch_latency;  // Includes bursts and failed batches.
  SharedHistogram burst_latency;
  SharedHistogram write_latency;
  std::array<SharedHistogram, client::kPhaseFields.size()> lookup_phases;  // Of the batches.
  uint64_t verified_rows = 0;
  uint64_t written_rows = 0;
  uint64_t failed_reads = 0;
  uint64_t failed_writes = 0;
  uint64_t late_batches = 0;     // Above LoadOptions::latency_bound_ms.
  uint64_t end_nanoseconds = 0;  // Of the last read.
  uint64_t write_end_nanoseconds = 0;
  uint64_t cpu_nanoseconds = 0;
  uint64_t is_aborted = 0;  // Set by the parent: workers start no further calls.
  uint64_t error_count = 0;
  Verdict verdict;
  ClientStatistics client;
  std::array<char, 512> first_error{};
};

// Latencies count in the interval of the call's scheduled time, and rows in that of its completion.
struct TimelineInterval {
  SharedHistogram batch_latency;
  uint64_t max_write_microseconds = 0;
  uint64_t verified_rows = 0;
  uint64_t written_rows = 0;
  uint64_t failed_calls = 0;
};

struct CallOutcome {
  RequestKind kind = RequestKind::kRead;
  Duration scheduled_time{};  // Both times count from the start of the phase.
  Duration end_time{};
  size_t row_count = 0;
  std::optional<std::string_view> error;
  Verdict verdict;
  LookupPhases lookup_phases;  // From the client, so without the worker's delay in starting the call.
};

class Measurements {
 public:
  explicit Measurements(const BenchOptions& options) : options_(options) {}

  // Thread-safe.
  void record_call(const Phase& phase, const CallOutcome& outcome) const;
  void record_usage(const ClientStatistics& before, const ClientStatistics& after, Duration cpu_time) const;

  void clear() const;
  Totals& get_totals() const { return totals_[0]; }
  // Later times share the last interval.
  TimelineInterval& get_interval(Duration time) const;
  // Returns the latency of the slowest batch of each step.
  SharedHistogram get_step_latency(const Phase& phase) const;

 private:
  void record_read(const Phase& phase, const CallOutcome& outcome) const;
  void record_write(const CallOutcome& outcome) const;

  const BenchOptions& options_;
  SharedMemoryArray<Totals> totals_{1};
  SharedMemoryArray<TimelineInterval> timeline_{options_.has_timeline ? kMaxTimelineIntervals : 1};
  SharedMemoryArray<uint64_t> step_nanoseconds_{kMaxSteps};  // Later steps share the last element.
};

}  // namespace batchstore
