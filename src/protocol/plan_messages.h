// The wire form of plan requests and plans. It is the same between a client and a leader, a client and a
// gateway, and a gateway and a leader. A gateway reads only the fields outside `body` and `context`.
#pragma once

#include <optional>

#include "protocol/read_messages.h"

namespace batchstore {

// A batch takes no further request or plan once it has this many bytes. No request is larger.
inline constexpr size_t kMaxPlanBatchBytes = size_t{1} << 20U;
inline constexpr size_t kMaxPlanBatchRequests = 1024;
inline constexpr Duration kMaxTick = std::chrono::milliseconds(10);
inline constexpr uint64_t kNoCursor = UINT64_MAX;

struct EncodedPlanRequest {
  uint32_t remaining_rounds = UINT32_MAX;
  Bytes body;  // A PlanRequest.
  BATCHSTORE_FIELDS(remaining_rounds, body)
};

struct PlanRequestBatch {
  static constexpr MessageType kType = MessageType::kPlanRequestBatch;
  GroupId group = 0;
  // The ids of `requests` count from here. They are not 0, and increase within a connection and group.
  uint64_t first_request_id = 1;
  bool is_from_gateway = false;  // The sender keeps a copy of the whole change log.
  Duration tick{};               // Set by a gateway that expects to send its next batch after this time.
  std::vector<EncodedPlanRequest> requests;
  BATCHSTORE_FIELDS(group, first_request_id, is_from_gateway, tick, requests)
};

struct EncodedPlan {
  // Returns whether the batch's context and changes apply to this plan.
  bool has_context() const { return code == ReplyCode::kOk || code == ReplyCode::kBusy; }
  bool awaits_confirmation() const { return code == ReplyCode::kOk && is_unconfirmed; }

  uint64_t request_id = 0;
  ReplyCode code = ReplyCode::kOk;
  bool is_unconfirmed = false;
  uint64_t request_cursor = kNoCursor;  // The position of the request's cache in the batch's change log.
  Bytes body;                           // A PlanReply.
  uint16_t unknown_table_index = 0;
  BATCHSTORE_FIELDS(request_id, code, is_unconfirmed, request_cursor, body, unknown_table_index)
};

// The fields take effect in order.
struct PlanBatch {
  static constexpr MessageType kType = MessageType::kPlanBatch;
  GroupId group = 0;
  bool is_not_leader = false;  // From a coordinator: every open request is lost.
  // These requests get no plan, or their plan gets no confirmation.
  std::vector<uint64_t> lost_ids;
  // The watermark: it confirms the plans of earlier batches with request ids up to this one.
  uint64_t confirmed_id = 0;
  // As in PlanReply. Set if a plan has a context.
  uint64_t change_log_id = 0;
  uint64_t cache_cursor = 0;
  std::vector<RowKey> changes;
  Bytes context;  // The fields of tie_plan_context.
  std::vector<EncodedPlan> plans;
  BATCHSTORE_FIELDS(group, is_not_leader, lost_ids, confirmed_id, change_log_id, cache_cursor, changes,
                    context, plans)
};

// The fields of a PlanReply that all plans of a batch share, apart from the change log's.
auto tie_plan_context(auto& plan) {
  return std::tie(plan.term, plan.roster_epoch, plan.read_index, plan.cursor_lag, plan.discard_cursor,
                  plan.round, plan.readable);
}

// These replace the content of `storage`, which the result aliases.
Bytes encode_plan_context(const PlanReply& plan, Buffer& storage);
EncodedPlanRequest encode_plan_request(const PlanRequest& request, Buffer& storage);

// Returns PlanRequest::is_bulk of a well-formed request.
inline bool is_bulk_request(const EncodedPlanRequest& encoded) {
  return !encoded.body.empty() && encoded.body.front() != std::byte{0};
}
// Replaces the indexes in plan.grants with the offsets of plan.round_runs, and clears those. Returns false if
// an index is out of range.
[[nodiscard]] bool resolve_round_runs(PlanReply& plan);

// These return false if the input is malformed, and ignore bytes that a later release appends.
[[nodiscard]] bool decode_plan_request(const EncodedPlanRequest& encoded, uint64_t request_id,
                                       PlanRequest& request);
// Sets the fields that the plans of `batch` share.
[[nodiscard]] bool decode_plan_context(const PlanBatch& batch, PlanReply& plan);
// Sets the other fields.
[[nodiscard]] bool decode_plan(const EncodedPlan& encoded, PlanReply& plan);

// Returns `remaining_rounds` after a wait of `delay`, or nullopt if the request's call has timed out.
std::optional<uint32_t> reduce_remaining_rounds(uint32_t remaining_rounds, Duration delay,
                                                Duration round_duration);

}  // namespace batchstore
