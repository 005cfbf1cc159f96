// Runs blocking jobs on lazily created threads, and their callbacks on an event loop.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "io/event_loop.h"
#include "storage/file_system.h"

namespace batchstore::storage {

// Jobs start in order. All methods belong to the loop's thread.
class JobPool {
 public:
  JobPool(EventLoop& loop, size_t max_thread_count) : loop_(loop), max_thread_count_(max_thread_count) {}
  // Waits for the running jobs, and discards all other jobs and all outstanding callbacks.
  ~JobPool();

  void submit_job(Job job, JobCallback on_done);

 private:
  struct Task {
    Job job;
    JobCallback on_done;
    absl::Status status;
  };

  void run_worker();
  void run_callbacks();

  EventLoop& loop_;
  const size_t max_thread_count_;
  std::vector<std::thread> threads_;
  const std::shared_ptr<bool> lifetime_ =
      std::make_shared<bool>();  // Lets posted callbacks outlive the pool.

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable has_work_;
  std::deque<Task> queued_tasks_;
  std::vector<Task> finished_tasks_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace batchstore::storage
