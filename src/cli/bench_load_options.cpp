#include "cli/bench_load_options.h"

#include "cli/option_values.h"
#include "common/errors.h"

namespace batchstore {
namespace {

constexpr double kMaxRate = 1e9;
constexpr double kMaxBatchSize = 65536;
constexpr double kMaxInFlight = 4096;

}  // namespace

void add_load_options(CLI::App& command, LoadOptions& options) {
  add_number(command, "--zipf", options.zipf_exponent, 0, 10, "Zipf exponent of the ids; 0 is uniform");
  add_number(command, "--rate", options.rate, 0, kMaxRate, "Requested rows per second, open loop");
  add_number(command, "--in-flight", options.in_flight, 1, kMaxInFlight, "Closed loop: lookups per worker")
      ->excludes("--rate");
  add_number(command, "--seconds", options.seconds, 0.001, kMaxSeconds, "Duration of the run or each trial");
  add_number(command, "--batch", options.batch_size, 1, kMaxBatchSize, "Ids per lookup");
  add_number(command, "--update-rate", options.update_rate, 0, kMaxRate, "Rows written per second");
  add_number(command, "--update-batch", options.update_batch_size, 1, kMaxBatchSize, "Rows per update call")
      ->needs("--update-rate");
  command.add_flag("--uniform-updates", options.has_uniform_updates, "Update all rows equally often");
  command.add_flag("--write-back", options.writes_back, "After each lookup, write all its rows");
  command.add_flag("--lock-step", options.is_lock_step, "All workers start each batch at the same time")
      ->excludes("--in-flight");
  add_number(command, "--burst-interval", options.burst_seconds, 0.001, kMaxSeconds,
             "Seconds between reads of the same cold rows by all workers");
  add_number(command, "--burst-rows", options.burst_row_count, 1, kMaxBatchSize, "Cold rows per burst")
      ->needs("--burst-interval");
  add_number(command, "--hot-shift-interval", options.hot_shift_seconds, 0.001, kMaxSeconds,
             "Seconds between moves of the hot set");
  add_number(command, "--warmup", options.warmup_seconds, 0, kMaxSeconds, "Seconds of unmeasured load");
  add_number(command, "--warmup-in-flight", options.warmup_in_flight, 1, kMaxInFlight,
             "Warm up in a closed loop with this many lookups per worker")
      ->needs("--warmup");
  command
      .add_flag("--find-goodput", options.finds_goodput, "Search for the highest rate within the p99 bound")
      ->excludes("--in-flight");
  add_number(command, "--latency-bound-ms", options.latency_bound_ms, 0.001, 1e6, "Default: 50 rounds")
      ->needs("--find-goodput");
  add_number(command, "--precision", options.goodput_precision, 0.001, 1, "Relative precision of the search")
      ->needs("--find-goodput");
}

absl::StatusOr<LoadOptions> parse_load_options(const std::string& text) {
  CLI::App parser;
  LoadOptions options;
  add_load_options(parser, options);
  require_strict_values(parser);
  try {
    parser.parse(text);
  } catch (const CLI::ParseError& error) {
    return make_invalid_argument("--then='{}': {}", text, error.what());
  }
  return options;
}

}  // namespace batchstore
