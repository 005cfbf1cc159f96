#include "experiment.h"

#include <numeric>

#include "bench/random.h"
#include "simulation/cluster/cpu_starvation.h"

namespace batchstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr TableOptions kTable{.row_count = 4'000'000, .dimension = 4};
constexpr size_t kBatchSize = 64;
constexpr Duration kTimeout = 5s;
constexpr Duration kSampleInterval = 100ms;
constexpr double kMaxPauseShare = 0.6;

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

class Experiment {
 public:
  explicit Experiment(const ExperimentOptions& options)
      : options_(options),
        cluster_(options.seed, {.code = options.code, .read_budget = options.read_budget}),
        random_(options.seed),
        ranks_(kTable.row_count, options.zipf_exponent) {}

  ExperimentResult run() {
    if (start_cluster()) measure_load();
    result_.violation = cluster_.monitor.get_violation().value_or("");
    return result_;
  }

 private:
  struct RowCall {
    std::vector<int64_t> ids;
    Buffer rows = Buffer(ids.size() * get_row_bytes(kTable));
  };
  struct Counters {
    uint64_t rows = 0;
    uint64_t lookups = 0;
    uint64_t symbols = 0;
    uint64_t leader_busy = 0;
    uint64_t server_busy = 0;
    uint64_t hedges = 0;
  };

  bool start_cluster() {
    cluster_.world.links.get_options().datagram_capacity = 8944;
    for (ServerNode& server : cluster_.servers) server.get_disk().get_behavior().cache_miss_probability = 0;
    while (cluster_.clients.size() < options_.client_count) {
      cluster_.add_client({.cache_bytes = options_.cache_bytes});
    }
    if (!cluster_.wait_until_quiescent(kTimeout)) return false;
    const auto table = cluster_.run_call<Result<TableSpec>>(
        [&](TableCallback on_complete) {
          cluster_.clients[0].start_creation("rows", kTable, kTimeout, std::move(on_complete));
        },
        2 * kTimeout);
    if (!table.ok()) {
      cluster_.monitor.report_violation(table.get_status().message);
      return false;
    }
    table_ = *table;
    for (ClientNode& client : cluster_.clients) {
      client.get_core().open_connections(get_deadline(client), [](const Status&) {});
    }
    events_.run_for(500ms);
    return cluster_.wait_until_quiescent(kTimeout);
  }

  // The same seed selects the same servers, whatever the cluster has drawn so far.
  std::vector<ServerId> select_servers(uint64_t stream, size_t count) const {
    std::vector<ServerId> servers(cluster_.servers.size());
    std::iota(servers.begin(), servers.end(), 0);
    Random(derive_seed(options_.seed, stream)).shuffle_elements(servers);
    servers.resize(std::min(count, servers.size()));
    return servers;
  }

  void degrade_machines() {
    Links& links = cluster_.world.links;
    links.get_options().min_delay = to_duration(options_.round_trip_ms / 4000);
    links.get_options().max_delay = 3 * links.get_options().min_delay;
    const std::vector<ServerId> servers = select_servers(0, cluster_.servers.size());
    for (size_t index = 0; index < servers.size() && options_.pause_share > 0; ++index) {
      // The quantiles of an exponential distribution.
      const double weight =
          -std::log((static_cast<double>(index) + 0.5) / static_cast<double>(servers.size()));
      const double share = options_.has_even_pauses ? options_.pause_share
                                                    : std::min(weight * options_.pause_share, kMaxPauseShare);
      starvation_.start_pauses(cluster_.servers[servers[index]], share,
                               to_duration(options_.max_pause_ms / 1000));
    }
    for (const ServerId server : select_servers(1, options_.limited_count)) {
      starvation_.limit_frame_rate(server, options_.limited_rate);
    }
    for (const ServerId server : select_servers(2, options_.distant_count)) {
      links.get_host(cluster_.servers[server].get_name()).extra_delay =
          to_duration(options_.distant_ms / 2000);
    }
  }

  void measure_load() {
    degrade_machines();
    start_time_ = events_.get_time() + to_duration(options_.warmup_seconds);
    end_time_ = start_time_ + to_duration(options_.seconds);
    schedule_arrival(options_.row_rate / kBatchSize, &Experiment::start_lookup);
    if (options_.update_rate > 0) schedule_arrival(options_.update_rate, &Experiment::start_update);
    events_.run_for(start_time_ - events_.get_time());
    for (const ServerId server : select_servers(3, options_.killed_count)) cluster_.servers[server].crash();

    const Counters first = read_counters();
    sample_cluster_until_end();
    const Counters last = read_counters();
    result_.completed_row_rate =
        static_cast<double>((last.lookups - first.lookups) * kBatchSize) / options_.seconds;
    result_.symbols_per_row =
        static_cast<double>(last.symbols - first.symbols) / static_cast<double>(last.rows - first.rows);
    result_.leader_busy_count = last.leader_busy - first.leader_busy;
    result_.server_busy_count = last.server_busy - first.server_busy;
    result_.hedge_count = last.hedges - first.hedges;
    if (!events_.run_until([&] { return open_call_count_ == 0; }, 2 * kTimeout)) {
      cluster_.monitor.report_violation("a call did not complete after its deadline");
    }
  }

  void sample_cluster_until_end() {
    size_t sample_count = 0;
    size_t slow_count = 0;
    for (; events_.get_time() < end_time_; ++sample_count) {
      events_.run_for(std::min(kSampleInterval, end_time_ - events_.get_time()));
      for (const ServerNode& server : cluster_.servers) {
        result_.max_queued_reads = std::max(result_.max_queued_reads, server.get_status().queued_reads);
      }
      for (const CoordinatorNode& node : cluster_.coordinators) slow_count += node.get_status().slow.size();
    }
    result_.mean_slow_count = static_cast<double>(slow_count) / static_cast<double>(sample_count);
  }

  Counters read_counters() {
    Counters counters = completed_;
    for (const ServerNode& server : cluster_.servers) {
      counters.symbols += server.get_status().symbols_served;
      counters.server_busy += server.get_status().busy_replies;
    }
    for (const CoordinatorNode& node : cluster_.coordinators)
      counters.leader_busy += node.get_status().busy_replies;
    for (ClientNode& client : cluster_.clients)
      counters.hedges += client.get_core().get_statistics().hedged_reads;
    return counters;
  }

  // Calls `start_call` as a Poisson process with `rate` arrivals per second, until end_time_.
  void schedule_arrival(double rate, void (Experiment::*start_call)(ClientNode&)) {
    events_.schedule_after(to_duration(-std::log1p(-random_.draw_fraction()) / rate), [=, this] {
      if (events_.get_time() >= end_time_) return;
      (this->*start_call)(cluster_.clients[random_.draw_below(cluster_.clients.size())]);
      schedule_arrival(rate, start_call);
    });
  }

  // Draws `id_count` ids, and keeps those of the simulated group.
  std::shared_ptr<RowCall> draw_call(size_t id_count) {
    std::vector<int64_t> ids;
    for (; id_count > 0; --id_count) {
      const uint64_t rank = ranks_.draw_rank(random_);
      if (rank % options_.group_count != 0) continue;
      ids.push_back(static_cast<int64_t>(derive_seed(options_.seed, rank) % kTable.row_count));
    }
    return std::make_shared<RowCall>(RowCall{std::move(ids)});
  }

  void start_lookup(ClientNode& client) {
    const std::shared_ptr<RowCall> call = draw_call(kBatchSize);
    client.get_core().get_rows(
        table_, call->ids, call->rows, {}, get_deadline(client),
        [this, call, on_complete = track_call(call, result_.lookup_latency)](const Status& status) mutable {
          completed_.lookups += status.ok() ? 1 : 0;
          completed_.rows += status.ok() ? call->ids.size() : 0;
          on_complete(status);
        });
  }

  void start_update(ClientNode& client) {
    const std::shared_ptr<RowCall> call = draw_call(1);
    if (call->ids.empty()) return;
    for (std::byte& byte : call->rows) byte = static_cast<std::byte>(random_.draw_bits());
    client.get_core().write_rows(table_, WriteKind::kPut, call->ids, call->rows, 0, {}, get_deadline(client),
                                 track_call(call, result_.write_latency));
  }

  // Returns the callback of a call that starts now. It keeps the buffers of `call` alive.
  StatusCallback track_call(std::shared_ptr<RowCall> call, SharedHistogram& latency) {
    ++open_call_count_;
    return [this, call = std::move(call), &latency, call_time = events_.get_time()](const Status& status) {
      --open_call_count_;
      if (call_time < start_time_) return;
      latency.add_sample(events_.get_time() - call_time);
      result_.failed_call_count += status.ok() ? 0 : 1;
    };
  }

  static Duration get_deadline(ClientNode& client) {
    return client.get_process()->get_runtime().get_time() + kTimeout;
  }

  const ExperimentOptions& options_;
  SimulatedCluster cluster_;
  EventQueue& events_ = cluster_.world.events;
  CpuStarvation starvation_{cluster_, mix_bits(options_.seed)};
  RandomSource random_;
  ZipfDistribution ranks_;
  TableSpec table_;
  Duration start_time_{};
  Duration end_time_{};
  size_t open_call_count_ = 0;
  Counters completed_;
  ExperimentResult result_;
};

}  // namespace

ExperimentResult run_experiment(const ExperimentOptions& options) { return Experiment(options).run(); }

}  // namespace batchstore::simulation
