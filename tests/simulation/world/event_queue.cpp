#include "simulation/world/event_queue.h"

#include "common/check.h"

namespace batchstore::simulation {

void EventQueue::schedule_after(Duration delay, Callback callback) {
  BATCHSTORE_CHECK(delay >= Duration{});
  if (free_callback_indices_.empty()) {
    free_callback_indices_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const size_t index = free_callback_indices_.back();
  free_callback_indices_.pop_back();
  callbacks_[index] = std::move(callback);
  events_.push({(time_ + delay).count(), next_sequence_++, index});
}

void EventQueue::run_for(Duration duration) {
  const Duration deadline = time_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool EventQueue::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!condition()) {
    if (!run_next_event(deadline)) return condition();
  }
  return true;
}

bool EventQueue::run_next_event(Duration deadline) {
  if (events_.empty() || events_.top().time > deadline.count()) {
    time_ = deadline;
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  time_ = Duration(event.time);
  update_digest(static_cast<uint64_t>(event.time));
  Callback callback = std::move(callbacks_[event.callback_index]);
  free_callback_indices_.push_back(event.callback_index);
  callback();
  return true;
}

}  // namespace batchstore::simulation
