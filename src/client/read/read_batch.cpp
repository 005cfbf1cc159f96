#include "client/read/read_batch.h"

#include <algorithm>
#include <numeric>

#include "common/check.h"

namespace batchstore::client {

ReadBatch::ReadBatch(Runtime& runtime, absl::AnyInvocable<void(ReadBatch&)>& on_timer)
    : timer_(runtime.create_timer([this, &on_timer] { on_timer(*this); })) {}

void ReadBatch::assign_part(BatchId id, ReadPart& part, const RetryState& retry) {
  BATCHSTORE_CHECK(part_ == nullptr);
  id_ = id;
  part_ = &part;
  retry_ = retry;
}

void ReadBatch::set_queued_rows(size_t row_count) {
  get_flow().replace_queued_rows(std::exchange(queued_row_count_, row_count), row_count);
}

void ReadBatch::clear() {
  set_queued_rows(0);
  get_flow().get_window().remove_open_cost(std::exchange(window_row_count_, 0));
  get_options().phase_timer->set_wait(wait_, Wait::kNone);
  phase_ = Phase::kDelayed;
  timer_->cancel();
  part_ = nullptr;
  open_count_ = 0;
  attempts_.clear();
  reads_.clear();
  successors.clear();
  cached_targets_.clear();
  unconfirmed_rows_.clear();
  is_unconfirmed_ = false;
  scratch_buffers_.clear();
}

// Rows that cannot be read at present must not hold back the lookups of other rows.
void ReadBatch::update_window() {
  const bool is_in_backoff = phase_ == Phase::kDelayed && retry_.cause != RetryCause::kBusy;
  const size_t row_count =
      is_in_backoff ? 0 : open_count_ + cached_targets_.size() + unconfirmed_rows_.size();
  CongestionWindow& window = get_flow().get_window();
  window.remove_open_cost(std::exchange(window_row_count_, row_count));
  window.add_open_cost(row_count);
  const bool has_appointment = part_->lane == Lane::kBulk && phase_ != Phase::kReading &&
                               retry_.refusal_count != 0 && retry_.cause == RetryCause::kBusy;
  set_queued_rows(has_appointment ? row_count : 0);
  get_options().phase_timer->set_wait(wait_, get_wait());
}

Wait ReadBatch::get_wait() const {
  if (phase_ == Phase::kReading) return open_count_ != 0 ? Wait::kRead : Wait::kConfirmation;
  const bool follows_failed_read =
      retry_.cause == RetryCause::kServerFailure || retry_.cause == RetryCause::kVerification;
  return phase_ == Phase::kDelayed && follows_failed_read ? Wait::kRead : Wait::kPlan;
}

PositionSet ReadBatch::get_excluded_positions() const {
  PositionSet positions = retry_.excluded;
  if (const std::optional<Position> position = get_options().excluded_position) positions.insert(*position);
  return positions;
}

void ReadBatch::add_attempt(ReadTarget& target) {
  BATCHSTORE_CHECK(phase_ != Phase::kReading);
  attempts_.emplace_back().target = &target;
  ++open_count_;
}

void ReadBatch::add_hedge(uint32_t attempt_index, const PositionSet& set, const GroupView& view,
                          Duration now) {
  ReadAttempt& original = attempts_[attempt_index];
  BATCHSTORE_CHECK(phase_ == Phase::kReading && original.is_open && !original.is_hedge &&
                   original.rival == kNoAttempt);
  const auto index = static_cast<uint32_t>(attempts_.size());
  original.rival = index;
  attempts_.push_back({.target = original.target,
                       .buffer = scratch_buffers_.emplace_back(part_->sink->get_scratch_bytes(true)).data(),
                       .first_read = static_cast<uint32_t>(reads_.size()),
                       .item = attempt_index,
                       .rival = attempt_index,
                       .reply_bytes = original.reply_bytes,
                       .set_size = static_cast<uint16_t>(set.size()),
                       .is_hedge = true});
  for (const Position position : set)
    reads_.push_back(
        {.attempt = index, .source = {view.members[position].server, position}, .round_time = now});
}

bool ReadBatch::close_attempt(ReadAttempt& attempt) {
  BATCHSTORE_CHECK(attempt.is_open);
  attempt.is_open = false;
  if (attempt.rival != kNoAttempt) {
    attempts_[std::exchange(attempt.rival, kNoAttempt)].rival = kNoAttempt;
    return false;
  }
  --open_count_;
  return true;
}

void ReadBatch::set_timer(Duration deadline) {
  timer_deadline_ = deadline;
  timer_->set_deadline(deadline);
}

void ReadBatch::delay_until(Duration deadline, const RetryState& retry) {
  BATCHSTORE_CHECK(phase_ == Phase::kDelayed || phase_ == Phase::kPlanning);
  retry_ = retry;
  phase_ = Phase::kDelayed;
  for (const CachedTarget& cached : cached_targets_) add_attempt(*cached.target);
  cached_targets_.clear();
  set_timer(deadline);
}

void ReadBatch::mark_queued() {
  BATCHSTORE_CHECK(phase_ == Phase::kDelayed);
  phase_ = Phase::kQueued;
}

void ReadBatch::begin_planning(bool excludes_suspects, Duration now) {
  BATCHSTORE_CHECK(phase_ < Phase::kPlanning);
  excludes_suspects_ = excludes_suspects;
  std::erase_if(attempts_, [](const ReadAttempt& attempt) { return !attempt.is_open; });
  phase_ = Phase::kPlanning;
  plan.request_time = now;
}

void ReadBatch::complete_target(ReadAttempt& attempt, Bytes content) {
  if (attempt.rival != kNoAttempt) close_attempt(attempts_[attempt.rival]);
  close_attempt(attempt);
  if (!is_unconfirmed_) return part_->complete_target(attempt, content);
  const MutableBytes output = part_->get_row_output(*attempt.target);
  if (output.data() != content.data()) std::ranges::copy(content, output.begin());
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
    if (attempt.is_open && close_attempt(attempt)) targets.push_back(attempt.target);
  }
  for (const UnconfirmedRow& row : std::exchange(unconfirmed_rows_, {})) targets.push_back(row.target);
  for (const CachedTarget& cached : std::exchange(cached_targets_, {})) targets.push_back(cached.target);
  return targets;
}

bool ReadBatch::is_plan_valid(const PlanReply& reply, size_t position_count) const {
  const std::vector<uint16_t>& sizes = reply.set_sizes;
  return sizes.size() == attempts_.size() && !(reply.is_unconfirmed && get_options().with_versions) &&
         std::ranges::all_of(sizes, [&](size_t size) { return size <= position_count; }) &&
         std::accumulate(sizes.begin(), sizes.end(), size_t{0}) == reply.grants.size() &&
         std::ranges::all_of(reply.grants, [&](Grant grant) { return grant.position < position_count; }) &&
         std::ranges::adjacent_find(reply.copy_grants, std::greater_equal{}, &CopyGrant::item) ==
             reply.copy_grants.end() &&
         std::ranges::all_of(reply.copy_grants, [&](const CopyGrant& grant) {
           return grant.item < sizes.size() && sizes[grant.item] == 0 && get_options().allows_copies;
         });
}

void ReadBatch::begin_reading(const PlanReply& reply, const GroupView& view, Duration now,
                              Duration round_duration) {
  BATCHSTORE_CHECK(phase_ == Phase::kPlanning);
  phase_ = Phase::kReading;
  is_unconfirmed_ = reply.is_unconfirmed;
  const size_t scratch_bytes = part_->sink->get_scratch_bytes(false);
  std::byte* const scratch =
      scratch_bytes == 0 ? nullptr : scratch_buffers_.emplace_back(scratch_bytes * attempts_.size()).data();
  uint32_t last_offset = 0;
  for (const Grant grant : reply.grants) last_offset = std::max<uint32_t>(last_offset, grant.round_offset);
  for (const CopyGrant& grant : reply.copy_grants) last_offset = std::max(last_offset, grant.round_offset);
  // The reads are expected in the order of their rounds, and the last after wait_rounds.
  const Duration wait = reply.wait_rounds * round_duration;
  const Duration time_per_offset = wait / std::max(last_offset, 1U);
  plan.overtaking_delay = std::max(wait - last_offset * round_duration, Duration{});
  std::span<const Grant> grants = reply.grants;
  auto copy = reply.copy_grants.begin();
  reads_.resize(grants.size() + reply.copy_grants.size());
  auto next_read = reads_.begin();
  for (uint32_t index = 0; index < attempts_.size(); ++index) {
    ReadAttempt& attempt = attempts_[index];
    attempt.buffer = scratch == nullptr ? part_->sink->get_output_address(*attempt.target)
                                        : scratch + index * scratch_bytes;
    attempt.reply_bytes = static_cast<uint32_t>(get_options().get_table(*attempt.target).reply_bytes);
    attempt.item = index;
    attempt.first_read = static_cast<uint32_t>(next_read - reads_.begin());
    if (copy != reply.copy_grants.end() && copy->item == index) {
      attempt.min_version = copy->min_version;
      *next_read++ = {.attempt = index,
                      .source = {copy->server, kCopyPosition},
                      .round_time = now + copy->round_offset * time_per_offset};
      ++copy;
    }
    for (const Grant& grant : grants.first(reply.set_sizes[index])) {
      *next_read++ = {.attempt = index,
                      .source = {view.members[grant.position].server, static_cast<Position>(grant.position)},
                      .round_time = now + uint32_t{grant.round_offset} * time_per_offset,
                      .round_offset = grant.round_offset};
    }
    grants = grants.subspan(reply.set_sizes[index]);
    attempt.set_size = static_cast<uint16_t>(next_read - reads_.begin() - attempt.first_read);
  }
  plan.term = reply.term;
  plan.read_index = reply.read_index;
  plan.round = reply.round;
  plan.readable = reply.readable;
  plan.pins = reply.pins;
  plan.arrival_time = now;
  plan.last_round_time = now + last_offset * time_per_offset;
}

}  // namespace batchstore::client
