#include "simulation/simulate/simulation.h"

#include <spdlog/spdlog.h>

#include "simulation/cluster/final_checks.h"
#include "simulation/simulate/random_options.h"

namespace batchstore::simulation {
namespace {

using namespace std::chrono_literals;

// With only survivable faults, a call must finish in this time although the faults outlast it.
constexpr Duration kSurvivableTimeout = 5s;

void check_queue_bounds(SimulatedCluster& cluster) {
  const Limits& limits = cluster.config.limits;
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

bool run_phase(SimulatedCluster& cluster, Workload& workload, DiskArchive& archive, FaultMode mode) {
  static constexpr std::array kModeNames = {"unlimited", "rollback", "survivable"};
  spdlog::info("phase with {} faults", kModeNames.at(static_cast<size_t>(mode)));
  Random& random = cluster.world.events.get_random();
  FaultInjector faults(cluster, workload, archive, mode);
  if (mode == FaultMode::kSurvivable) {
    // With unstable_commits = 2, a group commits about five writes a second, which is less than the demand.
    const bool has_write_capacity = cluster.config.limits.unstable_commits > 2;
    workload.start_workers(
        {kSurvivableTimeout, kSurvivableTimeout, true, has_write_capacity && !faults.can_fail_metadata()});
    run_faults(cluster, random.draw_duration(1s, 3s));
    workload.stop_workers();  // Before the faults end.
  } else {
    workload.start_workers({random.draw_element({10ms, 500ms}), 5s});
    run_faults(cluster, random.draw_duration(1s, 5s));
  }
  check_histories(cluster);
  spdlog::info("ending all faults");
  // Members must return while the workload still runs.
  if (!faults.end_faults() || !cluster.wait_until_in_sync(kRecoveryTimeout) || !workload.stop_workers()) {
    return false;
  }
  spdlog::info("checking rows and symbols");
  ClientNode& client = cluster.clients[random.draw_index(cluster.clients.size())];
  if (!cluster.wait_until_in_sync(kRecoveryTimeout) || !check_all_rows(cluster, client) ||
      !workload.check_writes_succeed()) {
    return false;
  }
  faults.restart_corrupted_servers();
  return check_stored_symbols(cluster, client);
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
  Workload workload(cluster);
  DiskArchive archive;
  bool is_passing = cluster.wait_until_in_sync(kRecoveryTimeout) &&
                    workload.add_initial_table(/*is_imported=*/random.draw_boolean(0.5)) &&
                    cluster.wait_until_in_sync(kRecoveryTimeout);
  for (uint64_t count = random.draw_integer(1, 3); count > 0 && is_passing; --count) {
    using enum FaultMode;
    const FaultMode mode = random.draw_element({kUnlimited, kUnlimited, kUnlimited, kRollback, kSurvivable});
    is_passing = run_phase(cluster, workload, archive, options.mode.value_or(mode));
  }
  return {cluster.monitor.get_violation().value_or(""), cluster.world.events.get_digest(),
          count_successful_operations(cluster), cluster.world.events.get_time()};
}

}  // namespace batchstore::simulation
