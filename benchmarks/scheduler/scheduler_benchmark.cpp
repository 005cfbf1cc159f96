// The CPU cost of RoundScheduler::plan_round. Each iteration is one round, timed by itself.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "scheduler/round_scheduler.h"

namespace batchstore {
namespace {

struct Case {
  const char* spec = "simplex15,simplex15";
  size_t job_count = 1;  // Per round.
  size_t job_size = 32;
  uint32_t hot_row_count = 64;  // Their popularity follows 1 / rank.
  double hot_fraction = 0.3;    // Of the requests; the others are uniform. The defaults resemble Zipf 1.1.
  size_t down_count = 0;
  bool has_budget = true;
  Round round_step = 1;  // Between the planned rounds.
};

std::vector<SymbolRequest> draw_requests(const Layout& layout, const Case& test_case,
                                         std::mt19937_64& random) {
  const LayoutParameters& parameters = layout.get_parameters();
  std::uniform_real_distribution<> uniform;
  std::vector<SymbolRequest> requests(size_t{1} << 16U);
  for (SymbolRequest& request : requests) {
    const bool is_hot = uniform(random) < test_case.hot_fraction;
    const uint64_t row =
        is_hot ? mix_bits(static_cast<uint64_t>(std::pow(test_case.hot_row_count + 1, uniform(random))))
               : random();
    request.pattern = static_cast<Pattern>(row % parameters.pattern_count);
    request.position =
        layout.get_plain_position(request.pattern, static_cast<Slot>((row >> 32U) % parameters.slot_count));
  }
  return requests;
}

void measure_planning(benchmark::State& state, const Case& test_case) {
  const std::shared_ptr<const Layout> layout = make_layout(test_case.spec, 480).value();
  RoundScheduler scheduler(layout, {.has_budget = test_case.has_budget});
  std::mt19937_64 random(1);
  PositionSet down;
  while (down.size() < test_case.down_count) down.insert(random() % layout->get_parameters().position_count);
  scheduler.set_down_positions(down);
  const std::vector<SymbolRequest> pool = draw_requests(*layout, test_case, random);
  std::vector<PlanJob> jobs(test_case.job_count);
  std::vector<PlanJob*> pointers;
  for (PlanJob& job : jobs) pointers.push_back(&job);

  std::vector<double> job_micros;
  double refused_count = 0;
  Round round = 0;
  while (state.KeepRunning()) {
    for (PlanJob& job : jobs) {
      const auto requests =
          std::span(pool).subspan(random() % (pool.size() - test_case.job_size), test_case.job_size);
      job.requests.assign(requests.begin(), requests.end());
    }
    const auto start = std::chrono::steady_clock::now();
    scheduler.plan_round(round += test_case.round_step, pointers);
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    state.SetIterationTime(elapsed.count());
    job_micros.push_back(elapsed.count() * 1e6 / static_cast<double>(jobs.size()));
    for (const PlanJob& job : jobs) refused_count += job.retry_after_rounds != 0 ? 1 : 0;
  }
  std::ranges::sort(job_micros);
  state.counters["job_p50_us"] = job_micros[job_micros.size() / 2];
  state.counters["job_p99.9_us"] = job_micros[job_micros.size() * 999 / 1000];
  state.counters["request_ns"] =
      job_micros[job_micros.size() / 2] * 1000 / static_cast<double>(test_case.job_size);
  state.counters["refused"] = refused_count / static_cast<double>(job_micros.size());
}

const std::vector<std::pair<const char*, Case>> kCases = {
    {"loaded/5x32", {.job_count = 5}},
    {"loaded/5x32/down12", {.job_count = 5, .down_count = 12}},
    {"loaded/5x32/replica3", {.spec = "replica3", .job_count = 5, .hot_fraction = 0.1}},
    {"loaded/5x32/replica14", {.spec = "replica14", .job_count = 5}},
    {"overloaded/20x32", {.job_count = 20}},
    {"burst/140x32/uniform", {.job_count = 140, .hot_fraction = 0, .round_step = 40}},
    {"light/1x32", {}},
    {"one_round/64", {.job_size = 64}},
    {"one_round/64/one_row", {.job_size = 64, .hot_row_count = 1, .hot_fraction = 1}},
    {"one_round/64/four_rows", {.job_size = 64, .hot_row_count = 4, .hot_fraction = 1}},
    {"one_round/64/two_rows", {.job_size = 64, .hot_row_count = 2, .hot_fraction = 1}},
    {"one_round/64/16_rows", {.job_size = 64, .hot_row_count = 16, .hot_fraction = 1}},
    {"one_round/40/four_rows/down24",
     {.job_size = 40, .hot_row_count = 4, .hot_fraction = 1, .down_count = 24}},
    {"degraded/64/four_rows/down24",
     {.job_size = 64, .hot_row_count = 4, .hot_fraction = 1, .down_count = 24}},
    {"degraded/64/one_row/down24", {.job_size = 64, .hot_row_count = 1, .hot_fraction = 1, .down_count = 24}},
    {"degraded/64/16_rows/down24",
     {.job_size = 64, .hot_row_count = 16, .hot_fraction = 1, .down_count = 24}},
    {"degraded/64/16_rows/down63",
     {.job_size = 64, .hot_row_count = 16, .hot_fraction = 1, .down_count = 63}},
    {"overloaded/2x64/16_rows", {.job_count = 2, .job_size = 64, .hot_row_count = 16, .hot_fraction = 1}},
    {"no_budget/8192", {.job_size = 8192, .hot_fraction = 0, .has_budget = false}},
    {"no_budget/8192/skewed", {.job_size = 8192, .has_budget = false}},
    {"no_budget/8192/skewed/replica3", {.spec = "replica3", .job_size = 8192, .has_budget = false}},
};

[[maybe_unused]] const bool kIsRegistered = [] {
  for (const auto& [name, test_case] : kCases) {
    benchmark::RegisterBenchmark(name, measure_planning, test_case)
        ->UseManualTime()
        ->Unit(benchmark::kMicrosecond);
  }
  return true;
}();

}  // namespace
}  // namespace batchstore
