#include "client/group_reader.h"

#include <fmt/core.h>

namespace batchstore::client {
namespace {

constexpr size_t kMaxFreeBatches = 32;
constexpr Duration kPromptPlanTime = std::chrono::milliseconds(2);

bool is_in_flight(const ReadBatch& batch) { return batch.phase >= ReadBatch::Phase::kPlanning; }

}  // namespace

GroupReader::GroupReader(ClientContext& context, GroupId group, LeaderLink& leader, ServerLinks& servers)
    : context_(context),
      group_(group),
      leader_(leader),
      servers_(servers),
      round_duration_(context.config.get_round_duration()),
      window_(context.config, context.layout->get_parameters()),
      hedging_(context.config, context.layout->get_parameters()),
      cache_(context.cached_rows),
      admission_timer_(context.runtime.create_timer([this] { run_admission(); })),
      first_reads_(context.layout->get_parameters().position_count) {}

void GroupReader::add_part(ReadPart& part) {
  waiting_parts_.emplace(part.call->get_id(), &part);
  schedule_admission();
}

void GroupReader::remove_part(ReadPart& part) {
  if (part.admitted_count < part.targets.size()) waiting_parts_.erase(part.call->get_id());
  while (!part.batches.empty()) {
    ReadBatch& batch = *part.batches.back();
    for (const ReadAttempt& attempt : batch.attempts) abandon_fetch(part, *attempt.target);
    release_batch(batch);
  }
}

Status GroupReader::describe_delay(const ReadPart& part, RetryCause cause) const {
  if (Status status = leader_.check_leader(); !status.ok()) return status;
  for (const ReadBatch* batch : part.batches) cause = std::max(cause, batch->retry.cause);
  switch (cause) {
    case RetryCause::kUndecodable:
      return {ErrorCode::kUnavailable,
              fmt::format("too many servers of group {} are down or recovering to decode a row", group_)};
    case RetryCause::kServerFailure:
      return {ErrorCode::kUnavailable,
              fmt::format("servers of group {} are unreachable or lack the symbols", group_)};
    case RetryCause::kVerification:
      return {ErrorCode::kUnavailable, fmt::format("the symbols of group {} failed verification", group_)};
    case RetryCause::kBusy:
      return {ErrorCode::kBusy, fmt::format("group {} is overloaded and answered BUSY", group_)};
    default:
      return {ErrorCode::kTimeout, fmt::format("replies from group {} are outstanding", group_)};
  }
}

ReadBatch& GroupReader::create_batch(ReadPart& part) {
  if (free_batches_.empty()) {
    ReadBatch& batch = *free_batches_.emplace_back(std::make_unique<ReadBatch>());
    batch.timer = context_.runtime.create_timer([this, &batch] { on_batch_timer(batch); });
  }
  ReadBatch& batch = *free_batches_.back();
  batch.id = next_batch_id_++;
  batches_.emplace_hint(batches_.end(), batch.id, std::move(free_batches_.back()));
  free_batches_.pop_back();
  batch.part = &part;
  batch.phase = ReadBatch::Phase::kDelayed;
  batch.is_hedge = false;
  batch.retry = {};
  batch.open_count = 0;
  batch.new_target_count = 0;
  batch.attempts.clear();
  batch.reads.clear();
  batch.cached_targets.clear();
  batch.successors.clear();
  batch.scratch = Buffer();
  part.batches.push_back(&batch);
  return batch;
}

ReadBatch* GroupReader::find_batch(uint64_t id) {
  const auto entry = batches_.find(id);
  return entry == batches_.end() ? nullptr : entry->second.get();
}

void GroupReader::release_batch(ReadBatch& batch) {
  if (is_in_flight(batch)) open_cost_ -= batch.open_count * get_row_cost(*batch.part);
  batch.timer->cancel();
  batch.part->batches.erase(std::ranges::find(batch.part->batches, &batch));
  free_batches_.push_back(std::move(batches_.extract(batch.id).mapped()));
  batch.id = 0;
  if (!waiting_parts_.empty() || free_batches_.size() > kMaxFreeBatches) schedule_admission();
}

void GroupReader::add_attempt(ReadBatch& batch, ReadTarget& target) {
  batch.attempts.push_back({.target = &target});
  ++batch.open_count;
  ++target.attempt_count;
}

void GroupReader::close_attempt(ReadBatch& batch, ReadAttempt& attempt) {
  attempt.is_open = false;
  --attempt.target->attempt_count;
  --batch.open_count;
  if (is_in_flight(batch)) open_cost_ -= get_row_cost(*batch.part);
}

void GroupReader::release_batch_if_complete(ReadBatch& batch) {
  if (batch.id != 0 && batch.open_count == 0) release_batch(batch);
}

void GroupReader::queue_batch(ReadBatch& batch) {
  batch.phase = ReadBatch::Phase::kQueued;
  queued_batches_.push_back(batch.id);
}

size_t GroupReader::get_row_cost(const ReadPart& part) const {
  return window_.get_row_cost(part.call->get_reply_bytes());
}

void GroupReader::schedule_admission() {
  if (!admission_timer_->is_set()) admission_timer_->set_deadline(Duration{});
}

bool GroupReader::admit_batch(ReadPart& part) {
  const size_t row_count = std::min(part.targets.size() - part.admitted_count,
                                    window_.get_plan_rows(part.call->get_reply_bytes()));
  // Targets that wait for a retry count against their own call only.
  const size_t own_cost = (part.admitted_count - part.done_count) * get_row_cost(part);
  if (own_cost != 0 &&
      std::max(own_cost, open_cost_) + row_count * get_row_cost(part) > window_.get_window()) {
    return false;
  }
  ReadBatch& batch = create_batch(part);
  const std::span<ReadTarget> targets = std::span(part.targets).subspan(part.admitted_count, row_count);
  if (uses_cache(part)) {
    add_targets_through_cache(batch, targets);
  } else {
    for (ReadTarget& target : targets) add_attempt(batch, target);
  }
  part.admitted_count += row_count;
  batch.new_target_count = row_count;
  if (part.admitted_count == part.targets.size()) waiting_parts_.erase(part.call->get_id());
  request_plan(batch);
  return true;
}

bool GroupReader::is_plan_late() const {
  return !plan_send_times_.empty() &&
         context_.runtime.get_time() - plan_send_times_.front() > round_duration_ + kPromptPlanTime;
}

void GroupReader::run_admission() {
  if (free_batches_.size() > kMaxFreeBatches) free_batches_.resize(kMaxFreeBatches);
  if (!missed_targets_.empty()) queue_missed_targets();
  if ((queued_batches_.empty() && waiting_parts_.empty()) || !leader_.require_leader()) return;
  if (is_plan_late()) return;
  for (; !queued_batches_.empty(); queued_batches_.pop_front()) {
    if (ReadBatch* batch = find_batch(queued_batches_.front())) request_plan(*batch);
  }
  CallId cursor = last_admitted_call_;
  size_t refused_count = 0;
  while (refused_count < waiting_parts_.size() && open_cost_ < window_.get_hard_limit()) {
    auto entry = waiting_parts_.upper_bound(cursor);
    if (entry == waiting_parts_.end()) entry = waiting_parts_.begin();
    cursor = entry->first;
    if (admit_batch(*entry->second)) {
      last_admitted_call_ = cursor;
      refused_count = 0;
    } else {
      ++refused_count;
    }
  }
}

}  // namespace batchstore::client
