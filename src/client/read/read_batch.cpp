#include "client/read/read_batch.h"

#include <algorithm>
#include <numeric>

#include "common/check.h"

namespace batchstore::client {

ReadBatch::ReadBatch(ReadWindow& window, Runtime& runtime, absl::AnyInvocable<void(ReadBatch&)>& on_timer)
    : window_(window), timer_(runtime.create_timer([this, &on_timer] { on_timer(*this); })) {}

void ReadBatch::assign_part(BatchId id, ReadPart& part, const RetryState& retry, bool is_hedge) {
  BATCHSTORE_CHECK(part_ == nullptr);
  id_ = id;
  part_ = &part;
  retry_ = retry;
  is_hedge_ = is_hedge;
  row_cost_ = window_.get_row_cost(part.options->reply_bytes);
}

void ReadBatch::clear() {
  set_phase(Phase::kDelayed);
  timer_->cancel();
  part_ = nullptr;
  open_count_ = new_target_count = 0;
  attempts_.clear();
  reads_.clear();
  successors.clear();
  cached_targets_.clear();
  unconfirmed_rows_.clear();
  is_unconfirmed_ = false;
  scratch_ = Buffer();
}

void ReadBatch::set_phase(Phase phase) {
  window_.remove_open_cost(open_count_ * get_attempt_cost());
  phase_ = phase;
  window_.add_open_cost(open_count_ * get_attempt_cost());
}

void ReadBatch::add_attempt(ReadTarget& target) {
  BATCHSTORE_CHECK(phase_ != Phase::kReading);
  attempts_.push_back({.target = &target});
  ++target.attempt_count;
  ++open_count_;
  window_.add_open_cost(get_attempt_cost());
}

void ReadBatch::close_attempt(ReadAttempt& attempt) {
  BATCHSTORE_CHECK(attempt.is_open);
  attempt.is_open = false;
  --attempt.target->attempt_count;
  --open_count_;
  window_.remove_open_cost(get_attempt_cost());
}

void ReadBatch::close_obsolete_attempts() {
  for (ReadAttempt& attempt : attempts_) {
    if (attempt.is_open && attempt.target->is_done) close_attempt(attempt);
  }
}

void ReadBatch::set_timer(Duration deadline) {
  timer_deadline_ = deadline;
  timer_->set_deadline(deadline);
}

void ReadBatch::delay_until(Duration deadline, const RetryState& retry) {
  BATCHSTORE_CHECK(phase_ == Phase::kDelayed || phase_ == Phase::kPlanning);
  retry_ = retry;
  set_phase(Phase::kDelayed);
  for (const CachedTarget& cached : cached_targets_) add_attempt(*cached.target);
  cached_targets_.clear();
  set_timer(deadline);
}

void ReadBatch::mark_queued() {
  BATCHSTORE_CHECK(phase_ == Phase::kDelayed);
  set_phase(Phase::kQueued);
}

void ReadBatch::begin_planning(bool excludes_suspects) {
  BATCHSTORE_CHECK(phase_ < Phase::kPlanning);
  excludes_suspects_ = excludes_suspects;
  std::erase_if(attempts_, [](const ReadAttempt& attempt) { return !attempt.is_open; });
  set_phase(Phase::kPlanning);
}

void ReadBatch::complete_target(const ReadAttempt& attempt, Bytes content) {
  if (!is_unconfirmed_) return part_->complete_target(attempt, content);
  const MutableBytes output = part_->get_row_output(*attempt.target);
  if (output.data() != content.data()) std::ranges::copy(content, output.begin());
  attempt.target->is_done = true;
  unconfirmed_rows_.push_back({attempt.target, attempt.trailer.version});
}

void ReadBatch::confirm_plan() {
  is_unconfirmed_ = false;
  for (const UnconfirmedRow& row : unconfirmed_rows_) part_->complete_in_place(*row.target, row.version);
  unconfirmed_rows_.clear();
}

std::vector<ReadTarget*> ReadBatch::revoke_plan() {
  std::vector<ReadTarget*> targets;
  for (ReadAttempt& attempt : attempts_) {
    if (!attempt.is_open) continue;
    close_attempt(attempt);
    if (!attempt.target->is_done && attempt.target->attempt_count == 0) targets.push_back(attempt.target);
  }
  for (const UnconfirmedRow& row : std::exchange(unconfirmed_rows_, {})) {
    BATCHSTORE_CHECK(row.target->attempt_count == 0);
    targets.emplace_back(row.target)->is_done = false;
  }
  for (const CachedTarget& cached : std::exchange(cached_targets_, {})) targets.push_back(cached.target);
  return targets;
}

bool ReadBatch::is_plan_valid(const PlanReply& plan, size_t position_count) const {
  const std::vector<uint16_t>& sizes = plan.set_sizes;
  return sizes.size() == attempts_.size() && !(plan.is_unconfirmed && get_options().is_background) &&
         std::ranges::all_of(sizes, [&](size_t size) { return size <= position_count; }) &&
         std::accumulate(sizes.begin(), sizes.end(), size_t{0}) == plan.grants.size() &&
         std::ranges::all_of(plan.grants, [&](Grant grant) { return grant.position < position_count; }) &&
         std::ranges::adjacent_find(plan.copy_grants, std::greater_equal{}, &CopyGrant::item) ==
             plan.copy_grants.end() &&
         std::ranges::all_of(plan.copy_grants, [&](const CopyGrant& grant) {
           return grant.item < sizes.size() && sizes[grant.item] == 0 && get_options().allows_copies;
         });
}

void ReadBatch::begin_reading(const PlanReply& plan, const GroupView& view, Duration now,
                              Duration round_duration) {
  BATCHSTORE_CHECK(phase_ == Phase::kPlanning);
  set_phase(Phase::kReading);
  is_unconfirmed_ = plan.is_unconfirmed;
  const size_t scratch_bytes = part_->sink->get_scratch_bytes(is_hedge_);
  scratch_.resize(scratch_bytes * attempts_.size());
  std::span<const Grant> grants = plan.grants;
  auto copy = plan.copy_grants.begin();
  for (uint32_t index = 0; index < attempts_.size(); ++index) {
    ReadAttempt& attempt = attempts_[index];
    attempt.buffer = scratch_bytes == 0 ? part_->sink->get_output_address(*attempt.target)
                                        : &scratch_[index * scratch_bytes];
    attempt.first_read = static_cast<uint32_t>(reads_.size());
    if (copy != plan.copy_grants.end() && copy->item == index) {
      attempt.min_version = copy->min_version;
      reads_.push_back(
          {.attempt = index, .source = {copy->server, kCopyPosition}, .round_offset = copy->round_offset});
      ++copy;
    }
    for (const Grant& grant : grants.first(plan.set_sizes[index])) {
      reads_.push_back({.attempt = index,
                        .source = {view.members[grant.position].server, grant.position},
                        .round_offset = grant.round_offset});
    }
    grants = grants.subspan(plan.set_sizes[index]);
    attempt.set_size = static_cast<uint16_t>(reads_.size() - attempt.first_read);
  }
  plan_time_ = last_round_time_ = now;
  round_duration_ = round_duration;
  for (const SymbolRead& read : reads_) last_round_time_ = std::max(last_round_time_, get_round_time(read));
}

}  // namespace batchstore::client
