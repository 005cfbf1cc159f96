#include "client/api/callback_thread.h"

#include <unistd.h>

#include <atomic>

#include "io/background_thread.h"

namespace batchstore::client {
namespace {

constinit std::atomic<bool> has_started_callback_thread = false;
constinit thread_local bool is_callback_thread = false;

}  // namespace

bool CallbackThread::has_any_started() { return has_started_callback_thread; }

Status CallbackThread::prepare_callback(const CompletionCallback& callback) {
  if (!callback || is_internal_callback(callback)) return {};
  const std::scoped_lock lock(mutex_);
  if (thread_.joinable()) return {};
  has_started_callback_thread = true;
  const absl::Status status = catch_thread_error([this] {
    thread_ =
        start_background_thread("batchstore-call", [self = shared_from_this()] { self->run_callbacks(); });
  });
  return status.ok() ? Status{} : Status{ErrorCode::kUnavailable, std::string(status.message())};
}

void CallbackThread::post_callback(CompletionCallback callback, Status status) {
  {
    const std::scoped_lock lock(mutex_);
    completions_.push_back({std::move(callback), std::move(status)});
  }
  state_changed_.notify_one();
}

void CallbackThread::run_callbacks() {
  is_callback_thread = true;
  // The child of a fork inside a callback must neither repeat the parent's callbacks nor wait for more.
  for (const pid_t process_id = getpid(); getpid() == process_id;) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] { return is_stopping_ || !completions_.empty(); });
    if (completions_.empty()) return;
    const Completion completion = std::move(completions_.front());
    completions_.pop_front();
    lock.unlock();
    completion.callback(completion.status);
  }
}

void CallbackThread::stop() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  std::thread thread = std::move(thread_);
  lock.unlock();
  state_changed_.notify_one();
  if (thread.joinable()) is_callback_thread ? thread.detach() : thread.join();
}

}  // namespace batchstore::client
