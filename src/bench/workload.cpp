#include "bench/workload.h"

#include <algorithm>
#include <cmath>

#include "bench/random.h"

namespace batchstore {
namespace {

// Draws the requests of one kind for one worker.
class SyntheticSource {
 public:
  SyntheticSource(const BenchOptions& options, const Phase& phase, uint32_t worker, RequestKind kind)
      : options_(options),
        phase_(phase),
        kind_(kind),
        common_seed_(derive_seed(options.seed, phase.index)),
        // All workers draw the same bursts.
        random_(derive_seed(derive_seed(common_seed_, static_cast<uint64_t>(kind)),
                            kind == RequestKind::kBurst ? 0 : uint64_t{options.first_worker} + worker)),
        zipf_exponent_(
            kind == RequestKind::kWrite && phase.load.has_uniform_updates ? 0 : phase.load.zipf_exponent) {}

  bool operator()(Request& request) {
    const std::optional<Duration> time = draw_time();
    if (!time || *time >= phase_.get_duration()) return false;
    request.time = *time;
    request.ids.resize(get_request_size());
    for (int64_t& id : request.ids) id = static_cast<int64_t>(draw_rank());
    if (zipf_exponent_ == 0 && kind_ != RequestKind::kBurst) return true;  // A permutation changes nothing.
    const RowPermutation rows(
        options_.row_count,
        get_hot_set_seed(is_closed_loop() ? get_steady_time() - phase_.start_time : *time));
    for (int64_t& id : request.ids) id = static_cast<int64_t>(rows.get_id(static_cast<uint64_t>(id)));
    return true;
  }

 private:
  bool is_closed_loop() const { return kind_ == RequestKind::kRead && phase_.load.in_flight != 0; }

  size_t get_request_size() const {
    if (kind_ == RequestKind::kWrite) return phase_.load.update_batch_size;
    return kind_ == RequestKind::kRead ? phase_.load.batch_size : phase_.load.burst_row_count;
  }

  std::optional<Duration> draw_time() {
    if (is_closed_loop()) return Duration{};
    if (kind_ == RequestKind::kBurst) {
      if (phase_.load.burst_seconds == 0) return std::nullopt;
      return convert_to_duration(phase_.load.burst_seconds * (static_cast<double>(request_count_++) + 0.5));
    }
    const double row_rate = kind_ == RequestKind::kRead ? phase_.load.rate : phase_.load.update_rate;
    if (row_rate == 0) return std::nullopt;
    if (kind_ == RequestKind::kRead && phase_.load.is_lock_step) {
      return get_step_period(options_, phase_) * request_count_++;
    }
    const auto rows_per_arrival = static_cast<double>(get_request_size() * options_.worker_count);
    seconds_ -= std::log1p(-random_.draw_fraction()) * rows_per_arrival / row_rate;
    return convert_to_duration(std::min(seconds_, convert_to_seconds(kMaxPhaseDuration)));
  }

  // Bursts go to the colder half of the ranks.
  uint64_t draw_rank() {
    if (kind_ != RequestKind::kBurst) return ranks_.draw_rank(random_);
    return options_.row_count - 1 - random_.draw_below((options_.row_count + 1) / 2);
  }

  uint64_t get_hot_set_seed(Duration time) const {
    if (phase_.load.hot_shift_seconds == 0) return options_.seed;
    const int64_t shift_count = time / convert_to_duration(phase_.load.hot_shift_seconds);
    return shift_count <= 0 ? options_.seed : derive_seed(~common_seed_, shift_count);
  }

  const BenchOptions& options_;
  Phase phase_;
  RequestKind kind_;
  uint64_t common_seed_;
  RandomSource random_;
  double zipf_exponent_;
  ZipfDistribution ranks_{options_.row_count, zipf_exponent_};
  int64_t request_count_ = 0;
  double seconds_ = 0;
};

RequestSource make_replay_source(std::span<const Request> requests) {
  return [requests](Request& request) mutable {
    if (requests.empty()) return false;
    request = requests.front();
    requests = requests.subspan(1);
    return true;
  };
}

}  // namespace

RequestSource make_request_source(const BenchOptions& options, const Phase& phase, uint32_t worker,
                                  RequestKind kind) {
  if (!options.trace) return SyntheticSource(options, phase, worker, kind);
  if (kind == RequestKind::kBurst) return make_replay_source({});
  const WorkerTrace& trace = options.trace->workers[worker];
  return make_replay_source(kind == RequestKind::kRead ? trace.reads : trace.writes);
}

double estimate_distinct_fraction(const BenchOptions& options, const LoadOptions& load) {
  constexpr size_t kSampledRows = size_t{1} << 19U;
  if (!options.client.deduplicate) return 1;
  const ZipfDistribution distribution(options.row_count, load.zipf_exponent);
  RandomSource random(0);
  std::vector<uint64_t> ranks(load.batch_size);
  size_t row_count = 0;
  size_t repeat_count = 0;
  for (; row_count < kSampledRows; row_count += ranks.size()) {
    for (uint64_t& rank : ranks) rank = distribution.draw_rank(random);
    std::ranges::sort(ranks);
    repeat_count += static_cast<size_t>(ranks.end() - std::unique(ranks.begin(), ranks.end()));
  }
  return 1 - static_cast<double>(repeat_count) / static_cast<double>(row_count);
}

Duration get_step_period(const BenchOptions& options, const Phase& phase) {
  const double seconds = static_cast<double>(options.worker_count) * phase.load.batch_size / phase.load.rate;
  return convert_to_duration(std::clamp(seconds, 1e-6, convert_to_seconds(kMaxPhaseDuration)));
}

}  // namespace batchstore
