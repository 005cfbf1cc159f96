// Runs computations beside a Runtime's thread. JobThread and the simulator implement it.
#pragma once

#include "io/runtime.h"

namespace batchstore {

class JobRunner {
 public:
  // Returns a callback to run on the runtime's thread.
  using Job = absl::AnyInvocable<Callback()>;

  virtual ~JobRunner() = default;
  // Runs `job` after any delay, and never inside this call. The caller bounds the number of pending jobs.
  virtual void run_job(Job job) = 0;
};

}  // namespace batchstore
