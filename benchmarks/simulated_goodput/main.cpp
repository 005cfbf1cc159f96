// Prints the goodput of the production leaders, servers and clients in simulated time. See docs/scheduler.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/goodput_search.h"
#include "bench/server_samples.h"
#include "protocol/row_record.h"
#include "server/state/delta_ledger.h"
#include "simulated_bench.h"

namespace batchstore::simulation {
namespace {

// Rates are per round and 480 servers, so that a workload is the same at any budget and size.
struct Workload {
  double zipf_exponent = 1.1;
  uint32_t batch_size = 64;
  double down_fraction = 0;
  double update_rate = 0;
  bool is_lock_step = false;
  double hot_shift_rounds = 0;
  uint32_t burst_row_count = 0;
};

const std::map<std::string, Workload> kWorkloads = {
    {"uniform", {.zipf_exponent = 0}},
    {"zipf0.6-batch4096", {.zipf_exponent = 0.6, .batch_size = 4096}},
    {"zipf0.99", {.zipf_exponent = 0.99}},
    {"zipf0.99-batch8", {.zipf_exponent = 0.99, .batch_size = 8}},
    {"zipf0.99-batch1", {.zipf_exponent = 0.99, .batch_size = 1}},
    {"zipf1.1", {}},
    {"zipf1.1-batch512", {.batch_size = 512}},
    {"zipf1.1-batch4096", {.batch_size = 4096}},
    {"zipf1.1-batch8", {.batch_size = 8}},
    {"zipf1.1-batch1", {.batch_size = 1}},
    {"zipf1.3", {.zipf_exponent = 1.3}},
    {"zipf1.3-batch4096", {.zipf_exponent = 1.3, .batch_size = 4096}},
    {"zipf1.3-batch8", {.zipf_exponent = 1.3, .batch_size = 8}},
    {"zipf1.3-batch1", {.zipf_exponent = 1.3, .batch_size = 1}},
    {"down", {.down_fraction = 0.05}},
    {"down-batch4096", {.batch_size = 4096, .down_fraction = 0.05}},
    {"lock-step", {.is_lock_step = true}},
    {"moving", {.hot_shift_rounds = 200}},
    {"updates", {.update_rate = 0.4}},
    {"updates10x", {.update_rate = 4}},
    {"burst1", {.burst_row_count = 1}},
    {"burst16", {.burst_row_count = 16}},
};
constexpr double kBurstIntervalRounds = 200.1;  // The fraction varies a burst's phase within its round.
constexpr double kBurstBackgroundLoad = 0.2;

struct Arguments {
  std::string workload = "zipf1.1";
  ClusterOptions cluster{.code = "simplex15,simplex15", .layout_server_count = 480, .read_budget = 500};
  BenchOptions bench{.client = {.cache_bytes = 0},
                     .row_count = 2'000'000'000,
                     .row_bytes = 16,
                     .worker_count = 300,
                     .seed = 1};
  double round_count = 3000;
  double round_trip_ms = 0.2;
  double load = 0;
  double initial_load = 0.95;
  double warmup_load = 0;
  double precision = 0.01;
  bool is_cold = false;
  bool counts_cpu_time = false;
  double takeover_round = 0;
  PauseOptions pauses;
  double packet_rate = 0;
  uint32_t servers_per_machine = 4;
  double fault_round = 0;
};

LoadOptions make_load(const Arguments& arguments, const ClusterConfig& config) {
  const Workload& workload = kWorkloads.at(arguments.workload);
  const double budget = config.read_budget;
  LoadOptions load{
      .zipf_exponent = workload.zipf_exponent,
      .batch_size = workload.batch_size,
      .update_rate = workload.update_rate * budget * static_cast<double>(config.servers.size()) / 480,
      .is_lock_step = workload.is_lock_step,
      .burst_seconds = workload.burst_row_count == 0 ? 0 : kBurstIntervalRounds / budget,
      .burst_row_count = workload.burst_row_count,
      .hot_shift_seconds = workload.hot_shift_rounds / budget,
      .finds_goodput = arguments.load == 0 && workload.burst_row_count == 0};
  load.seconds = arguments.round_count / budget;
  if (load.finds_goodput) load.seconds = std::max(load.seconds, ServerSamples::get_min_seconds(config, load));
  return load;
}

void print_trial(double load_fraction, const TrialReport& trial) {
  fmt::print(stderr,
             "load={:.3f} {} rows={:.0f} p50={:.1f} p99={:.1f} max={:.0f} late_rounds={:.0f} "
             "sustained={} tokens={:.1f} maintenance={:.1f} "
             "coded={:.1f} copy_reads={:.1f} copy_loads={:.2f} lent={:.1f} busy={:.2f} plans={:.1f} "
             "leader_messages={:.2f} term_probes={:.2f} leader_cpu={:.2f} max_leader_cpu={:.2f} "
             "gateway_cpu={:.2f} max_gateway_cpu={:.2f} machine_packets={:.2f} "
             "writes={:.2f} write_p50={:.0f} write_p99={:.0f}\n",
             load_fraction, trial.has_passed ? "passed" : "failed", trial.row_rate, trial.p50_latency,
             trial.p99_latency, trial.max_latency, trial.late_rounds, trial.is_sustained, trial.token_rate,
             trial.maintenance_rate, trial.coded_read_rate, trial.copy_read_rate, trial.copy_load_rate,
             trial.lent_round_rate, trial.busy_rate, trial.plan_rate, trial.leader_message_rate,
             trial.term_probe_rate, trial.leader_utilization, trial.max_leader_utilization,
             trial.gateway_utilization, trial.max_gateway_utilization, trial.machine_utilization,
             trial.write_rate, trial.write_p50_latency, trial.write_p99_latency);
}

void print_evictions(SimulatedCluster& cluster) {
  Links& links = cluster.world.links;
  for (GroupId group = 0; group < cluster.config.group_count; ++group) {
    const GroupView view = cluster.get_view(group);
    const auto is_healthy_but_evicted = [&](const Member& member) {
      return member.state != MemberState::kInSync &&
             links.can_reach(links.get_host(kMetadataHost),
                             links.get_host(cluster.servers[member.server].get_name()));
    };
    fmt::print(stderr, "group={} term={} in_sync={} healthy_out_of_sync={}\n", group, view.term,
               view.get_positions(MemberState::kInSync).size(),
               std::ranges::count_if(view.members, is_healthy_but_evicted));
  }
}

// Returns the result as text.
std::string measure_workload(const Arguments& arguments, SimulatedCluster& cluster) {
  SimulatedBench bench(cluster, arguments.bench);
  const auto server_count = static_cast<double>(cluster.servers.size());
  const double down_count = std::round(kWorkloads.at(arguments.workload).down_fraction * server_count);
  if (arguments.counts_cpu_time) bench.add_processors();
  if (arguments.packet_rate != 0)
    bench.limit_packet_rate(arguments.packet_rate, arguments.servers_per_machine);
  bench.kill_servers(static_cast<size_t>(down_count));
  if (cluster.monitor.get_violation()) return {};
  bench.start_pauses(arguments.pauses);
  LoadOptions load = make_load(arguments, cluster.config);
  const double roofline = (server_count - down_count) / estimate_distinct_fraction(arguments.bench, load);
  const auto run_trial = [&](double fraction) {
    load.rate = fraction * roofline * cluster.config.read_budget;
    const TrialReport trial = bench.run_trial(
        load, {arguments.is_cold, convert_to_duration(arguments.takeover_round / cluster.config.read_budget),
               convert_to_duration(arguments.fault_round / cluster.config.read_budget)});
    print_trial(fraction, trial);
    if (arguments.fault_round != 0) print_evictions(cluster);
    return trial;
  };
  if (arguments.warmup_load != 0) {
    LoadOptions warmup = load;
    warmup.seconds /= 3;
    warmup.rate = arguments.warmup_load * roofline * cluster.config.read_budget;
    print_trial(arguments.warmup_load, bench.run_trial(warmup, {.is_cold = true}));
  }
  if (load.burst_seconds != 0) {
    return fmt::format("{:.1f} rounds per burst",
                       run_trial(arguments.load == 0 ? kBurstBackgroundLoad : arguments.load).burst_latency);
  }
  double goodput = 0;
  GoodputSearch search(load.finds_goodput ? arguments.initial_load : arguments.load, 0.01,
                       arguments.precision);
  while (const std::optional<double> fraction = search.get_next_rate()) {
    const TrialReport trial = run_trial(*fraction);
    if (trial.has_passed) goodput = trial.row_rate;
    if (!load.finds_goodput) break;
    search.record_trial(trial.has_passed ? TrialResult::kPassed : TrialResult::kFailed);
  }
  return fmt::format("{:.0f} rows per round, {:.1f}% of the token roofline of {:.0f}", goodput,
                     100 * goodput / roofline, roofline);
}

void add_options(CLI::App& app, Arguments& arguments) {
  app.option_defaults()->always_capture_default();
  app.add_option("workload", arguments.workload, "Zipf 1.1 in batches of 64, unless its name differs")
      ->check(CLI::IsMember(kWorkloads));
  app.add_option("--code", arguments.cluster.code, "Layout");
  app.add_option("--cache-bytes", arguments.bench.client.cache_bytes, "Limit of each cache");
  app.add_option("--hot-copy-bytes", arguments.cluster.limits.hot_copy_bytes,
                 "Per server; 0 turns copies off");
  app.add_option("--gateways", arguments.cluster.gateway_count, "With 0, clients ask the leaders");
  app.add_option("--planner-threads", arguments.cluster.planners.thread_count, "With 0, no plan is drafted");
  app.add_flag("--count-cpu", arguments.counts_cpu_time, "Give each coordinator and gateway one core");
  app.add_flag("--cold", arguments.is_cold, "Include the warm-up in the measurement");
  app.add_option("--seed", arguments.bench.seed, "Selects the hot rows, the killed servers and all delays");
  for (CLI::Option* option :
       {app.add_option("--server-pauses", arguments.pauses.server_share,
                       "Fraction of time that each server is paused"),
        app.add_option("--planner-pauses", arguments.pauses.planner_share,
                       "The same for coordinators and gateways"),
        app.add_option("--client-pauses", arguments.pauses.client_share, "The same for clients")}) {
    option->check(CLI::Range(0.0, 0.95));
  }
  app.add_option("--max-pause-ms", arguments.pauses.max_pause_ms, "Pauses are log-uniform from 1 ms to this")
      ->check(CLI::Range(1.0, 10000.0));
  for (CLI::Option* option :
       {app.add_option("--servers", arguments.cluster.layout_server_count, "Server count, spares included"),
        app.add_option("--read-budget", arguments.cluster.read_budget, "Symbols per second and server"),
        app.add_option("--workers", arguments.bench.worker_count, "Client count"),
        app.add_option("--workers-per-host", arguments.bench.workers_per_host, "Clients that share a cache"),
        app.add_option("--packet-rate", arguments.packet_rate,
                       "Packets that a server's machine can send and receive per second"),
        app.add_option("--servers-per-machine", arguments.servers_per_machine, "They share --packet-rate"),
        app.add_option("--rows", arguments.bench.row_count, "Rows in the table"),
        app.add_option("--rounds", arguments.round_count, "Length of a trial, of which a third is warm-up"),
        app.add_option("--round-trip-ms", arguments.round_trip_ms, "Mean network round trip"),
        app.add_option("--takeover-round", arguments.takeover_round,
                       "Pause a leader in this round of a trial"),
        app.add_option("--fault-round", arguments.fault_round,
                       "Fail 10% of the servers, a gateway and a leader, this many rounds apart"),
        app.add_option("--load", arguments.load, "Run one trial at this fraction of the roofline"),
        app.add_option("--warmup-load", arguments.warmup_load,
                       "First run a third of a trial at this fraction"),
        app.add_option("--initial-load", arguments.initial_load, "Start the search at this fraction"),
        app.add_option("--precision", arguments.precision, "Relative precision of the search")}) {
    option->check(CLI::PositiveNumber);
  }
}

int run_benchmark(int argc, char** argv) {
  CLI::App app("Measures goodput with the production leaders, servers and clients, in simulated time");
  Arguments arguments;
  add_options(app, arguments);
  CLI11_PARSE(app, argc, argv);
  ClusterOptions& options = arguments.cluster;
  const auto layout = make_layout(options.code, options.layout_server_count);
  if (!layout.ok()) return app.exit(CLI::ValidationError("--code", std::string(layout.status().message())));
  const uint32_t position_count = (*layout)->get_parameters().position_count;
  options.spares_per_group =
      options.layout_server_count % position_count / (options.layout_server_count / position_count);
  options.timing.replacement_delay = std::chrono::hours(1);
  options.limits.symbol_cache_bytes = 256 << 10;  // A larger cache takes whole huge pages on every server.
  // The rows are small, but a server must retain no more of their deltas than of 4 KiB rows.
  const auto get_delta_bytes = [](size_t row_bytes) {
    return DeltaLedger::kOverheadBytes + get_record_bytes(row_bytes);
  };
  options.limits.retained_delta_bytes = options.limits.retained_delta_bytes / get_delta_bytes(4096) *
                                        get_delta_bytes(arguments.bench.row_bytes);
  SimulatedCluster cluster(arguments.bench.seed, options);
  NetworkOptions& network = cluster.world.links.get_options();
  network.datagram_capacity = 8944;
  network.min_delay = convert_to_duration(arguments.round_trip_ms / 4000);
  network.max_delay = 3 * network.min_delay;
  const std::string result = measure_workload(arguments, cluster);
  if (const std::optional<std::string>& violation = cluster.monitor.get_violation()) {
    fmt::print(stderr, "{}\n", *violation);
    return 1;
  }
  fmt::print("{}: {}\n", arguments.workload, result);
  return 0;
}

}  // namespace
}  // namespace batchstore::simulation

int main(int argc, char** argv) { return batchstore::simulation::run_benchmark(argc, argv); }
