#include "bench/benchmark.h"

#include "bench/goodput_search.h"
#include "bench/worker_pool.h"
#include "config/errors.h"

namespace batchstore {
namespace {

// Lets every worker receive a phase before it starts.
constexpr Duration kStartDelay = std::chrono::milliseconds(20);
constexpr Duration kStartDelayPerWorker = std::chrono::microseconds(200);
constexpr double kCapacityProbeSeconds = 0.5;
constexpr uint32_t kCapacityProbeRows = 128;  // In flight per worker.
constexpr double kMinTrialBatches = 20;

class Benchmark {
 public:
  Benchmark(const BenchOptions& options, const Verifier& verifier)
      : options_(options), measurements_(options), context_{options, verifier, measurements_} {}

  absl::StatusOr<BenchReport> run_phases() {
    BATCHSTORE_RETURN_IF_ERROR(pool_.start_workers());
    const Duration duration =
        options_.trace ? options_.trace->duration : convert_to_duration(options_.seconds);
    Phase phase{.duration = duration, .rate = options_.rate, .in_flight = options_.in_flight};
    BATCHSTORE_RETURN_IF_ERROR(run_warmup(phase));
    if (options_.start_at != 0) {
      const Duration delay = convert_to_duration(options_.start_at) - get_wall_time();
      if (delay < Duration{}) {
        return make_failed_precondition("--start-at passed {:.3f} s before the workers were ready",
                                        -convert_to_seconds(delay));
      }
      phase.start_time = get_steady_time() + delay;
    }
    BATCHSTORE_ASSIGN_OR_RETURN(BenchReport report,
                                options_.finds_goodput ? find_goodput(phase) : run_phase(phase));
    report["wrong_rows"] = wrong_rows_;
    report["stale_rows"] = stale_rows_;
    report["workers"] = options_.worker_count;
    report["seed"] = options_.seed;
    if (options_.observed_row_count != 0) report["observations"] = describe_observations(context_.verifier);
    return report;
  }

 private:
  absl::StatusOr<BenchReport> run_phase(Phase phase, const std::function<void()>& on_poll = nullptr) {
    measurements_.clear();
    phase.index = phase_count_++;
    if (phase.start_time == Duration{}) {
      phase.start_time = get_steady_time() + kStartDelay + kStartDelayPerWorker * options_.worker_count;
    }
    BATCHSTORE_RETURN_IF_ERROR(pool_.run_phase(phase, on_poll));
    wrong_rows_ += measurements_.get_totals().verdict.wrong_rows;
    stale_rows_ += measurements_.get_totals().verdict.stale_rows;
    return make_phase_report(context_, phase);
  }

  Phase make_closed_loop(double seconds) const {
    const uint32_t in_flight = std::max(kCapacityProbeRows / options_.batch_size, 1U);
    return {.duration = convert_to_duration(seconds), .in_flight = in_flight};
  }

  absl::Status run_warmup(Phase phase) {
    if (options_.warmup_seconds == 0) return absl::OkStatus();
    if (options_.finds_goodput) phase = make_closed_loop(0);
    if (options_.warmup_in_flight != 0) phase = {.in_flight = options_.warmup_in_flight};
    phase.duration = convert_to_duration(options_.warmup_seconds);
    return run_phase(phase).status();
  }

  // A trial is aborted as soon as it cannot pass, so that it leaves little backlog to drain.
  absl::StatusOr<BenchReport> run_trial(const Phase& phase) {
    Totals& totals = measurements_.get_totals();
    const double expected_batches = phase.rate * options_.seconds / options_.batch_size;
    const auto abort_if_failed = [&] {
      const auto late_batches = static_cast<double>(load_atomically(totals.late_batches));
      if (late_batches > std::max(0.05 * expected_batches, 1.0 * options_.worker_count) ||
          load_atomically(totals.error_count) != 0) {
        raise_atomically(totals.is_aborted, 1);
      }
    };
    BATCHSTORE_ASSIGN_OR_RETURN(BenchReport trial, run_phase(phase, abort_if_failed));
    trial["passed"] = totals.is_aborted == 0 && totals.error_count == 0 && totals.verified_rows != 0 &&
                      totals.batch_latency.get_quantile_ms(0.99) <= options_.latency_bound_ms;
    fmt::print(stderr, "trial at {:.0f} rows/s: p99 {} ms, {}\n", phase.rate, trial["batch_p99_ms"].dump(),
               trial["passed"] ? "passed" : "failed");
    return trial;
  }

  // Returns the report of the fastest trial that passed, or of the last trial if none did.
  absl::StatusOr<BenchReport> find_goodput(Phase phase) {
    if (phase.rate == 0) {
      BATCHSTORE_ASSIGN_OR_RETURN(const BenchReport probe,
                                  run_phase(make_closed_loop(kCapacityProbeSeconds)));
      phase.rate = probe["rows_per_second"];
    }
    const double min_rate = kMinTrialBatches * options_.batch_size / options_.seconds;
    GoodputSearch search(std::max(phase.rate, min_rate), min_rate, options_.goodput_precision);
    BenchReport best = {{"passed", false}};
    BenchReport trials = BenchReport::array();
    while (const std::optional<double> rate = search.get_next_rate()) {
      phase.rate = *rate;
      BATCHSTORE_ASSIGN_OR_RETURN(BenchReport trial, run_trial(phase));
      search.record_trial(trial["passed"]);
      BenchReport& summary = trials.emplace_back();
      for (const char* key : {"offered_rate", "passed", "batch_p99_ms", "failed_batches", "cache_hit_rate"}) {
        summary[key] = trial[key];
      }
      if (trial["passed"] || !best["passed"]) best = std::move(trial);
    }
    best["goodput"] = best["passed"] ? best["rows_per_second"].get<double>() : 0.0;
    best["latency_bound_ms"] = options_.latency_bound_ms;
    best["trials"] = std::move(trials);
    return best;
  }

  const BenchOptions& options_;
  Measurements measurements_;
  BenchContext context_;
  WorkerPool pool_{context_};
  uint32_t phase_count_ = 0;
  uint64_t wrong_rows_ = 0;
  uint64_t stale_rows_ = 0;
};

}  // namespace

absl::StatusOr<BenchReport> run_benchmark(const BenchOptions& options, const Verifier& verifier) {
  return Benchmark(options, verifier).run_phases();
}

}  // namespace batchstore
