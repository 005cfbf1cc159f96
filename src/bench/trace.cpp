#include "bench/trace.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <cmath>

#include "common/errors.h"

namespace batchstore {
namespace {

std::string quote_field(absl::string_view field) {
  return fmt::format("\"{}\"", absl::CHexEscape(field.substr(0, 40)));
}

// Removes and returns the first whitespace-separated field of `line`.
absl::string_view consume_field(absl::string_view& line) {
  const absl::string_view field = line.substr(0, line.find_first_of(" \t"));
  line = absl::StripLeadingAsciiWhitespace(line.substr(field.size()));
  return field;
}

absl::StatusOr<std::vector<int64_t>> parse_ids(absl::string_view list, uint64_t row_count) {
  std::vector<int64_t> ids;
  for (const absl::string_view field : absl::StrSplit(absl::StripSuffix(list, ","), ',')) {
    int64_t id = 0;
    if (!absl::SimpleAtoi(field, &id)) {
      return make_invalid_argument("row_id {} is not an integer; separate ids by commas", quote_field(field));
    }
    if (id < 0 || static_cast<uint64_t>(id) >= row_count) {
      return make_invalid_argument("row_id {} is out of range for --rows {}", id, row_count);
    }
    if (ids.size() == kMaxCallRows) return make_invalid_argument("more than {} ids", kMaxCallRows);
    ids.push_back(id);
  }
  return ids;
}

class TraceParser {
 public:
  explicit TraceParser(uint64_t row_count) : row_count_(row_count) {}

  absl::Status parse_line(absl::string_view line) {
    line = absl::StripAsciiWhitespace(line.substr(0, line.find('#')));
    if (line.empty()) return absl::OkStatus();
    absl::string_view ids = line;
    const absl::string_view time = consume_field(ids);
    const absl::string_view worker_index = consume_field(ids);
    const absl::string_view operation = consume_field(ids);
    if (ids.empty()) {
      return make_invalid_argument("{} is not \"<time_us> <worker_index> <R|W> <row_id>[,<row_id>...]\"",
                                   quote_field(line));
    }
    BATCHSTORE_RETURN_IF_ERROR(advance_time(time));
    BATCHSTORE_ASSIGN_OR_RETURN(WorkerTrace * worker, find_worker(worker_index));
    const bool is_read = operation == "R" || operation == "r";
    if (!is_read && operation != "W" && operation != "w") {
      return make_invalid_argument("operation {} is not R or W", quote_field(operation));
    }
    Request& request = (is_read ? worker->reads : worker->writes).emplace_back(Request{trace_.duration});
    BATCHSTORE_ASSIGN_OR_RETURN(request.ids, parse_ids(ids, row_count_));
    return absl::OkStatus();
  }

  Trace take_trace() { return std::move(trace_); }

 private:
  absl::Status advance_time(absl::string_view field) {
    double time = 0;
    if (!absl::SimpleAtod(field, &time) || !std::isfinite(time) || time < 0) {
      return make_invalid_argument("time_us {} is not a non-negative number", quote_field(field));
    }
    if (time < last_time_) {
      return make_invalid_argument("time_us {} is before the previous {}; sort the trace", time, last_time_);
    }
    if (trace_.workers.empty()) first_time_ = time;
    last_time_ = time;
    const std::chrono::duration<double, std::micro> offset(time - first_time_);
    if (offset > kMaxPhaseDuration) {
      return make_invalid_argument("time_us {} is over 24 hours after the first operation", time);
    }
    trace_.duration = std::chrono::round<Duration>(offset);
    return absl::OkStatus();
  }

  absl::StatusOr<WorkerTrace*> find_worker(absl::string_view field) {
    uint64_t worker_index = 0;
    if (!absl::SimpleAtoi(field, &worker_index)) {
      return make_invalid_argument("worker_index {} is not a non-negative integer", quote_field(field));
    }
    const size_t index = dense_indexes_.try_emplace(worker_index, dense_indexes_.size()).first->second;
    if (index == kMaxWorkers) return make_invalid_argument("more than {} distinct workers", kMaxWorkers);
    trace_.workers.resize(dense_indexes_.size());
    trace_.workers[index].worker_index = worker_index;
    return &trace_.workers[index];
  }

  uint64_t row_count_;
  Trace trace_;
  absl::flat_hash_map<uint64_t, size_t> dense_indexes_;
  double first_time_ = 0;
  double last_time_ = 0;
};

}  // namespace

absl::StatusOr<Trace> parse_trace(std::string_view text, uint64_t row_count) {
  if (text.find('\0') != std::string_view::npos) {
    return make_invalid_argument("the trace contains NUL bytes; save it as UTF-8 text, not UTF-16");
  }
  const absl::string_view content = absl::StripPrefix({text.data(), text.size()}, "\xEF\xBB\xBF");
  TraceParser parser(row_count);
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(content, '\n')) {
    ++line_number;
    // A lone carriage return ends a line too; otherwise a comment could hide the operations after it.
    for (const absl::string_view part : absl::StrSplit(line, '\r')) {
      const absl::Status status = parser.parse_line(part);
      if (!status.ok()) return add_error_context(fmt::format("line {}", line_number), status);
    }
  }
  Trace trace = parser.take_trace();
  if (trace.workers.empty()) return make_invalid_argument("the trace has no operations");
  return trace;
}

}  // namespace batchstore
