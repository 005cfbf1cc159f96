#include "simulation/simulate/simulation.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "config/cluster_layout.h"
#include "config/read_budget.h"
#include "simulation/cluster/final_checks.h"
#include "simulation/simulate/cluster_expansion.h"
#include "simulation/simulate/fault_response_monitor.h"
#include "simulation/simulate/random_options.h"

namespace batchstore::simulation {
namespace {

using namespace std::chrono_literals;

// With only survivable faults, a call must finish in this time although the faults outlast it.
constexpr Duration kSurvivableTimeout = 5s;

void check_queue_bounds(SimulatedCluster& cluster) {
  const ReadBudget limits(cluster.config);
  Random& random = cluster.world.events.get_random();
  const ServerNode& server = cluster.servers[random.draw_index(cluster.servers.size())];
  if (const uint64_t count = server.get_status().queued_reads; count > limits.queued_reads) {
    cluster.monitor.report_violation(fmt::format("{} has {} queued reads", server.get_name(), count));
  }
}

void run_faults(SimulatedCluster& cluster, Duration duration) {
  const Duration end_time = cluster.world.events.get_time() + duration;
  while (cluster.world.events.get_time() < end_time && !cluster.monitor.get_violation()) {
    cluster.world.events.run_for(5ms);
    check_queue_bounds(cluster);
  }
}

bool run_phase(SimulatedCluster& cluster, Workload& workload, ClusterExpansion& expansion,
               DiskArchive& archive, FaultMode mode) {
  static constexpr std::array kModeNames = {"unlimited", "rollback", "survivable", "outage"};
  spdlog::info("phase with {} faults", kModeNames.at(static_cast<size_t>(mode)));
  Random& random = cluster.world.events.get_random();
  FaultInjector faults(cluster, workload, archive, mode);
  if (mode == FaultMode::kSurvivable) {
    if (!faults.can_fail_metadata())
      expansion.start_steps();  // It restarts leaders, and a takeover needs etcd.
    // A write queue below the valid range takes one write at a time, and each may wait for an eviction.
    const bool has_write_capacity = cluster.config.limits.queued_write_bytes >= 64U << 10U;
    workload.start_workers(
        {kSurvivableTimeout, kSurvivableTimeout, true, has_write_capacity && !faults.can_fail_metadata()});
    run_faults(cluster, random.draw_duration(1s, 3s));
    workload.stop_workers();  // Before the faults end.
  } else {
    expansion.start_steps();
    workload.start_workers({random.draw_element({10ms, 500ms}), 5s});
    run_faults(cluster, random.draw_duration(1s, 5s) * (mode == FaultMode::kOutage ? 2 : 1));
  }
  check_histories(cluster);
  spdlog::info("ending all faults");
  // Members must return while the workload still runs.
  if (!faults.end_faults() || !expansion.wait_for_started_steps() ||
      !cluster.wait_until_in_sync(kRecoveryTimeout) || !workload.stop_workers()) {
    return false;
  }
  spdlog::info("checking rows and symbols");
  ClientNode& client = cluster.clients[random.draw_index(cluster.clients.size())];
  if (!cluster.wait_until_in_sync(kRecoveryTimeout) || !workload.check_snapshots(client) ||
      !check_all_rows(cluster, client) || !workload.check_optimizer_state(client) ||
      !workload.check_keys(client) || !workload.check_writes_succeed()) {
    return false;
  }
  faults.restart_corrupted_servers();
  return check_stored_symbols(cluster, client) && workload.check_snapshot_symbols(client);
}

bool run_fault_free_phase(SimulatedCluster& cluster, Workload& workload) {
  spdlog::info("phase without faults");
  FaultResponseMonitor monitor(cluster);
  workload.start_workers(
      {kSurvivableTimeout, kSurvivableTimeout, /*must_reads_succeed=*/true, /*must_writes_finish=*/true});
  run_faults(cluster, cluster.world.events.get_random().draw_duration(500ms, 2s));
  if (!workload.stop_workers() || !cluster.wait_until_in_sync(kRecoveryTimeout)) return false;
  monitor.check_counters();
  return check_histories(cluster);
}

// The group is retired in a further phase, unless the faults prevent that. Its nodes are removed under load.
bool finish_group_removal(SimulatedCluster& cluster, Workload& workload,
                          absl::FunctionRef<bool()> run_next_phase) {
  GroupRemoval& removal = *workload.get_group_removal();
  ClientNode& client = cluster.clients.front();
  if (!removal.empty_group(client) || !run_next_phase() || !removal.retire_group(client)) return false;
  spdlog::info("phase without the removed group");
  workload.start_workers({kSurvivableTimeout, kSurvivableTimeout, /*must_reads_succeed=*/true});
  removal.remove_nodes();
  run_faults(cluster, cluster.world.events.get_random().draw_duration(1s, 3s));
  return workload.stop_workers() && check_stored_symbols(cluster, client) &&
         workload.check_optimizer_state(client) && workload.check_keys(client) &&
         workload.check_writes_succeed();
}

// Stops a minority of each group's first members before the first epoch. An import could exceed the eviction
// limit, so the table is created.
bool start_degraded(SimulatedCluster& cluster, Workload& workload) {
  Random& random = cluster.world.events.get_random();
  for (GroupId group = 0; group < cluster.config.group_count; ++group) {
    const LayoutParameters parameters =
        make_pool_layout(cluster.config, cluster.config.get_pool_id(group)).value()->get_parameters();
    const size_t first_server =
        std::ranges::find(cluster.config.servers, group, &NodeConfig::group) - cluster.config.servers.begin();
    std::vector<size_t> positions(parameters.position_count);
    std::iota(positions.begin(), positions.end(), 0);
    size_t minority = (positions.size() - 1) / 2;
    if (!parameters.is_replicated) {
      // A view change needs fewer unreachable members than the distance, besides the evicted ones.
      const size_t eviction_limit = parameters.distance - parameters.fault_limit - 1;
      minority = std::min(minority, eviction_limit + parameters.distance - 1);
    }
    random.shuffle_elements(positions);
    const size_t absent_count = random.draw_boolean(0.5) ? minority : random.draw_integer(0, minority);
    for (const size_t position : std::span(positions).first(absent_count)) {
      ServerNode& server = cluster.servers[first_server + position];
      spdlog::info("start without {}", server.get_name());
      server.crash();
    }
  }
  return workload.add_initial_table(/*is_imported=*/false);
}

bool start_in_sync(SimulatedCluster& cluster, Workload& workload) {
  return cluster.wait_until_in_sync(kRecoveryTimeout) &&
         workload.add_initial_table(/*is_imported=*/cluster.world.events.get_random().draw_boolean(0.5)) &&
         cluster.wait_until_in_sync(kRecoveryTimeout);
}

uint64_t count_successful_operations(const SimulatedCluster& cluster) {
  uint64_t count = 0;
  for (const RecordedTable& table : cluster.tables) {
    for (const auto& [id, row] : table.rows) {
      count += std::ranges::count(row.operations, history::Outcome::kOk, &history::RowOperation::outcome);
    }
  }
  return count;
}

}  // namespace

SimulationResult run_simulation(uint64_t seed, const SimulationOptions& options) {
  const ClusterOptions cluster_options = draw_cluster_options(seed, options.layout);
  SimulatedCluster cluster(seed, cluster_options);
  spdlog::info("seed {}: {}", seed, describe_options(cluster_options));
  draw_environment(cluster);
  Random& random = cluster.world.events.get_random();
  Workload workload(cluster, /*uses_optimizer_state=*/seed % 4 == 3, /*uses_keys=*/seed % 4 == 2);
  ClusterExpansion expansion(cluster);
  DiskArchive archive;
  using enum FaultMode;
  bool is_passing =
      options.mode.value_or(kOutage) == kOutage && random.draw_boolean(0.15)
          ? start_degraded(cluster, workload) && run_phase(cluster, workload, expansion, archive, kOutage)
          : start_in_sync(cluster, workload) &&
                (!random.draw_boolean(0.25) || run_fault_free_phase(cluster, workload));
  const auto run_next_phase = [&] {
    const FaultMode mode =
        random.draw_element({kUnlimited, kUnlimited, kUnlimited, kRollback, kSurvivable, kOutage});
    return run_phase(cluster, workload, expansion, archive, options.mode.value_or(mode));
  };
  for (uint64_t count = random.draw_integer(1, 3); count > 0 && is_passing; --count)
    is_passing = run_next_phase();
  if (is_passing && workload.get_group_removal() != nullptr)
    finish_group_removal(cluster, workload, run_next_phase);
  return {cluster.monitor.get_violation().value_or(""), cluster.world.events.get_digest(),
          count_successful_operations(cluster), cluster.world.events.get_time()};
}

}  // namespace batchstore::simulation
