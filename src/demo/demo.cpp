#include "demo/demo.h"

#include <algorithm>
#include <csignal>
#include <numeric>

#include "bench/benchmark.h"
#include "cluster/polling.h"
#include "common/errors.h"
#include "demo/demo_cluster.h"
#include "demo/hot_row.h"

namespace batchstore {
namespace {

constexpr uint64_t kRowCount = 8192;
constexpr uint32_t kRowBytes = 4096;
constexpr uint32_t kHotRowWorkers = 40;
constexpr int64_t kHotRowId = 7;
constexpr size_t kMapColumns = 15;

template <typename... Arguments>
void print_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::print("{}\n", fmt::format(format, std::forward<Arguments>(arguments)...));
  static_cast<void>(std::fflush(stdout));
}

absl::Status prepare_cluster(DemoCluster& cluster, uint32_t server_count, std::optional<std::string> code) {
  BATCHSTORE_RETURN_IF_ERROR(cluster.start_cluster(server_count, std::move(code)));
  fmt::print("{}", cluster.get_report().description);
  const Duration start_time = get_steady_time();
  BATCHSTORE_RETURN_IF_ERROR(cluster.import_table(kRowCount, kRowBytes));
  print_line("Imported embeddings.npy, {} rows of {} float32, in {:.1f} s.", kRowCount,
             kRowBytes / sizeof(float), convert_to_seconds(get_steady_time() - start_time));
  return absl::OkStatus();
}

absl::Status run_skewed_load(const DemoCluster& cluster, uint32_t server_count) {
  const double token_rate = 1.0 * server_count * kDemoReadBudget;
  const LoadOptions load{.seconds = 5, .zipf_exponent = 1.1, .rate = token_rate / 2, .update_rate = 4};
  const BenchOptions options{.cluster_file = cluster.get_report().cluster_file,
                             .is_cancelled = is_wait_cancelled,
                             .table_name = kDemoTableName,
                             .row_count = kRowCount,
                             .row_bytes = kRowBytes,
                             .worker_count = 4,
                             .loads = {load},
                             .seed = draw_entropy()};
  print_line("\n== For {} s, {} workers read batches of {} rows at Zipf {} while the hot rows are updated",
             load.seconds, options.worker_count, load.batch_size, load.zipf_exponent);
  const Verifier verifier({.row_count = kRowCount});
  BenchReport report;
  BATCHSTORE_RETURN_IF_ERROR(
      run_benchmark(options, verifier, [&](const BenchReport& result) { report = result; }));
  const auto get_field = [&](const char* key) { return report[key].get<double>(); };
  const double round_ms = 1000.0 / kDemoReadBudget;
  print_line(
      "{} rows read and {} written. Batch latency: p50 {:.1f} rounds, p99 {:.1f} rounds. Cache hits: "
      "{:.0f}%.",
      get_field("verified_rows"), get_field("written_rows"), get_field("batch_p50_ms") / round_ms,
      get_field("batch_p99_ms") / round_ms, 100 * get_field("cache_hit_rate"));
  print_line("Every row was checked: {} wrong, {} stale, {} failed batches.", get_field("wrong_rows"),
             get_field("stale_rows"), get_field("failed_batches"));
  if (get_field("wrong_rows") + get_field("stale_rows") + get_field("failed_batches") == 0)
    return absl::OkStatus();
  return make_failed_precondition("the skewed load failed: {}", report.value("first_error", "verification"));
}

std::string format_map_line(const std::vector<uint32_t>& counts, size_t first_server) {
  std::string line;
  for (size_t server = first_server; server < std::min(first_server + kMapColumns, counts.size()); ++server) {
    line += fmt::format("{:>3}", counts[server] == 0 ? "." : std::to_string(counts[server]));
  }
  return line;
}

void print_comparison(const HotRowResult& coded, const HotRowResult& replicated) {
  const auto print_row = [&](std::string_view label, const auto& get_value) {
    print_line("{:<32}{:>12}{:>12}", label, get_value(coded), get_value(replicated));
  };
  print_line("\n== Symbols that each server sent for the hot row, from the servers' audit logs");
  print_line("Both layouts may load copies of the row onto more servers; those loads are included.\n");
  print_line("{:^47}   {:^47}", "batch code", "3 replicas");
  for (size_t server = 0; server < coded.symbol_counts.size(); server += kMapColumns) {
    print_line("{:<47} | {}", format_map_line(coded.symbol_counts, server),
               format_map_line(replicated.symbol_counts, server));
  }
  print_line("\n{:<32}{:>12}{:>12}", "", "batch code", "3 replicas");
  print_row("servers used", [](const HotRowResult& result) {
    return std::ranges::count_if(result.symbol_counts, [](uint32_t count) { return count != 0; });
  });
  print_row("symbols sent", [](const HotRowResult& result) {
    return std::reduce(result.symbol_counts.begin(), result.symbol_counts.end());
  });
  print_row("most symbols from one server",
            [](const HotRowResult& result) { return std::ranges::max(result.symbol_counts); });
  print_row("rounds", [](const HotRowResult& result) { return result.round_count; });
  print_row("slowest worker, ms",
            [](const HotRowResult& result) { return result.slowest_latency / std::chrono::milliseconds(1); });
}

absl::StatusOr<HotRowResult> run_layout(uint32_t server_count, const std::optional<std::string>& code) {
  DemoCluster cluster;
  BATCHSTORE_RETURN_IF_ERROR(prepare_cluster(cluster, server_count, code));
  BATCHSTORE_ASSIGN_OR_RETURN(HotRowResult result,
                              read_hot_row(cluster.get_report().cluster_file, kHotRowWorkers, kHotRowId));
  print_line("{} workers asked for row {} at once, and all got the right bytes. Rounds used: {}.",
             kHotRowWorkers, kHotRowId, result.round_count);
  if (!code) BATCHSTORE_RETURN_IF_ERROR(run_skewed_load(cluster, server_count));
  return result;
}

}  // namespace

absl::Status run_demo(uint32_t server_count) {
  cancel_waits_on_signal();
  // A closed terminal or pipe must not end the process while nodes are running.
  for (const int signal_number : {SIGHUP, SIGPIPE}) static_cast<void>(std::signal(signal_number, SIG_IGN));
  const Duration start_time = get_steady_time();
  print_line("A server sends at most one symbol per round. Here a round is slowed down to {} ms.",
             1000 / kDemoReadBudget);
  print_line("\n== Starting {} server processes with the default code", server_count);
  BATCHSTORE_ASSIGN_OR_RETURN(const HotRowResult coded, run_layout(server_count, std::nullopt));
  print_line("\n== Starting {} server processes with 3 replicas", server_count);
  BATCHSTORE_ASSIGN_OR_RETURN(const HotRowResult replicated, run_layout(server_count, "replica3"));
  print_comparison(coded, replicated);
  print_line("\nBoth clusters are stopped and deleted. The demo took {:.0f} s.",
             convert_to_seconds(get_steady_time() - start_time));
  return absl::OkStatus();
}

}  // namespace batchstore
