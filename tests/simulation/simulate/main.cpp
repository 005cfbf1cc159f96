// Runs a range of simulation seeds. See docs/simulation.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "simulation/simulate/probe_report.h"
#include "simulation/simulate/seed_runner.h"

namespace batchstore::simulation {
namespace {

struct Arguments {
  RunOptions run;
  spdlog::level::level_enum trace_level = spdlog::level::off;
  bool requires_probes = false;
  std::set<std::string> optional_probes;
  bool is_quiet = false;
};

void add_options(CLI::App& app, Arguments& arguments) {
  RunOptions& run = arguments.run;
  const auto check_layout = [](const std::string& spec) {
    return std::string(make_layout(spec, 0).status().message());
  };
  const std::map<std::string, FaultMode> modes = {{"unlimited", FaultMode::kUnlimited},
                                                  {"rollback", FaultMode::kRollback},
                                                  {"survivable", FaultMode::kSurvivable},
                                                  {"outage", FaultMode::kOutage}};
  const std::map<std::string, spdlog::level::level_enum> levels = {
      {"events", spdlog::level::info}, {"calls", spdlog::level::debug}, {"frames", spdlog::level::trace}};
  app.add_option("--seed", run.first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", run.seed_count, "The number of seeds")->capture_default_str();
  app.add_option("--jobs", run.job_count, "Seeds that run in parallel")->check(CLI::PositiveNumber);
  app.add_option("--layout", run.simulation.layout, "A code; by default a random small one")
      ->check(check_layout);
  app.add_option("--mode", run.simulation.mode, "The faults of every phase; by default random")
      ->transform(CLI::CheckedTransformer(modes));
  app.add_option("--trace", arguments.trace_level, "Print a trace")
      ->transform(CLI::CheckedTransformer(levels));
  app.add_option("--determinism-interval", run.determinism_interval,
                 "Run the multiples of this seed twice and compare; 0 for none")
      ->capture_default_str();
  app.add_option("--cpu-seconds", run.cpu_seconds_per_seed, "The CPU time after which a seed fails")
      ->capture_default_str();
  app.add_option("--max-failures", run.max_failure_count, "Stop after this many failed seeds")
      ->capture_default_str();
  app.add_flag("--require-probes", arguments.requires_probes,
               "List the probes, and fail if one was not reached");
  app.add_option("--optional-probes", arguments.optional_probes, "Probes that need not be reached");
  app.add_flag("--quiet", arguments.is_quiet, "Do not print the trace of the first failed seed");
}

int run_command(const Arguments& arguments) {
  set_trace_level(arguments.trace_level);
  const RunSummary summary = run_seeds(arguments.run);
  if (!summary.failed_seeds.empty() && !arguments.is_quiet && arguments.trace_level == spdlog::level::off) {
    RunOptions replay = arguments.run;
    replay.first_seed = summary.failed_seeds.front();
    replay.seed_count = 1;
    set_trace_level(spdlog::level::info);
    run_seeds(replay);
    fmt::print("For more detail, add: --seed {} --count 1 --trace calls (or frames)\n", replay.first_seed);
  }
  const size_t unreached_count =
      arguments.requires_probes ? print_probe_report(summary.probe_seed_counts, arguments.optional_probes)
                                : 0;
  fmt::print("{} seeds, {} failed; {} simulated seconds, {} successful row operations\n", summary.seed_count,
             summary.failed_seeds.size(), summary.simulated_time / std::chrono::seconds(1),
             summary.operation_count);
  return summary.failed_seeds.empty() && unreached_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace batchstore::simulation

int main(int argc, char** argv) {
  CLI::App app("Runs batchstore clusters under seeded faults and checks their promises");
  batchstore::simulation::Arguments arguments;
  batchstore::simulation::add_options(app, arguments);
  CLI11_PARSE(app, argc, argv);
  return batchstore::simulation::run_command(arguments);
}
