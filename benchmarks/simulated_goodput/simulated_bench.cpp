#include "simulated_bench.h"

#include <fmt/core.h>

#include <climits>
#include <numeric>

#include "bench/row_content.h"
#include "bench/server_samples.h"
#include "placement/rotation.h"

namespace batchstore::simulation {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(30);
// A trial is aborted once this fraction of its lookups is late.
constexpr double kMaxLateFraction = 0.01;
constexpr int kLateRoundsOutsideSearch = 10'000;

constexpr Duration kEtcdElectionDuration = std::chrono::milliseconds(500);
constexpr Duration kEtcdHedgeInterval = std::chrono::milliseconds(50);

// Work is charged by the bytes of the messages. See journal/gateways.md and planner-threads.md for the
// measurements.
constexpr Processor::Costs kLeaderCosts{.packet = std::chrono::microseconds(10), .kibibyte = Duration(8500)};
constexpr Processor::Costs kGatewayCosts{.packet = std::chrono::microseconds(10), .kibibyte = Duration(2500)};

}  // namespace

SimulatedBench::SimulatedBench(SimulatedCluster& cluster, const BenchOptions& options)
    : cluster_(cluster), options_(options) {
  for (ServerNode& server : cluster.servers) server.get_disk().get_behavior().cache_miss_probability = 0;
  for (uint32_t worker = 0; worker < options.worker_count; ++worker) {
    worker % options.workers_per_host == 0 ? cluster.add_client(options.client)
                                           : cluster.add_client_beside(cluster.clients.back());
    // As a real client does, it then gets the topology once instead of from every leader.
    cluster.clients.back().restart_with_config({.coordinators = cluster.config.coordinators});
  }
  if (!cluster.wait_until_quiescent(kTimeout)) return;
  const TableOptions table_options{.row_count = options.row_count, .dimension = options.row_bytes / 4};
  const auto table = cluster.run_call<Result<TableSpec>>(
      [&](TableCallback on_table) {
        cluster.clients[0].start_creation("bench", table_options, kTimeout, std::move(on_table));
      },
      2 * kTimeout);
  if (!table.ok()) {
    cluster.monitor.report_violation(table.get_status().message);
    return;
  }
  table_ = *table;
  for (ClientNode& client : cluster.clients) {
    client.get_core().open_connections(client.get_process()->get_runtime().get_time() + kTimeout,
                                       [](const Status&) {});
  }
  events_.run_for(std::chrono::milliseconds(300));
}

void SimulatedBench::add_processors() {
  Links& links = cluster_.world.links;
  for (const Node& node : cluster_.coordinators)
    links.get_host(node.get_name()).processor = std::make_shared<Processor>(kLeaderCosts);
  for (const Node& node : cluster_.gateways)
    links.get_host(node.get_name()).processor = std::make_shared<Processor>(kGatewayCosts);
}

void SimulatedBench::limit_packet_rate(double packets_per_second, uint32_t servers_per_machine) {
  std::vector<std::shared_ptr<Processor>> machines(
      divide_rounding_up(cluster_.servers.size(), size_t{servers_per_machine}));
  for (auto& machine : machines) {
    machine = std::make_shared<Processor>(
        Processor::Costs{.packet = convert_to_duration(0.5 / packets_per_second)});
  }
  for (size_t index = 0; const Node& server : cluster_.servers)
    cluster_.world.links.get_host(server.get_name()).processor = machines[index++ % machines.size()];
}

void SimulatedBench::start_pauses(const PauseOptions& options) {
  const auto pause_nodes = [&](auto& nodes, double share) {
    if (share == 0) return;
    for (Node& node : nodes)
      starvation_.start_pauses(node, share, convert_to_duration(options.max_pause_ms / 1000));
  };
  pause_nodes(cluster_.servers, options.server_share);
  pause_nodes(cluster_.coordinators, options.planner_share);
  pause_nodes(cluster_.gateways, options.planner_share);
  pause_nodes(cluster_.clients, options.client_share);
}

void SimulatedBench::kill_servers(size_t count) {
  const RowPermutation servers(cluster_.servers.size(), options_.seed);
  for (size_t index = 0; index < count; ++index) cluster_.servers[servers.get_id(index)].crash();
  if (count != 0) events_.run_for(cluster_.config.timing.eviction_timeout * 5 / 4);
}

// 5% of the servers lose power, and 5% are cut off. After each further `delay`, a gateway and then a leader
// lose power. etcd then holds an election, for the longest time that its timeout allows.
void SimulatedBench::schedule_faults(Duration delay) {
  events_.schedule_after(delay, [this] {
    const RowPermutation servers(cluster_.servers.size(), options_.seed);
    for (size_t index = 0; index < cluster_.servers.size() / 10; ++index) {
      ServerNode& server = cluster_.servers[servers.get_id(index)];
      index % 2 == 0 ? server.lose_power() : cluster_.world.links.isolate_host(server.get_name());
    }
  });
  events_.schedule_after(2 * delay, [this] {
    if (!cluster_.gateways.empty()) cluster_.gateways[0].lose_power();
  });
  events_.schedule_after(3 * delay, [this] {
    if (CoordinatorNode* const leader = cluster_.find_leader(0)) leader->lose_power();
    cluster_.world.metadata.is_available = false;
    cluster_.world.metadata.request_timeout = kEtcdHedgeInterval;
    events_.schedule_after(kEtcdElectionDuration, [this] { cluster_.world.metadata.is_available = true; });
  });
}

TrialReport SimulatedBench::run_trial(const LoadOptions& load, const TrialOptions& options) {
  const Phase phase{load, trial_count_++};
  const Duration now = events_.get_time();
  trial_ = {now, options.is_cold ? now : now + phase.get_duration() / 3, now + phase.get_duration()};
  CoordinatorNode* const leader = options.takeover_time == Duration{} ? nullptr : cluster_.find_leader(0);
  if (leader != nullptr) events_.schedule_after(options.takeover_time, [leader] { leader->pause(); });
  trial_.late_rounds = load.finds_goodput ? kLatencyBoundRounds : kLateRoundsOutsideSearch;
  if (options.fault_time != Duration{}) {
    trial_.late_rounds = INT_MAX;
    schedule_faults(options.fault_time);
  }
  for (uint32_t worker = 0; worker < options_.worker_count; ++worker) {
    for (const RequestKind kind : {RequestKind::kRead, RequestKind::kWrite, RequestKind::kBurst}) {
      schedule_request(make_request_source(options_, phase, worker, kind), cluster_.clients[worker], kind);
    }
  }
  events_.run_for(trial_.measurement_time - now);

  TrialReport report;
  const Duration duration = trial_.end_time - trial_.measurement_time;
  const double max_late_batches =
      kMaxLateFraction * load.rate / load.batch_size * convert_to_seconds(duration);
  ServerSamples samples(cluster_.config, load);
  add_counters(-1 / convert_to_rounds(duration), report);
  const std::vector<Duration> leader_busy_times = list_busy_times(cluster_.config.coordinators);
  const std::vector<Duration> gateway_busy_times = list_busy_times(cluster_.config.gateways);
  while (events_.get_time() < trial_.end_time) {
    if (samples.is_due(events_.get_time() - now)) {
      std::vector<ServerStatus> servers;
      for (ServerNode& server : cluster_.servers) {
        if (server.get_process() != nullptr) servers.push_back(server.get_status());
      }
      samples.add_sample(events_.get_time() - now, servers);
    }
    if (load.burst_seconds == 0 && static_cast<double>(trial_.late_batches) > max_late_batches)
      trial_.has_failed = true;
    events_.run_for(cluster_.config.get_round_duration());
  }
  add_counters(1 / convert_to_rounds(duration), report);
  const auto find_max_utilization = [&](std::span<const NodeConfig> nodes,
                                        std::span<const Duration> start_times) {
    Duration max_time{};
    for (size_t index = 0; const Duration time : list_busy_times(nodes))
      max_time = std::max(max_time, time - start_times[index++]);
    return convert_to_seconds(max_time) / convert_to_seconds(duration);
  };
  report.max_leader_utilization = find_max_utilization(cluster_.config.coordinators, leader_busy_times);
  report.max_gateway_utilization = find_max_utilization(cluster_.config.gateways, gateway_busy_times);
  if (!events_.run_until([&] { return pending_count_ == 0; }, 2 * kTimeout)) {
    cluster_.monitor.report_violation("a call did not complete after its deadline");
  }
  if (leader != nullptr) leader->resume();
  if (load.finds_goodput) events_.run_for(4 * cluster_.config.timing.delta_retention);

  summarize_calls(load, duration, report);
  report.is_sustained = samples.check_sustained().value_or(false);
  report.has_passed = !trial_.has_failed && report.is_sustained && report.p99_latency <= kLatencyBoundRounds;
  return report;
}

void SimulatedBench::summarize_calls(const LoadOptions& load, Duration duration, TrialReport& report) const {
  const auto get_quantile = [&](const SharedHistogram& latency, double quantile) {
    return convert_to_rounds(convert_to_duration(latency.get_quantile_ms(quantile) / 1000));
  };
  report.row_rate = static_cast<double>(trial_.verified_rows) / convert_to_rounds(duration);
  report.p50_latency = get_quantile(trial_.latency, 0.5);
  report.p99_latency = get_quantile(trial_.latency, 0.99);
  report.write_rate = static_cast<double>(trial_.written_rows) / convert_to_rounds(duration);
  report.write_p50_latency = get_quantile(trial_.write_latency, 0.5);
  report.write_p99_latency = get_quantile(trial_.write_latency, 0.99);
  report.max_latency = convert_to_rounds(trial_.max_latency);
  report.late_rounds = static_cast<double>(trial_.batches_above_bound) * load.batch_size *
                       cluster_.config.read_budget / load.rate;
  std::vector<Duration> bursts;
  for (const auto& [time, latency] : trial_.burst_latencies) bursts.push_back(latency);
  std::ranges::sort(bursts);
  if (!bursts.empty()) report.burst_latency = convert_to_rounds(bursts[bursts.size() / 2]);
}

void SimulatedBench::schedule_request(RequestSource source, ClientNode& client, RequestKind kind) {
  Request request;
  if (trial_.has_failed || !source(request)) return;
  ++pending_count_;
  events_.schedule_after(
      trial_.start_time + request.time - events_.get_time(),
      [this, &client, kind, source = std::move(source), ids = std::move(request.ids)]() mutable {
        start_call(client, kind, std::move(ids));
        schedule_request(std::move(source), client, kind);
      });
}

void SimulatedBench::start_call(ClientNode& client, RequestKind kind, std::vector<int64_t> ids) {
  struct Call {
    Buffer rows;
    std::vector<int64_t> ids;
    std::vector<uint64_t> minimum_versions = std::vector<uint64_t>(ids.size());
    std::vector<uint64_t> versions = minimum_versions;
  };
  const auto call = std::make_shared<Call>(Call{Buffer(ids.size() * options_.row_bytes), std::move(ids)});
  verifier_.get_minimum_versions(call->ids, call->minimum_versions);
  const uint64_t tag = tags_.draw_bits() | 2U;
  const auto finish_call = [this, call, kind, tag, start_time = events_.get_time()](const Status& status) {
    --pending_count_;
    if (!status.ok()) {
      trial_.has_failed = true;
      fmt::print(stderr, "a call failed: {}\n", status.message);
      return;
    }
    const CallRecord record{call->ids, call->minimum_versions, call->versions};
    const Verdict verdict = kind == RequestKind::kWrite ? verifier_.check_write(record, tag)
                                                        : verifier_.check_read(record, call->rows);
    if (verdict.wrong_rows + verdict.stale_rows != 0)
      cluster_.monitor.report_violation("a row is wrong or stale");
    kind == RequestKind::kWrite ? record_write(start_time)
                                : record_lookup(kind, start_time, call->ids.size());
  };
  const Duration deadline = client.get_process()->get_runtime().get_time() + kTimeout;
  if (kind == RequestKind::kWrite) {
    fill_row(call->ids.front(), tag, call->rows);
    client.get_core().write_rows(table_, WriteKind::kPut, call->ids, call->rows, 0, call->versions, deadline,
                                 finish_call);
  } else {
    client.get_core().get_rows(table_, call->ids, call->rows, call->versions, deadline, finish_call);
  }
}

void SimulatedBench::record_lookup(RequestKind kind, Duration start_time, size_t row_count) {
  const Duration now = events_.get_time();
  if (now >= trial_.measurement_time && now < trial_.end_time) trial_.verified_rows += row_count;
  if (start_time < trial_.measurement_time) return;
  trial_.latency.add_sample(now - start_time);
  if (convert_to_rounds(now - start_time) > trial_.late_rounds) ++trial_.late_batches;
  if (convert_to_rounds(now - start_time) > kLatencyBoundRounds) ++trial_.batches_above_bound;
  trial_.max_latency = std::max(trial_.max_latency, now - start_time);
  if (kind == RequestKind::kBurst) trial_.burst_latencies[start_time] = now - start_time;
}

void SimulatedBench::record_write(Duration start_time) {
  const Duration now = events_.get_time();
  if (now >= trial_.measurement_time && now < trial_.end_time) ++trial_.written_rows;
  if (start_time >= trial_.measurement_time) trial_.write_latency.add_sample(now - start_time);
}

void SimulatedBench::add_counters(double factor, TrialReport& report) const {
  const auto add_count = [&](double& rate, uint64_t count) { rate += factor * static_cast<double>(count); };
  for (const ServerNode& server : cluster_.servers) {
    const ServerStatus status = server.get_status();
    add_count(report.token_rate, status.symbols_served + status.maintenance_tokens);
    add_count(report.maintenance_rate, status.maintenance_tokens);
  }
  const auto add_busy_time = [&](double& utilization, const Node& node, size_t node_count) {
    if (const auto& processor = cluster_.world.links.get_host(node.get_name()).processor)
      utilization += factor * convert_to_rounds(processor->get_busy_time()) / static_cast<double>(node_count);
  };
  for (const Node& server : cluster_.servers)
    add_busy_time(report.machine_utilization, server, cluster_.servers.size());
  for (const Node& gateway : cluster_.gateways)
    add_busy_time(report.gateway_utilization, gateway, cluster_.gateways.size());
  for (const CoordinatorNode& coordinator : cluster_.coordinators) {
    add_busy_time(report.leader_utilization, coordinator, cluster_.config.group_count);
    const CoordinatorStatus status = coordinator.get_status();
    add_count(report.coded_read_rate, status.coded_reads);
    add_count(report.copy_read_rate, status.copy_reads);
    add_count(report.copy_load_rate, status.copy_loads);
    add_count(report.lent_round_rate, status.lent_rounds);
    add_count(report.busy_rate, status.busy_replies);
    add_count(report.plan_rate, status.plan_requests / cluster_.config.group_count);
    add_count(report.leader_message_rate,
              (status.plan_request_batches + status.plan_batches) / cluster_.config.group_count);
    add_count(report.term_probe_rate, status.term_probes / cluster_.config.group_count);
  }
}

std::vector<Duration> SimulatedBench::list_busy_times(std::span<const NodeConfig> nodes) const {
  std::vector<Duration> times;
  for (const NodeConfig& node : nodes) {
    if (const auto& processor = cluster_.world.links.get_host(node.name).processor)
      times.push_back(processor->get_busy_time());
  }
  return times;
}

double SimulatedBench::convert_to_rounds(Duration duration) const {
  return convert_to_seconds(duration) * cluster_.config.read_budget;
}

}  // namespace batchstore::simulation
