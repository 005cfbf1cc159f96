#include "bench/benchmark.h"

#include <cmath>
#include <utility>

#include "bench/goodput_search.h"
#include "bench/server_samples.h"
#include "bench/worker_pool.h"
#include "cluster/status/cluster_session.h"
#include "common/errors.h"
#include "config/cluster_layout.h"

namespace batchstore {
namespace {

// Lets every worker receive a phase before it starts.
constexpr Duration kStartDelay = std::chrono::milliseconds(20);
constexpr Duration kStartDelayPerWorker = std::chrono::microseconds(200);
constexpr double kCapacityProbeSeconds = 0.5;
// A trial at a low rate is extended to this many batches. The limit on that sets the lowest rate.
constexpr double kMinTrialBatches = 20;
constexpr double kMaxExtendedTrialSeconds = 10;
constexpr Duration kStatusTimeout = std::chrono::milliseconds(200);
constexpr double kInitialRooflineFraction = 0.96;
constexpr double kAbortLateFraction = 0.02;  // Twice what a p99 allows.

// Returns a short closed loop whose throughput is near the goodput.
LoadOptions make_capacity_probe(LoadOptions load) {
  load.seconds = kCapacityProbeSeconds;
  load.in_flight = 2;
  return load;
}

TrialResult classify_trial(const BenchReport& trial, const LoadOptions& load) {
  if (!trial["passed"]) return TrialResult::kFailed;
  return trial["batch_p99_ms"] <= load.latency_bound_ms / 2 ? TrialResult::kPassedWithMargin
                                                            : TrialResult::kPassed;
}

class Benchmark {
 public:
  Benchmark(const BenchOptions& options, const Verifier& verifier)
      : options_(options), measurements_(options), context_{options, verifier, measurements_} {}

  absl::Status start_workers() {
    BATCHSTORE_RETURN_IF_ERROR(pool_.start_workers());
    BATCHSTORE_ASSIGN_OR_RETURN(
        cluster_, ClusterSession::open(options_.cluster_file, Role::kAdministrator, kStatusTimeout));
    BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool, find_pool(cluster_->get_config(), options_.pool));
    config_ = narrow_config(cluster_->get_config(), get_operation_group(cluster_->get_config(), pool));
    if (has_roofline()) query_servers();  // Opens the connections before the clock starts.
    return absl::OkStatus();
  }

  // `start_at` is a Unix time, or 0 for now.
  absl::StatusOr<BenchReport> measure_load(const LoadOptions& load, double start_at) {
    BATCHSTORE_RETURN_IF_ERROR(run_warmup(load));
    Phase phase{load};
    if (start_at != 0) {
      const Duration delay = convert_to_duration(start_at) - get_wall_time();
      if (delay < Duration{}) {
        return make_failed_precondition("--start-at passed {:.3f} s before the workers were ready",
                                        -convert_to_seconds(delay));
      }
      phase.start_time = get_steady_time() + delay;
    }
    BATCHSTORE_ASSIGN_OR_RETURN(BenchReport report,
                                load.finds_goodput ? find_goodput(load) : run_phase(phase));
    report["wrong_rows"] = std::exchange(wrong_rows_, 0);
    report["stale_rows"] = std::exchange(stale_rows_, 0);
    report["workers"] = options_.worker_count;
    report["seed"] = options_.seed;
    if (options_.observed_row_count != 0) report["observations"] = describe_observations(context_.verifier);
    return report;
  }

 private:
  // Of several machines only the first samples the servers, since the queries of all would add to the load.
  bool has_roofline() const {
    return config_.read_budget != 0 && !options_.trace && options_.first_worker == 0;
  }

  std::vector<ServerStatus> query_servers() {
    std::vector<Node> nodes = list_nodes(cluster_->get_config());
    std::erase_if(nodes, [&](const Node& node) {
      return node.role != NodeRole::kServer || config_.get_pool_id(node.config->group) != config_.own_pool;
    });
    std::vector<ServerStatus> servers;
    for (const NodeReply& reply : cluster_->get_client().query_status(nodes)) {
      if (reply.ok()) servers.push_back(std::get<ServerStatus>(*reply));
    }
    return servers;
  }

  absl::StatusOr<BenchReport> run_phase(Phase phase, const std::function<void()>& on_poll = nullptr) {
    measurements_.clear();
    phase.index = phase_count_++;
    if (phase.start_time == Duration{}) {
      phase.start_time = get_steady_time() + kStartDelay + kStartDelayPerWorker * options_.worker_count;
    }
    ServerSamples samples(config_, phase.load);
    BATCHSTORE_RETURN_IF_ERROR(pool_.run_phase(phase, [&] {
      if (on_poll) on_poll();
      const Duration time = get_steady_time() - phase.start_time;
      if ((has_roofline() || phase.load.finds_goodput) && samples.is_due(time))
        samples.add_sample(time, query_servers());
    }));
    wrong_rows_ += measurements_.get_totals().verdict.wrong_rows;
    stale_rows_ += measurements_.get_totals().verdict.stale_rows;
    BenchReport report = make_phase_report(context_, phase);
    if (const std::optional<bool> is_sustained = samples.check_sustained())
      report["sustained"] = *is_sustained;
    if (has_roofline() && samples.get_token_capacity() != 0) {
      const double roofline = samples.get_token_capacity() / estimate_distinct_fraction(options_, phase.load);
      report["token_roofline"] = std::round(roofline);
      report["roofline_fraction"] =
          std::round(report["rows_per_second"].get<double>() / roofline * 1e3) / 1e3;
      report["server_tokens_per_second"] = std::round(samples.get_token_rate());
    }
    return report;
  }

  absl::Status run_warmup(LoadOptions load) {
    if (load.warmup_seconds == 0) return absl::OkStatus();
    if (load.finds_goodput) load = make_capacity_probe(load);
    if (load.warmup_in_flight != 0) load.in_flight = load.warmup_in_flight;
    load.seconds = load.warmup_seconds;
    return run_phase({load}).status();
  }

  // A trial is aborted as soon as it cannot pass, so that it leaves little backlog to drain.
  absl::StatusOr<BenchReport> run_trial(const LoadOptions& load) {
    Totals& totals = measurements_.get_totals();
    const double burst_rate = load.burst_seconds == 0 ? 0 : options_.worker_count / load.burst_seconds;
    const double expected_batches = (load.rate / load.batch_size + burst_rate) * load.seconds;
    const auto abort_if_failed = [&] {
      const auto late_batches = static_cast<double>(load_atomically(totals.late_batches));
      if (late_batches > kAbortLateFraction * expected_batches + 1 ||
          load_atomically(totals.error_count) != 0) {
        raise_atomically(totals.is_aborted, 1);
      }
    };
    BATCHSTORE_ASSIGN_OR_RETURN(BenchReport trial, run_phase({load}, abort_if_failed));
    trial["passed"] = totals.is_aborted == 0 && totals.error_count == 0 && totals.verified_rows != 0 &&
                      trial.value("sustained", false) &&
                      totals.batch_latency.get_quantile_ms(0.99) <= load.latency_bound_ms;
    fmt::print(stderr, "trial at {:.0f} rows/s: p99 {} ms, {}{}\n", load.rate, trial["batch_p99_ms"].dump(),
               trial["passed"] ? "passed" : "failed",
               trial.value("sustained", true) ? "" : " (retained deltas grew)");
    return trial;
  }

  // Returns the report of the fastest trial that passed, or of the last trial if none did.
  absl::StatusOr<BenchReport> find_goodput(LoadOptions load) {
    if (load.rate == 0) {
      BATCHSTORE_ASSIGN_OR_RETURN(const BenchReport probe, run_phase({make_capacity_probe(load)}));
      load.rate = probe["rows_per_second"];
      // Small lookups need more than the probe's concurrency to saturate a cluster.
      if (cluster_->get_config().limits.hot_copy_bytes != 0) {
        load.rate = std::max(load.rate, kInitialRooflineFraction * probe.value("token_roofline", 0.0));
      }
    }
    const double seconds =
        std::max(load.seconds, ServerSamples::get_min_seconds(cluster_->get_config(), load));
    const double min_trial_rows = kMinTrialBatches * load.batch_size;
    const double min_rate = min_trial_rows / std::max(seconds, kMaxExtendedTrialSeconds);
    GoodputSearch search(std::max(load.rate, min_rate), min_rate, load.goodput_precision);
    BenchReport best = {{"passed", false}};
    BenchReport trials = BenchReport::array();
    while (const std::optional<double> rate = search.get_next_rate()) {
      load.rate = *rate;
      load.seconds = std::max(seconds, min_trial_rows / *rate);
      BATCHSTORE_ASSIGN_OR_RETURN(BenchReport trial, run_trial(load));
      search.record_trial(classify_trial(trial, load));
      BenchReport& summary = trials.emplace_back();
      for (const char* key : {"offered_rate", "passed", "batch_p99_ms", "failed_batches", "cache_hit_rate"}) {
        summary[key] = trial[key];
      }
      if (trial["passed"] || !best["passed"]) best = std::move(trial);
    }
    best["goodput"] = best["passed"] ? best["rows_per_second"].get<double>() : 0.0;
    if (!best["passed"] && has_roofline()) best["roofline_fraction"] = 0.0;
    best["latency_bound_ms"] = load.latency_bound_ms;
    best["trials"] = std::move(trials);
    return best;
  }

  const BenchOptions& options_;
  Measurements measurements_;
  BenchContext context_;
  WorkerPool pool_{context_};
  std::unique_ptr<ClusterSession> cluster_;
  ClusterConfig config_;  // Narrowed to the pool of the table.
  uint32_t phase_count_ = 0;
  uint64_t wrong_rows_ = 0;
  uint64_t stale_rows_ = 0;
};

}  // namespace

absl::Status run_benchmark(const BenchOptions& options, const Verifier& verifier,
                           const std::function<void(const BenchReport&)>& on_report) {
  Benchmark benchmark(options, verifier);
  BATCHSTORE_RETURN_IF_ERROR(benchmark.start_workers());
  double start_at = options.start_at;
  for (const LoadOptions& load : options.loads) {
    BATCHSTORE_ASSIGN_OR_RETURN(const BenchReport report,
                                benchmark.measure_load(load, std::exchange(start_at, 0)));
    on_report(report);
  }
  return absl::OkStatus();
}

}  // namespace batchstore
