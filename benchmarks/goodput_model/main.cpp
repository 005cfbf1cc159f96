// Prints the highest offered load with p99 batch latency within 50 rounds. See docs/codes.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>

#include "flow_bound.h"
#include "token_model.h"

namespace batchstore::model {
namespace {

const std::map<std::string, std::vector<Workload>> kSuites = {
    {"standard",
     {{"uniform", 0},
      {"z0.99", 0.99},
      {"z1.1", 1.1},
      {"z1.3", 1.3},
      {"z1.1-down24", 1.1, 64, 24},
      {"z1.1-batch8", 1.1, 8},
      {"z1.3-batch1", 1.3, 1}}},
    {"extended",
     {{"z0.9", 0.9},
      {.name = "z1.1-moving", .zipf_exponent = 1.1, .hot_set_batches = 2000},
      {.name = "z1.1-bursts", .zipf_exponent = 1.1, .burst_size = 16},
      {.name = "z1.1-lockstep", .zipf_exponent = 1.1, .burst_size = 300, .is_periodic = true},
      {.name = "z1.1-repeats", .zipf_exponent = 1.1, .keeps_duplicates = true},
      {"z1.2-batch256", 1.2, 256},
      {"uniform-down24", 0, 64, 24}}}};

struct Options {
  std::vector<std::string> specs = {"simplex15,simplex15", "replica3", "replica14"};
  std::string suite = "standard";
  Scenario scenario = {.workload = {"custom", 1.1}};
  uint32_t seed_count = 3;
  int thread_count = 4;
  double load = 0;
  bool prints_json = false;
};

struct Measurement {
  Scenario scenario;
  FlowBound bound;
  RunResult run;
};

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  Scenario& scenario = options.scenario;
  app.add_option("specs", options.specs, "Layouts to compare");
  app.add_option("--servers", scenario.server_count, "Servers, spares included")->check(CLI::Range(1, 30000));
  auto* suite = app.add_option("--suite", options.suite, "A set of workloads")->check(CLI::IsMember(kSuites));
  app.add_option("--update-rate", scenario.updates_per_round,
                 "Updated rows per round (2,000/s at 200 us is 0.4)")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--heartbeat-rounds", scenario.heartbeat_rounds, "Rounds between maintenance grants")
      ->check(CLI::Range(1, 500));
  const std::map<std::string, SpareUse> spare_uses = {
      {"none", SpareUse::kNone}, {"mirrors", SpareUse::kMirrors}, {"hot-rows", SpareUse::kHotRows}};
  app.add_option("--spares", scenario.spare_use, "Hypothetical use of the spares")
      ->transform(CLI::CheckedTransformer(spare_uses));
  app.add_option("--load", options.load, "Run at this many rows per round instead of searching")
      ->check(CLI::PositiveNumber);
  app.add_option("--rounds", scenario.round_count, "Length of each run")->check(CLI::Range(100, 1000000));
  app.add_option("--seed", scenario.seed, "First seed; a seed also selects the hot rows");
  app.add_option("--seeds", options.seed_count, "Number of seeds")->check(CLI::Range(1, 100));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 1024));
  app.add_flag("--json", options.prints_json, "Print every run as JSON");

  Workload& workload = scenario.workload;
  auto* custom = app.add_option_group("Custom workload", "Any of these replaces the suite");
  for (CLI::Option* option :
       {custom->add_option("--zipf", workload.zipf_exponent, "Zipf exponent")->check(CLI::Range(0.0, 10.0)),
        custom->add_option("--batch", workload.batch_size, "Rows per batch")->check(CLI::Range(1, 256)),
        custom->add_option("--down", workload.down_count, "Servers down"),
        custom->add_option("--burst", workload.burst_size, "Batches that arrive together")
            ->check(CLI::Range(1, 10000)),
        custom->add_flag("--lock-step", workload.is_periodic, "Bursts arrive at a fixed interval"),
        custom->add_option("--hot-set-batches", workload.hot_set_batches,
                           "Batches between moves of the hot set"),
        custom->add_flag("--keep-duplicates", workload.keeps_duplicates,
                         "Read a row as often as a batch names it")}) {
    option->excludes(suite)->each([&](const std::string&) { options.suite.clear(); });
  }
}

// Ordered by spec, then workload, then seed.
absl::StatusOr<std::vector<Measurement>> list_measurements(const Options& options) {
  std::vector<Measurement> measurements;
  Scenario scenario = options.scenario;
  for (const std::string& spec : options.specs) {
    const auto layout = make_layout(spec, scenario.server_count);
    if (!layout.ok()) return layout.status();
    scenario.layout = *layout;
    for (const Workload& workload :
         options.suite.empty() ? std::vector{options.scenario.workload} : kSuites.at(options.suite)) {
      if (workload.down_count >= scenario.server_count) {
        return absl::InvalidArgumentError(fmt::format("workload {} has {} servers down, but --servers is {}",
                                                      workload.name, workload.down_count,
                                                      scenario.server_count));
      }
      scenario.workload = workload;
      for (uint32_t i = 0; i < options.seed_count; ++i) {
        scenario.seed = options.scenario.seed + i;
        measurements.push_back({scenario});
      }
    }
  }
  return measurements;
}

void take_measurement(Measurement& measurement, double load) {
  const Scenario& scenario = measurement.scenario;
  Trace trace(scenario);
  measurement.bound = compute_flow_bound(scenario, trace);
  // The bound ignores spares, and a finite run can exceed it slightly by ending with a backlog.
  const double max_load = measurement.bound.upper * (scenario.spare_use == SpareUse::kNone ? 1.1 : 2);
  measurement.run = load > 0 ? run_at_load(scenario, trace, load) : find_goodput(scenario, trace, max_load);
}

void print_json(std::span<const Measurement> measurements) {
  auto runs = nlohmann::ordered_json::array();
  for (const auto& [scenario, bound, run] : measurements) {
    runs.push_back({{"spec", scenario.layout->get_parameters().spec},
                    {"workload", scenario.workload.name},
                    {"seed", scenario.seed},
                    {"rows_per_round", run.offered_load},
                    {"throughput", run.throughput},
                    {"flow_lower_bound", bound.lower},
                    {"flow_upper_bound", bound.upper},
                    {"p50_rounds", run.p50_latency},
                    {"p99_rounds", run.p99_latency},
                    {"p99_admitted_rounds", run.p99_plan_latency},
                    {"tokens_per_read", run.tokens_per_read},
                    {"refused_fraction", run.refused_fraction}});
  }
  fmt::print("{}\n", runs.dump(1));
}

// Prints the seed with the median offered load, and the range over all seeds.
void print_table(std::span<Measurement> measurements, uint32_t seed_count) {
  fmt::print("{:<28}{:<16}{:>11}{:>14}{:>10}{:>12}{:>7}{:>7}{:>13}\n", "layout", "workload", "rows/round",
             "range", "roofline", "throughput", "p50", "p99", "tokens/read");
  for (size_t start = 0; start < measurements.size(); start += seed_count) {
    const std::span<Measurement> seeds = measurements.subspan(start, seed_count);
    std::ranges::stable_sort(seeds, {}, [](const Measurement& entry) { return entry.run.offered_load; });
    const auto& [scenario, bound, run] = seeds[seed_count / 2];
    fmt::print("{:<28}{:<16}{:>11.1f}{:>14}{:>10.1f}{:>12.1f}{:>7.1f}{:>7.1f}{:>13.3f}\n",
               scenario.layout->get_parameters().spec, scenario.workload.name, run.offered_load,
               fmt::format("{:.0f} to {:.0f}", seeds.front().run.offered_load, seeds.back().run.offered_load),
               bound.upper, run.throughput, run.p50_latency, run.p99_latency, run.tokens_per_read);
  }
}

int run_model(int argc, char** argv) {
  CLI::App app("Token-level goodput model: one symbol per server per round, with no network or disk");
  Options options;
  add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  absl::StatusOr<std::vector<Measurement>> measurements = list_measurements(options);
  if (!measurements.ok()) {
    fmt::print(stderr, "{}\n", std::string(measurements.status().message()));
    return 1;
  }
#pragma omp parallel for schedule(dynamic) num_threads(options.thread_count)
  for (Measurement& measurement : *measurements) take_measurement(measurement, options.load);
  options.prints_json ? print_json(*measurements) : print_table(*measurements, options.seed_count);
  return 0;
}

}  // namespace
}  // namespace batchstore::model

int main(int argc, char** argv) { return batchstore::model::run_model(argc, argv); }
