// The production JobRunner.
#pragma once

#include <thread>

#include "io/event_loop.h"
#include "io/job_runner.h"

namespace batchstore {

class JobThread final : public JobRunner {
 public:
  // `name` is as in start_background_thread. `main_loop` runs the jobs' callbacks, and must outlive the
  // thread.
  static absl::StatusOr<std::unique_ptr<JobThread>> start(const char* name, EventLoop& main_loop);

  JobThread(EventLoop& main_loop, std::unique_ptr<EventLoop> loop)
      : main_loop_(main_loop), loop_(std::move(loop)) {}
  // Waits for the current job, and may discard the others.
  ~JobThread() override;

  void run_job(Job job) override;

 private:
  EventLoop& main_loop_;
  std::unique_ptr<EventLoop> loop_;
  std::thread thread_;
};

}  // namespace batchstore
