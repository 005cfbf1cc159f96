// The load of `batchstore bench` on a whole cluster of production nodes, in simulated time.
#pragma once

#include "bench/histogram.h"
#include "bench/verifier.h"
#include "bench/workload.h"
#include "simulation/cluster/cpu_starvation.h"

namespace batchstore::simulation {

inline constexpr int kLatencyBoundRounds = 50;

// The fraction of time for which each process is paused, as on a host that is short of CPU time.
struct PauseOptions {
  double server_share = 0;
  double planner_share = 0;  // Coordinators and gateways.
  double client_share = 0;
  double max_pause_ms = 50;
};

struct TrialOptions {
  bool is_cold = false;  // The measurement includes the first third of the trial.
  // If not 0, the leader of group 0 is paused this long after the start, and until the end of the trial.
  Duration takeover_time{};
  Duration fault_time{};  // If not 0, the time from the start until schedule_faults begins.
};

// Covers the last two thirds of a trial, or all of a cold one. Rates are per round, and latencies in rounds.
struct TrialReport {
  bool has_passed = false;
  bool is_sustained = false;
  double row_rate = 0;  // Of verified rows.
  double p50_latency = 0;
  double p99_latency = 0;
  double max_latency = 0;
  double late_rounds = 0;    // The lookups above the latency bound, divided by the lookups per round.
  double burst_latency = 0;  // Of a burst's slowest lookup: the median over the bursts.
  double write_rate = 0;
  double write_p50_latency = 0;
  double write_p99_latency = 0;
  double machine_utilization = 0;  // The mean share of the packet rate, after limit_packet_rate.
  double token_rate = 0;
  double maintenance_rate = 0;
  double coded_read_rate = 0;
  double copy_read_rate = 0;
  double copy_load_rate = 0;
  double lent_round_rate = 0;
  double busy_rate = 0;
  // Per leader.
  double plan_rate = 0;
  double leader_message_rate = 0;  // From and to clients and gateways.
  double term_probe_rate = 0;
  // The mean share of a core, after add_processors.
  double leader_utilization = 0;
  double gateway_utilization = 0;
  // Of the busiest one.
  double max_leader_utilization = 0;
  double max_gateway_utilization = 0;
};

// Reports wrong rows, stale rows and a failed start to the cluster's monitor.
class SimulatedBench {
 public:
  // Creates an empty table and the workers.
  SimulatedBench(SimulatedCluster& cluster, const BenchOptions& options);

  // Makes coordinators and gateways pay for their packets and their work.
  void add_processors();
  // Puts the servers on machines that can each send and receive `packets_per_second`.
  void limit_packet_rate(double packets_per_second, uint32_t servers_per_machine);
  void start_pauses(const PauseOptions& options);
  void kill_servers(size_t count);
  TrialReport run_trial(const LoadOptions& load, const TrialOptions& options);

 private:
  struct Trial {
    Duration start_time{};
    Duration measurement_time{};
    Duration end_time{};
    SharedHistogram latency;
    SharedHistogram write_latency;
    uint64_t written_rows = 0;
    std::map<Duration, Duration> burst_latencies;  // By start time.
    uint64_t verified_rows = 0;
    int late_rounds = 0;
    uint64_t late_batches = 0;
    uint64_t batches_above_bound = 0;
    Duration max_latency{};
    bool has_failed = false;  // No further call starts.
  };

  void schedule_faults(Duration delay);
  // Sets the rates and latencies of the calls, which were measured for `duration`.
  void summarize_calls(const LoadOptions& load, Duration duration, TrialReport& report) const;
  void schedule_request(RequestSource source, ClientNode& client, RequestKind kind);
  void start_call(ClientNode& client, RequestKind kind, std::vector<int64_t> ids);
  void record_lookup(RequestKind kind, Duration start_time, size_t row_count);
  void record_write(Duration start_time);
  // Adds the nodes' counters, multiplied by `factor`, to the rates of `report`.
  void add_counters(double factor, TrialReport& report) const;
  std::vector<Duration> list_busy_times(std::span<const NodeConfig> nodes) const;
  double convert_to_rounds(Duration duration) const;

  SimulatedCluster& cluster_;
  EventQueue& events_ = cluster_.world.events;
  const BenchOptions& options_;
  const Verifier verifier_{{.row_count = options_.row_count, .is_sparse = true}};
  RandomSource tags_{options_.seed};
  CpuStarvation starvation_{cluster_, mix_bits(options_.seed)};
  TableSpec table_;
  uint32_t trial_count_ = 0;
  size_t pending_count_ = 0;  // Of scheduled requests and open calls.
  Trial trial_;
};

}  // namespace batchstore::simulation
