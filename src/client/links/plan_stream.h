// The sending end of the plan protocol for one group, in a client or a gateway: numbers the requests, and
// applies the plans, watermarks and losses that come back. Pure.
#pragma once

#include <deque>

#include "protocol/plan_messages.h"

namespace batchstore::client {

// Invariant: every open request was sent on the current route, and ids are never reused. So a watermark
// confirms no plan of another connection or leader.
class PlanStream {
 public:
  virtual ~PlanStream() = default;

  // `batch` comes from the current route. Returns false if it is malformed; lose_route must follow then.
  virtual bool handle_batch(const PlanBatch& batch);
  // Ends every open request.
  virtual void lose_route();

  bool has_open_requests() const { return !requests_.empty(); }
  // Returns when the request of the first plan in `batch` was sent, if it is open.
  std::optional<Duration> find_send_time(const PlanBatch& batch) const;

 protected:
  // Returns the id of a request that is sent now. Consecutive calls return consecutive ids.
  uint64_t add_request(uint64_t tag, Duration now);

  // Each request gets either handle_loss, or handle_plan and then, if the plan awaits one,
  // handle_confirmation. They may call add_request. If handle_plan returns false, it counts as not called.
  virtual bool handle_plan(uint64_t tag, const EncodedPlan& plan) = 0;
  virtual void handle_confirmation(uint64_t tag, bool is_confirmed) = 0;
  virtual void handle_loss(uint64_t tag) = 0;

 private:
  enum class Phase : uint8_t { kAwaitingPlan, kAwaitingConfirmation, kClosed };
  struct Request {
    uint64_t tag = 0;
    Duration send_time{};
    Phase phase = Phase::kAwaitingPlan;
  };

  Request* find_request(uint64_t request_id);
  void lose_request(Request& request);

  std::deque<Request> requests_;  // The first is open.
  uint64_t first_id_ = 1;
};

}  // namespace batchstore::client
