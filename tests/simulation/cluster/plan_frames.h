// Converts between plan requests or plans and their frames, for tests that inspect or forge them.
#pragma once

#include "common/check.h"
#include "protocol/plan_messages.h"

namespace batchstore::simulation {

// Returns nothing for a frame of another type.
inline std::vector<PlanReply> decode_plans(Bytes frame) {
  std::vector<PlanReply> plans;
  PlanBatch batch;
  if (!decode_message(frame, batch)) return plans;
  for (const EncodedPlan& encoded : batch.plans) {
    PlanReply& plan = plans.emplace_back();
    BATCHSTORE_CHECK((!encoded.has_context() || decode_plan_context(batch, plan)) &&
                     decode_plan(encoded, plan));
  }
  return plans;
}

// The result aliases `storage`.
inline PlanRequestBatch make_request_batch(const PlanRequest& request, Buffer& storage) {
  return {.first_request_id = request.request_id, .requests = {encode_plan_request(request, storage)}};
}

inline Buffer encode_plan_frame(const PlanReply& plan) {
  const Buffer body = wire::encode(plan);
  Buffer context;
  return wire::encode(
      PlanBatch::kType,
      PlanBatch{.change_log_id = plan.change_log_id,
                .cache_cursor = plan.cache_cursor,
                .changes = plan.changes,
                .context = encode_plan_context(plan, context),
                .plans = {{plan.request_id, plan.code, plan.is_unconfirmed, kNoCursor, body}}});
}

}  // namespace batchstore::simulation
