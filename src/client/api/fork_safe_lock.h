// A lock for state that a forked child can use, so that the child never inherits it locked.
#pragma once

#include <mutex>

#include "io/fork_guard.h"

namespace batchstore::client {

class ForkSafeLock {
 public:
  explicit ForkSafeLock(std::mutex& mutex) : lock_(mutex) {}

 private:
  ForkGuard fork_guard_;
  std::scoped_lock<std::mutex> lock_;
};

}  // namespace batchstore::client
