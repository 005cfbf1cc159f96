#include "storage/job_thread.h"

#include "io/background_thread.h"

namespace batchstore::storage {

JobThread::JobThread(EventLoop& loop)
    : loop_(loop), thread_(start_background_thread("storage", [this] { run_jobs(); })) {}

JobThread::~JobThread() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

void JobThread::submit_job(Job job, JobCallback on_done) {
  {
    const std::scoped_lock lock(mutex_);
    queued_tasks_.push_back({std::move(job), std::move(on_done)});
  }
  has_work_.notify_one();
}

void JobThread::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [&] { return is_stopping_ || !queued_tasks_.empty(); });
    if (is_stopping_) return;
    Task task = std::move(queued_tasks_.front());
    queued_tasks_.pop_front();
    lock.unlock();
    task.status = std::exchange(task.job, nullptr)();
    lock.lock();
    finished_tasks_.push_back(std::move(task));
    if (finished_tasks_.size() > 1) continue;  // run_callbacks is posted already.
    lock.unlock();
    loop_.post([this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) run_callbacks();
    });
    lock.lock();
  }
}

void JobThread::run_callbacks() {
  std::unique_lock lock(mutex_);
  std::vector<Task> tasks = std::exchange(finished_tasks_, {});
  lock.unlock();
  const std::weak_ptr<bool> lifetime = lifetime_;
  for (Task& task : tasks) {
    if (!lifetime.expired()) task.on_done(task.status);
  }
}

}  // namespace batchstore::storage
