#include "client/links/plan_stream.h"

#include <utility>

namespace batchstore::client {

uint64_t PlanStream::add_request(uint64_t tag, Duration now) {
  requests_.push_back({tag, now});
  return first_id_ + requests_.size() - 1;
}

PlanStream::Request* PlanStream::find_request(uint64_t request_id) {
  return request_id - first_id_ < requests_.size() ? &requests_[request_id - first_id_] : nullptr;
}

std::optional<Duration> PlanStream::find_send_time(const PlanBatch& batch) const {
  if (batch.plans.empty() || batch.plans[0].request_id - first_id_ >= requests_.size()) return std::nullopt;
  return requests_[batch.plans[0].request_id - first_id_].send_time;
}

void PlanStream::lose_request(Request& request) {
  const Phase phase = std::exchange(request.phase, Phase::kClosed);
  if (phase == Phase::kAwaitingPlan) handle_loss(request.tag);
  if (phase == Phase::kAwaitingConfirmation) handle_confirmation(request.tag, /*is_confirmed=*/false);
}

void PlanStream::lose_route() {
  first_id_ += requests_.size();
  for (Request& request : std::exchange(requests_, {})) lose_request(request);
}

bool PlanStream::handle_batch(const PlanBatch& batch) {
  for (const uint64_t id : batch.lost_ids) {
    if (Request* request = find_request(id)) lose_request(*request);
  }
  for (size_t index = 0; index < requests_.size() && first_id_ + index <= batch.confirmed_id; ++index) {
    Request& request = requests_[index];
    if (request.phase != Phase::kAwaitingConfirmation) continue;
    request.phase = Phase::kClosed;
    handle_confirmation(request.tag, /*is_confirmed=*/true);
  }
  for (const EncodedPlan& plan : batch.plans) {
    Request* const request = find_request(plan.request_id);
    if (request == nullptr || request->phase != Phase::kAwaitingPlan) continue;
    if (!handle_plan(request->tag, plan)) return false;
    request->phase = plan.awaits_confirmation() ? Phase::kAwaitingConfirmation : Phase::kClosed;
  }
  for (; !requests_.empty() && requests_.front().phase == Phase::kClosed; ++first_id_) requests_.pop_front();
  return true;
}

}  // namespace batchstore::client
