#include "storage/job_pool.h"

#include "io/background_thread.h"

namespace batchstore::storage {

JobPool::~JobPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void JobPool::submit_job(Job job, JobCallback on_done) {
  std::unique_lock lock(mutex_);
  queued_tasks_.push_back({std::move(job), std::move(on_done)});
  const bool needs_thread = queued_tasks_.size() > idle_thread_count_;
  lock.unlock();
  has_work_.notify_one();
  if (needs_thread && threads_.size() < max_thread_count_) {
    threads_.push_back(start_background_thread("storage", [this] { run_worker(); }));
  }
}

void JobPool::run_worker() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    has_work_.wait(lock, [&] { return is_stopping_ || !queued_tasks_.empty(); });
    --idle_thread_count_;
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

void JobPool::run_callbacks() {
  std::unique_lock lock(mutex_);
  std::vector<Task> tasks = std::exchange(finished_tasks_, {});
  lock.unlock();
  const std::weak_ptr<bool> lifetime = lifetime_;
  for (Task& task : tasks) {
    if (!lifetime.expired()) task.on_done(task.status);
  }
}

}  // namespace batchstore::storage
