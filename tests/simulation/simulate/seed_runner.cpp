#include "simulation/simulate/seed_runner.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "common/check.h"
#include "simulation/simulate/random_options.h"

namespace batchstore::simulation {
namespace {

struct Child {
  uint64_t seed = 0;
  int report_file = -1;
};

[[noreturn]] void run_child(const Child& child, const RunOptions& options) {
  const rlimit cpu_limit{options.cpu_seconds_per_seed, options.cpu_seconds_per_seed + 1};
  BATCHSTORE_CHECK(setrlimit(RLIMIT_CPU, &cpu_limit) == 0);
  SimulationResult result = run_simulation(child.seed, options.simulation);
  if (result.violation.empty() && options.determinism_interval != 0 &&
      child.seed % options.determinism_interval == 0) {
    // The second run gets other heap addresses, and with them another order in Abseil's hash containers.
    set_trace_level(spdlog::level::off);
    if (run_simulation(child.seed, options.simulation).digest != result.digest) {
      result.violation = "two runs of the seed differ";
    }
  }
  std::vector<std::string> probes;
  for (const auto& [name, count] : get_probe_counts()) probes.push_back(name);
  const Buffer report = wire::encode(result, probes);
  BATCHSTORE_CHECK(write(child.report_file, report.data(), report.size()) == std::ssize(report));
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): it runs the leak check of AddressSanitizer.
}

void collect_report(const Child& child, int wait_status, RunSummary& summary) {
  Buffer report(static_cast<size_t>(lseek(child.report_file, 0, SEEK_END)));
  BATCHSTORE_CHECK(pread(child.report_file, report.data(), report.size(), 0) == std::ssize(report));
  close(child.report_file);
  SimulationResult result;
  std::vector<std::string> probes;
  if (WIFSIGNALED(wait_status)) {
    result.violation = strsignal(WTERMSIG(wait_status));  // NOLINT(concurrency-mt-unsafe)
  } else if (WEXITSTATUS(wait_status) != 0 || !wire::decode(report, result, probes)) {
    result.violation = fmt::format("exit status {}", WEXITSTATUS(wait_status));
  }
  ++summary.seed_count;
  summary.operation_count += result.operation_count;
  summary.simulated_time += result.simulated_time;
  for (const std::string& name : probes) ++summary.probe_seed_counts[name];
  if (result.violation.empty()) return;
  summary.failed_seeds.push_back(child.seed);
  fmt::print("seed {} failed: {}\n", child.seed, result.violation);
}

}  // namespace

RunSummary run_seeds(const RunOptions& options) {
  RunSummary summary;
  std::map<pid_t, Child> children;
  for (uint64_t index = 0;;) {
    const bool has_more =
        index < options.seed_count && summary.failed_seeds.size() < options.max_failure_count;
    if (has_more && children.size() < options.job_count) {
      const Child child{options.first_seed + index++, memfd_create("report", 0)};
      get_layout(draw_cluster_options(child.seed, options.simulation.layout));  // Built once, and inherited.
      std::fflush(stdout);
      const pid_t pid = fork();
      BATCHSTORE_CHECK(pid >= 0 && child.report_file >= 0);
      if (pid == 0) run_child(child, options);
      children.emplace(pid, child);
    } else if (children.empty()) {
      return summary;
    } else {
      int wait_status = 0;
      const auto child = children.extract(wait(&wait_status));
      BATCHSTORE_CHECK(!child.empty());
      collect_report(child.mapped(), wait_status, summary);
    }
  }
}

}  // namespace batchstore::simulation
