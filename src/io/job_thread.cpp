#include "io/job_thread.h"

#include "common/errors.h"
#include "io/background_thread.h"

namespace batchstore {

absl::StatusOr<std::unique_ptr<JobThread>> JobThread::start(const char* name, EventLoop& main_loop) {
  BATCHSTORE_ASSIGN_OR_RETURN(std::unique_ptr<EventLoop> loop, EventLoop::create());
  auto runner = std::make_unique<JobThread>(main_loop, std::move(loop));
  BATCHSTORE_RETURN_IF_ERROR(catch_thread_error(
      [&] { runner->thread_ = start_background_thread(name, [&loop = *runner->loop_] { loop.run(); }); }));
  return runner;
}

JobThread::~JobThread() {
  loop_->stop();
  if (thread_.joinable()) thread_.join();
}

void JobThread::run_job(Job job) {
  loop_->post([this, job = std::move(job)]() mutable { main_loop_.post(job()); });
}

}  // namespace batchstore
