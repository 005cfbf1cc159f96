// Delays PlanConfirmations, so that most leave in one packet with their connection's next PlanReply.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "coordinator/coordinator_context.h"
#include "protocol/read_messages.h"

namespace batchstore {

class ConfirmationQueue {
 public:
  explicit ConfirmationQueue(const CoordinatorContext& context);

  // The longest delay of the confirmations added from now on. With 0, they are sent at once.
  void set_max_delay(Duration delay) { max_delay_ = delay; }
  void add_confirmation(ConnectionId connection, const PlanConfirmation& confirmation);
  // Sends those that wait for `connection`.
  void flush_connection(ConnectionId connection);

 private:
  struct Batch {
    Duration deadline{};
    std::vector<PlanConfirmation> confirmations;
  };

  void flush_overdue_batches();

  const CoordinatorContext& context_;
  std::unique_ptr<Timer> timer_;
  Duration max_delay_{};
  absl::flat_hash_map<ConnectionId, Batch> batches_;
  std::deque<std::pair<Duration, ConnectionId>> deadlines_;  // Includes those of flushed batches.
};

}  // namespace batchstore
