#include "client/api/client_thread.h"

namespace batchstore {

Status Operation::wait() const {
  std::optional<Status> result;
  if (state_->thread && state_->thread->is_current_thread() && !wait_for(Duration{})) {
    cancel();  // Waiting would deadlock.
    if (const auto cancelled = wait_for(Duration{}); cancelled && cancelled->code != ErrorCode::kCancelled)
      return *cancelled;
    return {ErrorCode::kInvalidArgument,
            "a blocking call is not allowed inside on_complete; it was cancelled"};
  }
  while (!result) result = wait_for(client::kMaxTimeout);
  if (state_->request.is_queued_write) client::suspend_main_thread_at_exit();
  return *std::move(result);
}

std::optional<Status> Operation::wait_for(std::chrono::nanoseconds timeout) const {
  if (state_->thread && !state_->thread->is_in_this_process()) {
    return Status{ErrorCode::kCancelled,
                  "the call was started before fork() and continues in the parent only"};
  }
  std::unique_lock lock(state_->mutex);
  const bool is_own_thread = state_->thread && state_->thread->is_current_thread();
  const auto get_result = [&]() -> std::optional<Status> {
    if (state_->result && (!state_->is_abandoned || client::is_exiting_thread())) return state_->result;
    return client::is_client_thread() && !is_own_thread ? state_->early_result : std::nullopt;
  };
  // No call can complete while the I/O thread waits.
  if (timeout > Duration{} && !is_own_thread) {
    state_->completion.wait_for(lock, std::min(timeout, client::kMaxTimeout),
                                [&] { return get_result().has_value(); });
  }
  return get_result();
}

void Operation::cancel() const {
  if (!wait_for(Duration{})) state_->thread->cancel_call(state_);
}

}  // namespace batchstore
