// The thread that runs a client's CallOptions::on_complete, so that its I/O thread runs no application code.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "batchstore/error.h"

namespace batchstore::client {

using CompletionCallback = std::function<void(const Status&)>;

// An on_complete of this project's own code. It runs on the I/O thread, which saves a context switch. It must
// neither block nor own a handle of the client, and the call's buffers must outlive the client or the call.
struct InternalCallback {
  CompletionCallback function;

  void operator()(const Status& status) const { function(status); }
};

inline bool is_internal_callback(const CompletionCallback& callback) {
  return callback.target<InternalCallback>() != nullptr;
}

// Thread-safe.
class CallbackThread : public std::enable_shared_from_this<CallbackThread> {
 public:
  // Returns whether this process has started one.
  static bool has_any_started();

  // Starts the thread if `callback` needs it and it is not running.
  Status prepare_callback(const CompletionCallback& callback);
  // Calls and destroys `callback` on the thread, after those that were posted earlier. Never waits for one.
  void post_callback(CompletionCallback callback, Status status);
  // Ends the thread after the posted callbacks. Joins it, unless the caller is a callback of any client.
  void stop();

 private:
  struct Completion {
    CompletionCallback callback;
    Status status;
  };

  void run_callbacks();

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Completion> completions_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace batchstore::client
