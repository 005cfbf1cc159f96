// Runs each worker in a process of its own, so that each has its own limit on open files.
#pragma once

#include <sys/types.h>

#include "bench/worker.h"

namespace batchstore {

// The workers end with the pool, or with its process.
class WorkerPool {
 public:
  explicit WorkerPool(const BenchContext& context) : context_(context) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool();

  // Forks the workers, and returns when all have opened the table and their connections. The calling
  // process must have only one thread.
  absl::Status start_workers();

  // Returns when all workers have finished `phase`. Calls `on_poll`, if set, about every 20 ms.
  absl::Status run_phase(const Phase& phase, const std::function<void()>& on_poll);

 private:
  struct Child {
    pid_t process_id = 0;
    int socket = -1;
  };

  absl::Status start_worker(uint32_t index);
  absl::Status wait_for_reply(size_t index, const std::function<void()>& on_poll) const;

  BenchContext context_;
  std::vector<Child> children_;
};

}  // namespace batchstore
