#include "client/links/plan_channel.h"

namespace batchstore::client {

PlanChannel::PlanChannel(LeaderLink& leader, PlanListener& listener) : leader_(leader), listener_(listener) {
  leader.set_plan_stream(*this);
}

void PlanChannel::send_request(PlanRequest& request, uint64_t tag) {
  batch_.first_request_id = request.request_id = add_request(tag, leader_.begin_plan_request());
  batch_.requests = {encode_plan_request(request, encoded_request_)};
  leader_.send_plan_requests(batch_);
}

bool PlanChannel::handle_batch(const PlanBatch& batch) {
  if (std::ranges::any_of(batch.plans, &EncodedPlan::has_context)) {
    if (!decode_plan_context(batch, plan_)) return false;
    leader_.record_plan(plan_);
  }
  return PlanStream::handle_batch(batch);
}

bool PlanChannel::handle_plan(uint64_t tag, const EncodedPlan& plan) {
  return decode_plan(plan, plan_) && listener_.handle_plan(tag, plan_);
}

void PlanChannel::handle_confirmation(uint64_t tag, bool is_confirmed) {
  listener_.handle_confirmation(tag, is_confirmed);
}

void PlanChannel::handle_loss(uint64_t tag) { listener_.handle_plan(tag, {.code = ReplyCode::kRetry}); }

}  // namespace batchstore::client
