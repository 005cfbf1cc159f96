// Prints lookup latency in simulated time, with servers that pause or are CPU-bound. See docs/scheduler.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "code/layout.h"
#include "experiment.h"

namespace batchstore::simulation {
namespace {

void add_options(CLI::App& app, ExperimentOptions& options) {
  app.option_defaults()->always_capture_default();
  const auto add_positive = [&](const char* name, auto& value, const char* description) {
    app.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  const auto add_number = [&](const char* name, auto& value, const char* description) {
    app.add_option(name, value, description)->check(CLI::NonNegativeNumber);
  };
  app.add_option("--code", options.code, "Layout of the simulated group")->check([](const std::string& code) {
    return std::string(make_layout(code, 0).status().message());
  });
  add_number("--read-budget", options.read_budget, "Symbols per second and server; 0 means no limit");
  add_number("--seed", options.seed, "Selects the hot rows, the affected servers and all delays");
  add_number("--warmup", options.warmup_seconds, "Simulated seconds of load before the measurement");
  add_positive("--seconds", options.seconds, "Simulated seconds of measurement");
  add_positive("--groups", options.group_count, "Groups that share the load; the hottest is simulated");
  add_positive("--rate", options.row_rate, "Requested rows per second, in batches of 64");
  add_number("--update-rate", options.update_rate, "Puts per second, on the same hot rows");
  add_number("--zipf", options.zipf_exponent, "Skew of lookups and puts");
  add_positive("--clients", options.client_count, "Client count");
  add_number("--cache-bytes", options.cache_bytes, "Row cache of each client; a row has 16 bytes");
  add_number("--round-trip-ms", options.round_trip_ms, "Mean network round trip");
  app.add_option("--pause-share", options.pause_share, "Mean fraction of time for which a server is paused")
      ->check(CLI::Range(0.0, 0.95));
  app.add_flag("--even-pauses", options.has_even_pauses, "Equal shares, instead of exponential up to 0.6");
  app.add_option("--max-pause-ms", options.max_pause_ms, "Pauses are log-uniform from 1 ms to this")
      ->check(CLI::Range(1.0, 10000.0));
  add_number("--limited", options.limited_count, "Servers whose sockets are read at --limited-rate");
  add_positive("--limited-rate", options.limited_rate, "Client frames per second");
  add_number("--distant", options.distant_count, "Servers whose round trips are --distant-ms longer");
  add_number("--distant-ms", options.distant_ms, "Added round-trip time");
  add_number("--killed", options.killed_count, "Servers that crash at the end of the warm-up");
}

int run_benchmark(int argc, char** argv) {
  CLI::App app("Runs the production client, leader and servers of one group in simulated time");
  ExperimentOptions options;
  add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  const ExperimentResult result = run_experiment(options);
  if (!result.violation.empty()) {
    fmt::print(stderr, "{}\n", result.violation);
    return 1;
  }
  fmt::print(
      "rows/s={:.0f} p50_ms={:.1f} p99_ms={:.1f} write_p99_ms={:.0f} failed={} symbols/row={:.3f} "
      "max_queue={} slow={:.1f} leader_busy={} server_busy={} hedges={}\n",
      result.completed_row_rate, result.lookup_latency.get_quantile_ms(0.5),
      result.lookup_latency.get_quantile_ms(0.99), result.write_latency.get_quantile_ms(0.99),
      result.failed_call_count, result.symbols_per_row, result.max_queued_reads, result.mean_slow_count,
      result.leader_busy_count, result.server_busy_count, result.hedge_count);
  return 0;
}

}  // namespace
}  // namespace batchstore::simulation

int main(int argc, char** argv) { return batchstore::simulation::run_benchmark(argc, argv); }
