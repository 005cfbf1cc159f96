#include "client/api/client_thread.h"

namespace batchstore {

Status Operation::wait() const {
  std::optional<Status> result;
  while (!result) result = wait_for(client::kMaxTimeout);
  return *std::move(result);
}

std::optional<Status> Operation::wait_for(std::chrono::nanoseconds timeout) const {
  if (state_->thread && !state_->thread->is_in_this_process()) {
    return Status{ErrorCode::kCancelled,
                  "the call was started before fork() and continues in the parent only"};
  }
  std::unique_lock lock(state_->mutex);
  if (timeout > Duration{}) {
    state_->completion.wait_for(lock, std::min(timeout, client::kMaxTimeout),
                                [this] { return state_->result.has_value(); });
  }
  return state_->result;
}

void Operation::cancel() const {
  if (!wait_for(Duration{})) state_->thread->cancel_call(state_);
}

}  // namespace batchstore
