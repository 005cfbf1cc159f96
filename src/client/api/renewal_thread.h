// Renews a lease in the background.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "batchstore/error.h"
#include "common/types.h"
#include "io/background_thread.h"

namespace batchstore::client {

// Makes `thread` call `renew_lease` after each `interval`, until it returns false or a stop is requested.
inline Status start_renewal_thread(std::jthread& thread, Duration interval,
                                   const std::function<bool()>& renew_lease) {
  const auto run_loop = [interval, renew_lease](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    while (!condition.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); })) {
      if (!renew_lease()) return;
    }
  };
  const absl::Status status = catch_thread_error([&] { thread = std::jthread(run_loop); });
  return status.ok() ? Status{} : Status{ErrorCode::kUnavailable, std::string(status.message())};
}

}  // namespace batchstore::client
