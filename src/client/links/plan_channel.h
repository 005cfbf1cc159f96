// Carries the plan requests of one group, and brings back their plans and confirmations.
#pragma once

#include "client/links/leader_link.h"

namespace batchstore::client {

// Called from the event loop, never inside a call to the channel. `tag` is the argument of send_request.
class PlanListener {
 public:
  virtual ~PlanListener() = default;
  // Runs once per request, with kRetry if the request or its reply was lost. Together, the kOk and kBusy
  // replies list every changed row, so a cache must apply all of them in order. Returns false if `plan` is
  // malformed, which counts as a loss.
  virtual bool handle_plan(uint64_t tag, const PlanReply& plan) = 0;
  // Runs once after each kOk plan with is_unconfirmed. Unless `is_confirmed`, its rows may be stale.
  virtual void handle_confirmation(uint64_t tag, bool is_confirmed) = 0;
};

// The route is a gateway or the leader; see LeaderLink.
class PlanChannel final : private PlanStream {
 public:
  PlanChannel(LeaderLink& leader, PlanListener& listener);

  // Returns whether requests can be sent. If not, the group's change callback runs when they may be.
  bool require_route() { return leader_.require_plan_route(); }
  bool has_route() const { return leader_.has_plan_route(); }
  // Requires a route. The requests of one turn of the event loop leave in one packet.
  void send_request(PlanRequest& request, uint64_t tag);

 private:
  bool handle_batch(const PlanBatch& batch) override;
  bool handle_plan(uint64_t tag, const EncodedPlan& plan) override;
  void handle_confirmation(uint64_t tag, bool is_confirmed) override;
  void handle_loss(uint64_t tag) override;

  LeaderLink& leader_;
  PlanListener& listener_;
  PlanReply plan_;  // Has the shared fields of the batch that is being handled.
  // Kept only for their capacity.
  PlanRequestBatch batch_;
  Buffer encoded_request_;
};

}  // namespace batchstore::client
