// Runs blocking jobs in order on a thread of their own, and their callbacks on an event loop.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "io/event_loop.h"
#include "storage/file_system.h"

namespace batchstore::storage {

// All methods belong to the loop's thread.
class JobThread {
 public:
  explicit JobThread(EventLoop& loop);
  // Waits for the running job, and discards all other jobs and all outstanding callbacks.
  ~JobThread();

  void submit_job(Job job, JobCallback on_done);

 private:
  struct Task {
    Job job;
    JobCallback on_done;
    absl::Status status;
  };

  void run_jobs();
  void run_callbacks();

  EventLoop& loop_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Posted callbacks may outlive this.

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Task> queued_tasks_;     // Guarded by mutex_.
  std::vector<Task> finished_tasks_;  // Guarded by mutex_.
  bool is_stopping_ = false;          // Guarded by mutex_.
  std::thread thread_;
};

}  // namespace batchstore::storage
