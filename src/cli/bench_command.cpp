// batchstore bench.
#include "bench/bench_table.h"
#include "bench/benchmark.h"
#include "bench/row_content.h"
#include "cli/bench_load_options.h"
#include "cli/transfer_progress.h"
#include "config/cluster_layout.h"
#include "config/config_file.h"
#include "config/read_budget.h"
#include "config/text_file.h"
#include "io/tcp_network.h"

namespace batchstore {
namespace {

constexpr int kLatencyBoundQuanta = 50;

struct BenchArguments {
  ConnectionArguments connection;
  BenchOptions options;
  LoadOptions first_load;
  std::vector<std::string> further_loads;
  std::filesystem::path trace_file;
  bool is_load_only = false;
  bool prints_json = false;
};

absl::Status load_trace(const std::filesystem::path& path, BenchOptions& options) try {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxTraceBytes));
  absl::StatusOr<Trace> trace = parse_trace(text, options.row_count);
  if (!trace.ok()) return add_error_context(path.string(), trace.status());
  options.worker_count = trace->workers.size();
  options.loads = {{.seconds = convert_to_seconds(trace->duration)}};
  options.trace = *std::move(trace);
  return absl::OkStatus();
} catch (const std::bad_alloc&) {
  return make_invalid_argument("{}: the trace does not fit in memory; replay a part of it", path.string());
}

absl::Status append_load(LoadOptions load, BenchOptions& options) {
  if (load.rate == 0 && load.in_flight == 0 && load.update_rate == 0 && load.burst_seconds == 0 &&
      !load.finds_goodput) {
    return make_invalid_argument("bench needs --trace, --rate, --in-flight, --find-goodput or --load-only");
  }
  if (load.finds_goodput && load.latency_bound_ms == 0) {
    BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
    BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool, find_pool(config, options.pool));
    const uint32_t read_budget = config.get_read_budget(pool);
    if (read_budget == 0) {
      return make_invalid_argument(
          "--find-goodput needs --latency-bound-ms on a cluster with no read budget");
    }
    load.latency_bound_ms = std::chrono::duration<double, std::milli>(
                                kLatencyBoundQuanta *
                                ReadBudget(compute_round_duration(read_budget), config.limits).get_quantum())
                                .count();
  }
  options.loads.push_back(load);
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
  if (arguments.is_load_only) return absl::OkStatus();
  BATCHSTORE_RETURN_IF_ERROR(append_load(arguments.first_load, options));
  for (const std::string& text : arguments.further_loads) {
    BATCHSTORE_ASSIGN_OR_RETURN(const LoadOptions load, parse_load_options(text));
    BATCHSTORE_RETURN_IF_ERROR(append_load(load, options));
  }
  return absl::OkStatus();
}

void print_report(const BenchReport& report, bool prints_json) {
  const auto format_json = [](const BenchReport& value) {
    return value.dump(-1, ' ', false, BenchReport::error_handler_t::replace);
  };
  if (prints_json) return fmt::print("{}\n", format_json(report));
  for (const auto& [key, value] : report.items()) {
    if (value.is_primitive()) fmt::print("{:<20} {}\n", key, format_json(value));
  }
  if (!report.contains("phases")) return;
  constexpr std::string_view kPhaseLine = "{:<20} {:>10} {:>10} {:>10}\n";
  fmt::print(kPhaseLine, "phase", "p50_ms", "p99_ms", "max_ms");
  for (const auto& [name, phase] : report["phases"].items())
    fmt::print(kPhaseLine, name, phase["p50_ms"].dump(), phase["p99_ms"].dump(), phase["max_ms"].dump());
}

absl::Status run_bench(BenchArguments& arguments) {
  BATCHSTORE_RETURN_IF_ERROR(complete_options(arguments));
  const BenchOptions& options = arguments.options;
  raise_open_file_limit();
  const Verifier verifier({options.row_count, options.is_sparse, options.observed_row_count, options.seed});
  {
    TransferProgress progress("load");
    BATCHSTORE_RETURN_IF_ERROR(prepare_bench_table(options, verifier, progress.get_callback()));
  }
  if (is_interrupted()) return absl::CancelledError("interrupted");
  if (arguments.is_load_only) {
    print_report({{"table", options.table_name}}, arguments.prints_json);
    return absl::OkStatus();
  }
  absl::Status verdict;
  BATCHSTORE_RETURN_IF_ERROR(run_benchmark(options, verifier, [&](const BenchReport& report) {
    print_report(report, arguments.prints_json);
    static_cast<void>(std::fflush(stdout));
    if (report["wrong_rows"] == 0 && report["stale_rows"] == 0) return;
    verdict.Update(
        absl::DataLossError(fmt::format("verification failed: {} wrong rows and {} stale rows",
                                        report["wrong_rows"].dump(), report["stale_rows"].dump())));
  }));
  return verdict;
}

void add_table_options(CLI::App& command, BenchArguments& arguments) {
  BenchOptions& options = arguments.options;
  add_number(command, "--rows", options.row_count, 1, kMaxRowCount, "Rows in the table")->required();
  add_number(command, "--row-bytes", options.row_bytes, kMinBenchRowBytes, kMaxRowBytes, "A multiple of 8");
  add_pool_option(command, options.pool);
  command.add_flag("--sparse", options.is_sparse, "Use a table that starts with no row written");
  add_number(command, "--written-rows", options.sparse_written_row_count, 0, kMaxRowCount,
             "Write this many of the hottest rows first")
      ->needs("--sparse");
  add_part_option(command, options.import_part)->excludes("--sparse");
  command.add_flag("--load-only", arguments.is_load_only, "Load the table and exit");
  add_number(command, "--cache-bytes", options.client.cache_bytes, 0, 1e15, "Limit of each cache");
  add_number(command, "--workers-per-host", options.workers_per_host, 1, kMaxWorkers,
             "Consecutive workers that share one cache");
  command.add_flag_callback(
      "--no-deduplicate", [&] { options.client.deduplicate = false; }, "Read repeated ids separately");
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
             "Add the versions seen of the hottest rows, to check freshness across machines")
      ->needs("--json");
  add_number(command, "--start-at", options.start_at, 0, 1e10, "Unix time at which the measurement starts");
  CLI::Option* trace = command.add_option("--trace", arguments->trace_file, "Replay this trace file");

  command.option_defaults()->group("Generated load");
  add_number(command, "--workers", options.worker_count, 1, kMaxWorkers, "Clients, one process each");
  command.add_option("--seed", options.seed, "Seed of the ids and arrival times (default: random)");
  add_number(command, "--first-worker", options.first_worker, 0, 1e9, "Index of this machine's first worker");
  add_load_options(command, arguments->first_load);
  command
      .add_option("--then", arguments->further_loads, "--then='OPTIONS': another load for the same workers")
      ->allow_extra_args(false);
  for (CLI::Option* option : command.get_options()) {
    if (option->get_group() == "Generated load" && !option->check_name("--seed")) trace->excludes(option);
  }
  command.get_option("--find-goodput")->excludes("--start-at");
  command.callback([arguments] { exit_on_error(run_bench(*arguments)); });
}

}  // namespace batchstore
