// A coordinator's planner thread.
#pragma once

#include "io/job_runner.h"
#include "simulation/cluster/cluster_options.h"
#include "simulation/world/simulated_runtime.h"

namespace batchstore::simulation {

// A job and its callback each run after a random delay.
class SimulatedPlanner final : public JobRunner {
 public:
  SimulatedPlanner(SimulatedRuntime& runtime, const PlannerThreadOptions& options, uint64_t seed)
      : runtime_(runtime), options_(options), random_(seed) {}

  void run_job(Job job) override {
    const Duration job_delay = draw_delay();
    runtime_.schedule_after(job_delay,
                            [&runtime = runtime_, job = std::move(job), delay = draw_delay()]() mutable {
                              runtime.schedule_after(delay, job());
                            });
  }

 private:
  Duration draw_delay() { return random_.draw_log_duration(options_.min_delay, options_.max_delay); }

  SimulatedRuntime& runtime_;
  const PlannerThreadOptions options_;
  Random random_;
};

}  // namespace batchstore::simulation
