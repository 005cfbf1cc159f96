#include "protocol/plan_messages.h"

#include <algorithm>
#include <numeric>

#include "protocol/plan_items.h"

namespace batchstore {
namespace {

Bytes store_encoding(Buffer& storage, const auto&... values) {
  storage.resize(wire::get_encoded_size(values...));
  wire::encode_into(storage.data(), values...);
  return storage;
}

}  // namespace

Bytes encode_plan_context(const PlanReply& plan, Buffer& storage) {
  return std::apply([&](const auto&... fields) { return store_encoding(storage, fields...); },
                    tie_plan_context(plan));
}

EncodedPlanRequest encode_plan_request(const PlanRequest& request, Buffer& storage) {
  store_encoding(storage, request);
  append_plan_items(request.cached_items, storage);
  append_plan_items(request.items, storage);
  return {request.remaining_rounds, storage};
}

bool decode_plan_request(const EncodedPlanRequest& encoded, uint64_t request_id, PlanRequest& request) {
  request.request_id = request_id;
  request.remaining_rounds = encoded.remaining_rounds;
  Bytes input = encoded.body;
  return wire::consume_value(input, request) && request.tables.size() <= kMaxLookupTables &&
         consume_plan_items(input, request.tables.size(), request.cached_items) &&
         (request.cached_ages.empty() || request.cached_ages.size() == request.cached_items.size()) &&
         consume_plan_items(input, request.tables.size(), request.items);
}

bool resolve_round_runs(PlanReply& plan) {
  if (plan.round_runs.empty()) return true;
  size_t count = 0;
  for (const RoundRun run : plan.round_runs) count += run.count;
  if (count > kMaxPlanItems * kMaxPositions) return false;
  std::vector<uint32_t> offsets(count);
  auto next = offsets.begin();
  for (const RoundRun run : plan.round_runs) {
    std::iota(next, next + run.count, uint32_t{run.round_offset});
    next += run.count;
  }
  plan.round_runs.clear();
  for (Grant& grant : plan.grants) {
    if (grant.round_offset >= count) return false;
    grant = {grant.position, offsets[grant.round_offset]};
  }
  return true;
}

bool decode_plan_context(const PlanBatch& batch, PlanReply& plan) {
  plan.change_log_id = batch.change_log_id;
  plan.cache_cursor = batch.cache_cursor;
  plan.changes = batch.changes;
  Bytes input = batch.context;
  return std::apply([&](auto&... fields) { return (wire::consume_value(input, fields) && ...); },
                    tie_plan_context(plan));
}

bool decode_plan(const EncodedPlan& encoded, PlanReply& plan) {
  plan.request_id = encoded.request_id;
  plan.code = encoded.code;
  plan.unknown_table_index = encoded.unknown_table_index;
  plan.is_unconfirmed = encoded.is_unconfirmed;
  Bytes input = encoded.body;
  plan.generations = {};
  return !encoded.has_context() ||
         (wire::consume_value(input, plan) && resolve_round_runs(plan) &&
          (input.size() < sizeof(GenerationRange) || wire::consume_value(input, plan.generations)));
}

std::optional<uint32_t> reduce_remaining_rounds(uint32_t remaining_rounds, Duration delay,
                                                Duration round_duration) {
  if (round_duration == Duration{} || remaining_rounds == UINT32_MAX) return remaining_rounds;
  const int64_t rounds = int64_t{remaining_rounds} - delay / round_duration;
  if (rounds < 0) return std::nullopt;
  return static_cast<uint32_t>(rounds);
}

}  // namespace batchstore
