#include "client/links/plan_channel.h"

namespace batchstore::client {

void PlanChannel::send_request(PlanRequest& request, uint64_t tag) {
  leader_.send_request(request, [this, tag](Bytes frame) { return handle_plan_frame(tag, frame); });
}

bool PlanChannel::handle_plan_frame(uint64_t tag, Bytes frame) {
  plan_.code = ReplyCode::kRetry;  // If the leader was lost.
  if (!frame.empty() && !decode_message(frame, plan_)) return false;
  if (plan_.code == ReplyCode::kOk || plan_.code == ReplyCode::kBusy)
    leader_.record_commit_index(plan_.snapshot);
  if (!listener_.handle_plan(tag, plan_)) return false;
  if (plan_.code != ReplyCode::kOk || !plan_.is_unconfirmed) return true;
  leader_.await_second_reply(plan_.request_id, [this, tag](Bytes second_frame) {
    PlanConfirmation confirmation{.code = ReplyCode::kRetry};
    if (!second_frame.empty() && !decode_message(second_frame, confirmation)) return false;
    listener_.handle_confirmation(tag, confirmation.code == ReplyCode::kOk);
    return true;
  });
  return true;
}

}  // namespace batchstore::client
