// Trace files: "<time_us> <worker_index> <R|W> <row_id>[,<row_id>...]" per line, sorted by time.
#pragma once

#include <absl/status/statusor.h>

#include <string_view>

#include "common/types.h"

namespace batchstore {

inline constexpr size_t kMaxWorkers = 4096;
inline constexpr size_t kMaxCallRows = 1 << 20;
inline constexpr size_t kMaxTraceBytes = size_t{1} << 30U;
inline constexpr Duration kMaxPhaseDuration = std::chrono::hours(24);

struct Request {
  Duration time{};  // Since the start of the phase.
  std::vector<int64_t> ids;
};

struct WorkerTrace {
  std::vector<Request> reads;
  std::vector<Request> writes;
  uint64_t worker_index = 0;  // As in the file.
};

struct Trace {
  std::vector<WorkerTrace> workers;  // One per distinct worker_index, in order of first appearance.
  Duration duration{};               // Times count from the first operation.
};

// Errors name the line.
absl::StatusOr<Trace> parse_trace(std::string_view text, uint64_t row_count);

}  // namespace batchstore
