#include "coordinator/confirmation_queue.h"

namespace batchstore {

ConfirmationQueue::ConfirmationQueue(const CoordinatorContext& context)
    : context_(context),
      timer_(context.environment.runtime.create_timer([this] { flush_overdue_batches(); })) {}

void ConfirmationQueue::add_confirmation(ConnectionId connection, const PlanConfirmation& confirmation) {
  if (max_delay_ == Duration{}) return context_.send(connection, confirmation);
  Batch& batch = batches_[connection];
  if (batch.confirmations.empty()) {
    batch.deadline = context_.get_time() + max_delay_;
    if (deadlines_.empty()) timer_->set_deadline(batch.deadline);
    deadlines_.emplace_back(batch.deadline, connection);
  }
  batch.confirmations.push_back(confirmation);
}

void ConfirmationQueue::flush_connection(ConnectionId connection) {
  const auto entry = batches_.extract(connection);
  if (entry.empty()) return;
  for (const PlanConfirmation& confirmation : entry.mapped().confirmations)
    context_.send(connection, confirmation);
}

void ConfirmationQueue::flush_overdue_batches() {
  const Duration now = context_.get_time();
  for (; !deadlines_.empty(); deadlines_.pop_front()) {
    const auto [deadline, connection] = deadlines_.front();
    const auto entry = batches_.find(connection);
    if (entry == batches_.end() || entry->second.deadline != deadline) continue;
    if (deadline > now) return timer_->set_deadline(deadline);
    flush_connection(connection);
  }
}

}  // namespace batchstore
