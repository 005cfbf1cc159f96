// batchstore bench.
#include "bench/bench_table.h"
#include "bench/benchmark.h"
#include "bench/row_content.h"
#include "cli/client_support.h"
#include "cli/transfer_progress.h"
#include "config/config_file.h"
#include "config/text_file.h"
#include "io/tcp_network.h"

namespace batchstore {
namespace {

constexpr int kLatencyBoundRounds = 50;
constexpr double kMaxSeconds = convert_to_seconds(kMaxPhaseDuration);
constexpr double kMaxRate = 1e9;
constexpr double kMaxBatchSize = 65536;
constexpr double kMaxInFlight = 4096;

struct BenchArguments {
  ConnectionArguments connection;
  BenchOptions options;
  std::filesystem::path trace_file;
  bool is_load_only = false;
  bool prints_json = false;
};

absl::Status load_trace(const std::filesystem::path& path, BenchOptions& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxTraceBytes));
  absl::StatusOr<Trace> trace = parse_trace(text, options.row_count);
  if (!trace.ok()) return add_error_context(path.string(), trace.status());
  options.worker_count = trace->workers.size();
  options.trace = *std::move(trace);
  return absl::OkStatus();
}

absl::Status complete_options(BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  options.cluster_file = arguments.connection.cluster_file;
  options.table_name = get_bench_table_name(options);
  options.client.timeout = convert_to_duration(arguments.connection.timeout_seconds);
  if (options.row_bytes % 8 != 0) {
    return make_invalid_argument("--row-bytes {} is not a multiple of 8", options.row_bytes);
  }
  if (options.sparse_written_row_count > options.row_count) {
    return make_invalid_argument("--written-rows {} exceeds --rows {}", options.sparse_written_row_count,
                                 options.row_count);
  }
  if (options.start_at > convert_to_seconds(get_wall_time()) + kMaxSeconds) {
    return make_invalid_argument("--start-at {} is over 24 hours from now", options.start_at);
  }
  if (!arguments.trace_file.empty()) return load_trace(arguments.trace_file, options);
  if (options.finds_goodput && options.latency_bound_ms == 0) {
    BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
    if (config.read_budget == 0) {
      return make_invalid_argument(
          "--find-goodput needs --latency-bound-ms on a cluster with no read budget");
    }
    options.latency_bound_ms = 1000.0 * kLatencyBoundRounds / config.read_budget;
  }
  if (options.rate == 0 && options.in_flight == 0 && options.update_rate == 0 && options.burst_seconds == 0 &&
      !options.finds_goodput && !arguments.is_load_only) {
    return make_invalid_argument("bench needs --trace, --rate, --in-flight, --find-goodput or --load-only");
  }
  return absl::OkStatus();
}

void print_report(const BenchReport& report, bool prints_json) {
  const auto format_json = [](const BenchReport& value) {
    return value.dump(-1, ' ', false, BenchReport::error_handler_t::replace);
  };
  if (prints_json) return fmt::print("{}\n", format_json(report));
  for (const auto& [key, value] : report.items()) {
    if (!value.is_array()) fmt::print("{:<20} {}\n", key, format_json(value));
  }
}

absl::Status run_bench(BenchArguments& arguments) {
  BATCHSTORE_RETURN_IF_ERROR(complete_options(arguments));
  const BenchOptions& options = arguments.options;
  raise_open_file_limit();
  const Verifier verifier({options.row_count, options.is_sparse, options.observed_row_count});
  {
    TransferProgress progress("load");
    BATCHSTORE_RETURN_IF_ERROR(prepare_bench_table(options, verifier, progress.get_callback()));
  }
  if (is_interrupted()) return absl::CancelledError("interrupted");
  if (arguments.is_load_only) {
    print_report({{"table", options.table_name}}, arguments.prints_json);
    return absl::OkStatus();
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const BenchReport report, run_benchmark(options, verifier));
  print_report(report, arguments.prints_json);
  if (report["wrong_rows"] == 0 && report["stale_rows"] == 0) return absl::OkStatus();
  return absl::DataLossError(fmt::format("verification failed: {} wrong rows and {} stale rows",
                                         report["wrong_rows"].dump(), report["stale_rows"].dump()));
}

template <typename Number>
CLI::Option* add_number(CLI::App& command, const char* name, Number& value, double minimum, double maximum,
                        const char* description) {
  CLI::Option* option = command.add_option(name, value, description);
  if (value != 0) option->capture_default_str();
  return option->check(make_range_validator(minimum, maximum));
}

void add_table_options(CLI::App& command, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  add_number(command, "--rows", options.row_count, 1, kMaxRowCount, "Rows in the table")->required();
  add_number(command, "--row-bytes", options.row_bytes, kMinBenchRowBytes, kMaxRowBytes, "A multiple of 8");
  command.add_flag("--sparse", options.is_sparse, "Use a table that starts with no row written");
  add_number(command, "--written-rows", options.sparse_written_row_count, 0, kMaxRowCount,
             "Write this many of the hottest rows first")
      ->needs("--sparse");
  command.add_flag("--load-only", arguments.is_load_only, "Load the table and exit");
  add_number(command, "--cache-bytes", options.client.cache_bytes, 0, 1e15, "Cache limit of each worker");
  command.add_flag_callback(
      "--no-deduplicate", [&] { options.client.deduplicate = false; }, "Read repeated ids separately");
}

void add_workload_options(CLI::App& command, BenchOptions& options) {
  add_number(command, "--zipf", options.zipf_exponent, 0, 10, "Zipf exponent of the ids; 0 is uniform");
  add_number(command, "--rate", options.rate, 0, kMaxRate, "Requested rows per second, open loop");
  add_number(command, "--in-flight", options.in_flight, 1, kMaxInFlight, "Closed loop: lookups per worker")
      ->excludes("--rate");
  add_number(command, "--workers", options.worker_count, 1, kMaxWorkers, "Clients, one process each");
  add_number(command, "--seconds", options.seconds, 0.001, kMaxSeconds, "Duration of the run or each trial");
  add_number(command, "--batch", options.batch_size, 1, kMaxBatchSize, "Ids per lookup");
  add_number(command, "--update-rate", options.update_rate, 0, kMaxRate, "Rows written per second");
  command.add_flag("--uniform-updates", options.has_uniform_updates, "Update all rows equally often");
  command.add_flag("--lock-step", options.is_lock_step, "All workers start each batch at the same time")
      ->excludes("--in-flight");
  add_number(command, "--burst-interval", options.burst_seconds, 0.001, kMaxSeconds,
             "Seconds between reads of the same cold rows by all workers");
  add_number(command, "--burst-rows", options.burst_row_count, 1, kMaxBatchSize, "Cold rows per burst")
      ->needs("--burst-interval");
  add_number(command, "--hot-shift-interval", options.hot_shift_seconds, 0.001, kMaxSeconds,
             "Seconds between moves of the hot set");
  command.add_option("--seed", options.seed, "Seed of the ids and arrival times (default: random)");
  add_number(command, "--first-worker", options.first_worker, 0, 1e9, "Index of this machine's first worker");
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

}  // namespace

void add_bench_command(CLI::App& app) {
  auto arguments = std::make_shared<BenchArguments>();
  BenchOptions& options = arguments->options;
  options.seed = draw_entropy() % 1'000'000'000;
  CLI::App& command = *app.add_subcommand("bench", "Generate load, verify every row, and report latency");
  add_connection_options(command, arguments->connection);
  add_table_options(command, *arguments);
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  command.add_flag("--timeline", options.has_timeline, "Add latencies per 100 ms")->needs("--json");
  command.add_flag("--histograms", options.has_histograms, "Add mergeable histograms")->needs("--json");
  add_number(command, "--observe-rows", options.observed_row_count, 0, 1e6,
             "Add the versions seen of the first rows, to check freshness across machines")
      ->needs("--json");
  add_number(command, "--start-at", options.start_at, 0, 1e10, "Unix time at which the measurement starts");
  CLI::Option* trace = command.add_option("--trace", arguments->trace_file, "Replay this trace file");

  command.option_defaults()->group("Generated load");
  add_workload_options(command, options);
  for (CLI::Option* option : command.get_options()) {
    if (option->get_group() == "Generated load" && !option->check_name("--seed")) trace->excludes(option);
  }
  command.get_option("--find-goodput")->excludes("--start-at");
  command.callback([arguments] { exit_on_error(run_bench(*arguments)); });
}

}  // namespace batchstore
