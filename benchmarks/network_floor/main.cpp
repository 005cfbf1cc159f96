// The latency that a network alone gives a lookup: the same round trips, fan-out and bytes over bare UDP,
// with no planning, read budget, storage, encryption or verification. See docs/bench.md.
#include <fmt/core.h>
#include <netdb.h>

#include <cstring>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/bench_options.h"
#include "bench/phase_report.h"
#include "bench/random.h"
#include "network_floor/floor_server.h"
#include "network_floor/floor_worker.h"

namespace batchstore::reference {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(10);

sockaddr_in resolve_ipv4_address(const std::string& text) {
  const size_t separator = text.rfind(':');
  if (separator == std::string::npos) throw std::runtime_error(fmt::format("{} is not HOST:PORT", text));
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  const int error = getaddrinfo(text.substr(0, separator).c_str(), &text[separator + 1], &hints, &results);
  if (error != 0) throw std::runtime_error(fmt::format("cannot resolve {}: {}", text, gai_strerror(error)));
  sockaddr_in address{};
  std::memcpy(&address, results->ai_addr, sizeof address);
  freeaddrinfo(results);
  return address;
}

// `start_at` is a Unix time, or 0 for now.
BenchReport measure_floor(const FloorOptions& options, double start_at) {
  const Duration delay = start_at == 0 ? Duration{} : convert_to_duration(start_at) - get_wall_time();
  if (delay < Duration{}) {
    throw std::runtime_error(fmt::format("--start-at passed {:.3f} s ago", -convert_to_seconds(delay)));
  }
  const Duration start_time = get_steady_time() + delay;
  const Duration wall_start_time = get_wall_time() + delay;
  const SharedMemoryArray<FloorTotals> shared_totals(1);
  FloorTotals& totals = shared_totals[0];
  ProcessGroup workers;
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    workers.start_process([&, seed = draw_entropy()] {
      run_floor_worker(options, seed, start_time, totals);
      add_atomically(totals.finished_workers, 1);
      pause();
    });
  }
  std::this_thread::sleep_for(delay + convert_to_duration(options.seconds));
  while (load_atomically(totals.finished_workers) < options.worker_count) {
    workers.check_running();
    std::this_thread::sleep_for(kPollInterval);
  }
  const double seconds = convert_to_seconds(get_steady_time() - start_time);
  const uint64_t batch_count = totals.batch_latency.get_sample_count();
  const uint64_t completed_rows = totals.completed_batches * options.batch_size;
  BenchReport report = {{"rows_per_second", static_cast<double>(completed_rows) / seconds},
                        {"offered_rate", options.rate},
                        {"workers", options.worker_count},
                        {"start_time", convert_to_seconds(wall_start_time)},
                        {"seconds", seconds},
                        {"batches", batch_count},
                        {"failed_batches", totals.failed_batches},
                        {"requested_rows", batch_count * options.batch_size},
                        {"verified_rows", completed_rows},
                        {"tokens", totals.distinct_rows},
                        {"repeated_requests", totals.repeated_requests},
                        {"client_cpu_seconds", workers.get_cpu_seconds()}};
  add_latency("batch", totals.batch_latency, /*has_histogram=*/true, report);
  return report;
}

int run_floor(int argc, char** argv) {
  CLI::App app("Measures the latency of a lookup's messages over bare UDP between machines.");
  app.require_subcommand(1)->option_defaults()->always_capture_default();

  std::string listen_address;
  CLI::App& serve =
      *app.add_subcommand("serve", "Answer requests, in the place of one server or coordinator");
  serve.add_option("ADDRESS", listen_address, "HOST:PORT to listen on")->required();

  FloorOptions options;
  std::vector<std::string> coordinators;
  std::vector<std::string> servers;
  double start_at = 0;
  const CLI::Range seconds_range(0.001, 86400.0);
  CLI::App& load = *app.add_subcommand("load", "Generate load and print a JSON report");
  load.add_option("--coordinators", coordinators, "HOST:PORT,...")->required()->delimiter(',');
  load.add_option("--servers", servers, "HOST:PORT,...")->required()->delimiter(',');
  load.add_option("--rows", options.row_count, "Rows in the table")->required()->check(CLI::Range(1.0, 1e15));
  load.add_option("--rate", options.rate, "Requested rows per second")
      ->required()
      ->check(CLI::Range(1.0, 1e8));
  load.add_option("--row-bytes", options.row_bytes, "Size of a row")->check(CLI::Range(16, 32768));
  load.add_option("--batch", options.batch_size, "Ids per lookup")->check(CLI::Range(1, 1024));
  load.add_option("--zipf", options.zipf_exponent, "Zipf exponent of the ids")->check(CLI::Range(0.0, 10.0));
  load.add_option("--workers", options.worker_count, "Client processes")->check(CLI::Range(1, 4096));
  load.add_option("--seconds", options.seconds, "Duration of the run")->check(seconds_range);
  load.add_option("--timeout", options.timeout_seconds, "Seconds before a lookup fails")
      ->check(seconds_range);
  load.add_option("--retry", options.retry_seconds, "Seconds before a request is repeated")
      ->check(seconds_range);
  load.add_option("--start-at", start_at, "Unix time at which the run starts")->check(CLI::Range(0.0, 4e9));

  return run_main(app, argc, argv, [&] {
    if (serve.parsed()) serve_datagrams(resolve_ipv4_address(listen_address));
    std::ranges::transform(coordinators, std::back_inserter(options.coordinators), resolve_ipv4_address);
    std::ranges::transform(servers, std::back_inserter(options.servers), resolve_ipv4_address);
    fmt::print("{}\n", measure_floor(options, start_at).dump());
  });
}

}  // namespace
}  // namespace batchstore::reference

int main(int argc, char** argv) { return batchstore::reference::run_floor(argc, argv); }
