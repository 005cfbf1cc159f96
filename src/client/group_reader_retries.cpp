#include "client/backoff.h"
#include "client/group_reader.h"
#include "client/row_ids.h"
#include "common/check.h"

namespace batchstore::client {
namespace {

using std::chrono::milliseconds;

constexpr Backoff kRetryBackoff{milliseconds(2), milliseconds(200)};
// Longer than the eviction timeout, after which the leader itself avoids a failed server.
constexpr Duration kSuspicionDuration = milliseconds(500);
constexpr Duration kMaxLateCheckDelay = milliseconds(100);
constexpr uint8_t kMaxConcurrentAttempts = 3;

}  // namespace

void GroupReader::set_batch_timer(ReadBatch& batch, Duration deadline) {
  batch.timer_deadline = deadline;
  batch.timer->set_deadline(deadline);
}

// The first retry is immediate, unless `min_delay` is set.
void GroupReader::delay_batch(ReadBatch& batch, Duration min_delay) {
  Runtime& runtime = context_.runtime;
  const uint32_t retry_count = batch.retry.retry_count;
  Duration delay = add_jitter(runtime, 2 * min_delay);
  if (retry_count > 1) delay += kRetryBackoff.draw_delay(runtime, retry_count - 2);
  batch.phase = ReadBatch::Phase::kDelayed;
  set_batch_timer(batch, runtime.get_time() + delay);
}

void GroupReader::withdraw_plan(ReadBatch& batch, RetryCause cause) {
  open_cost_ -= batch.open_count * get_row_cost(*batch.part);
  for (const ReadAttempt& attempt : batch.attempts) {
    if (attempt.target->attempt_count == 1) abandon_fetch(*batch.part, *attempt.target);
  }
  batch.retry.cause = cause;
  batch.phase = ReadBatch::Phase::kDelayed;
}

void GroupReader::repeat_plan(ReadBatch& batch, RetryCause cause, Duration min_delay) {
  withdraw_plan(batch, cause);
  ++batch.retry.retry_count;
  delay_batch(batch, min_delay);
}

// The leader spaces the retries of lookups itself, so backoff or jitter would only reorder them.
void GroupReader::repeat_refused_plan(ReadBatch& batch, Duration delay) {
  if (batch.part->call->get_repaired_position()) return repeat_plan(batch, RetryCause::kBusy, delay);
  context_.lookup_queue.record_refusal(*batch.part);
  withdraw_plan(batch, RetryCause::kBusy);
  ++batch.retry.refusal_count;
  set_batch_timer(batch, context_.runtime.get_time() + delay);
}

// Moves the target to a delayed batch, which it shares with the attempts that failed in the same way.
void GroupReader::retry_attempt(ReadBatch& batch, ReadAttempt& attempt, RetryState retry) {
  close_attempt(batch, attempt);
  if (attempt.target->is_done || attempt.target->attempt_count > 0) return;
  abandon_fetch(*batch.part, *attempt.target);
  ++retry.retry_count;
  for (const uint64_t id : batch.successors) {
    ReadBatch* const successor = find_batch(id);
    if (successor != nullptr && successor->phase <= ReadBatch::Phase::kQueued && successor->retry == retry) {
      return add_attempt(*successor, *attempt.target);
    }
  }
  ReadBatch& successor = create_batch(*batch.part);
  batch.successors.push_back(successor.id);
  successor.retry = retry;
  add_attempt(successor, *attempt.target);
  delay_batch(successor, retry.cause == RetryCause::kBusy ? kRetryBackoff.first_delay : Duration{});
}

// Drops the exclusions in two steps: first the suspects, then the positions that failed for this target.
void GroupReader::handle_undecodable_attempt(ReadBatch& batch, ReadAttempt& attempt) {
  RetryState retry = batch.retry;
  retry.cause = RetryCause::kUndecodable;
  if (batch.excluded_suspects) {
    BATCHSTORE_PROBE("client.dropped_suspects");
    retry.ignores_suspects = true;
  } else {
    retry.excluded = {};
  }
  retry_attempt(batch, attempt, retry);
}

// One failure is normally a server that has folded a later version. After two, a server is likelier wrong.
void GroupReader::handle_verification_failure(ReadBatch& batch, ReadAttempt& attempt) {
  BATCHSTORE_PROBE("client.verification_failed");
  ++context_.statistics.decode_failures;
  RetryState retry = batch.retry;
  retry.cause = RetryCause::kVerification;
  if (retry.verification_failure_count == 0) {
    ++retry.verification_failure_count;
  } else {
    const size_t suspect = attempt.first_read + context_.runtime.generate_random() % attempt.set_size;
    retry.excluded.insert(batch.reads[suspect].grant.position);
  }
  retry_attempt(batch, attempt, retry);
}

void GroupReader::handle_read_error(ReadBatch& batch, const SymbolRead& read, ReplyCode code) {
  RetryState retry = batch.retry;
  if (code == ReplyCode::kBusy) {
    ++context_.statistics.busy_replies;
    retry.cause = RetryCause::kBusy;
  } else if (code == ReplyCode::kRetry) {
    retry.cause = RetryCause::kTransient;
    if (retry.retry_count > 0) retry.excluded.insert(read.grant.position);
  } else {  // If the table was dropped, the next plan request reports it.
    retry.cause = RetryCause::kServerFailure;
    retry.excluded.insert(read.grant.position);
  }
  retry_attempt(batch, batch.attempts[read.attempt], retry);
}

void GroupReader::handle_server_failure(ReadBatch& batch, const SymbolRead& read) {
  RetryState retry = batch.retry;
  retry.cause = RetryCause::kServerFailure;
  if (retry.retry_count > 0) retry.excluded.insert(read.grant.position);  // Suspicion did not suffice.
  retry_attempt(batch, batch.attempts[read.attempt], retry);
}

void GroupReader::on_server_failure(const PeerLink& server) {
  const std::vector<Member>& members = leader_.get_view().members;
  const auto member = std::ranges::find(members, server.get_index(), &Member::server);
  if (member != members.end()) {
    hedging_.add_suspect(
        static_cast<Position>(member - members.begin()),
        std::max(server.get_reconnect_time(), context_.runtime.get_time() + kSuspicionDuration));
  }
  std::vector<ReadBatch*> batches;
  for (const auto& [id, batch] : batches_) {
    if (batch->phase == ReadBatch::Phase::kReading) batches.push_back(batch.get());
  }
  for (ReadBatch* batch : batches) {
    for (const SymbolRead& read : batch->reads) {
      if (read.server != server.get_index() || read.is_answered) continue;
      if (batch->attempts[read.attempt].is_open) handle_server_failure(*batch, read);
    }
    release_batch_if_complete(*batch);
  }
}

void GroupReader::on_batch_timer(ReadBatch& batch) {
  if (batch.phase == ReadBatch::Phase::kDelayed) {
    queue_batch(batch);
    return schedule_admission();
  }
  for (ReadAttempt& attempt : batch.attempts) {
    if (attempt.is_open && attempt.target->is_done) close_attempt(batch, attempt);
  }
  if (batch.open_count == 0) return release_batch(batch);
  const Duration now = context_.runtime.get_time();
  const Duration delay = hedging_.get_hedge_delay(batch.reads.size());
  // A timer that is itself late means that this process was paused, and perhaps the servers with it.
  if (now - batch.timer_deadline < delay) {
    retry_lost_reads(batch, now);
    if (batch.open_count == 0) return release_batch(batch);
    hedge_late_reads(batch, find_late_positions(batch, now), now);
  }
  const Duration overdue = std::min(now - batch.last_round_time, kMaxLateCheckDelay);
  set_batch_timer(batch, now + std::max(delay, overdue) / 2);
}

// A hedge normally covers a lost datagram sooner, but hedges have a budget and need another recovery set.
void GroupReader::retry_lost_reads(ReadBatch& batch, Duration now) {
  const Duration timeout =
      hedging_.get_hedge_delay(batch.reads.size()) + context_.config.timing.eviction_timeout;
  for (const SymbolRead& read : batch.reads) {
    ReadAttempt& attempt = batch.attempts[read.attempt];
    if (read.is_answered || !attempt.is_open || !batch.datagram_positions.contains(read.grant.position) ||
        now < batch.plan_time + read.grant.round_offset * round_duration_ + timeout) {
      continue;
    }
    BATCHSTORE_PROBE("client.retried_lost_datagram");
    servers_.get_server_link(read.server).report_datagram_loss();
    RetryState retry = batch.retry;
    retry.cause = RetryCause::kTransient;
    retry_attempt(batch, attempt, retry);
  }
}

PositionSet GroupReader::find_late_positions(const ReadBatch& batch, Duration now) const {
  const Duration elapsed = now - batch.plan_time - hedging_.get_hedge_delay(batch.reads.size());
  PositionSet due_positions;
  PositionSet late_positions;
  for (const SymbolRead& read : batch.reads) {
    if (read.grant.round_offset * round_duration_ > elapsed) continue;
    due_positions.insert(read.grant.position);
    if (read.is_answered || !batch.attempts[read.attempt].is_open) continue;
    late_positions.insert(read.grant.position);
    servers_.get_server_link(read.server).report_silence();
  }
  if (elapsed < context_.config.timing.eviction_timeout &&
      hedging_.is_general_delay(late_positions.size(), due_positions.size())) {
    BATCHSTORE_PROBE("client.withheld_hedges");
    return {};
  }
  return late_positions;
}

// The late attempts continue, and the first attempt to finish delivers the target. At the limit of
// attempts, a hedge that has outlasted the eviction timeout gives way to a new one: otherwise a target whose
// attempts all have a stalled server would wait until a connection is closed.
void GroupReader::hedge_late_reads(ReadBatch& batch, const PositionSet& late_positions, Duration now) {
  if (late_positions.empty()) return;
  const uint8_t max_attempt_count = batch.is_hedge ? kMaxConcurrentAttempts - 1 : 1;
  const bool is_replaceable =
      batch.is_hedge && now - batch.last_round_time > context_.config.timing.eviction_timeout;
  std::vector<ReadAttempt*> replaced_attempts;
  ReadBatch* hedge = nullptr;
  const ReadAttempt* last_attempt = nullptr;
  for (const SymbolRead& read : batch.reads) {
    ReadAttempt& attempt = batch.attempts[read.attempt];
    if (read.is_answered || !attempt.is_open || !late_positions.contains(read.grant.position)) continue;
    if (&attempt != last_attempt) {
      const bool is_at_limit = attempt.target->attempt_count > max_attempt_count;
      if ((is_at_limit && !is_replaceable) || !hedging_.spend_hedge(now)) continue;
      if (is_at_limit) replaced_attempts.push_back(&attempt);
      if (hedge == nullptr) {
        hedge = &create_batch(*batch.part);
        hedge->is_hedge = true;
        hedge->retry = batch.retry;
      }
      add_attempt(*hedge, *attempt.target);
      last_attempt = &attempt;
    }
    hedge->retry.excluded.insert(read.grant.position);
    if (batch.datagram_positions.contains(read.grant.position)) {
      servers_.get_server_link(read.server).report_datagram_loss();
    }
    hedging_.add_suspect(read.grant.position, now + kSuspicionDuration);
  }
  for (ReadAttempt* attempt : replaced_attempts) {
    BATCHSTORE_PROBE("client.replaced_stalled_hedge");
    close_attempt(batch, *attempt);
  }
  if (hedge == nullptr) return;
  BATCHSTORE_PROBE("client.hedged_read");
  context_.statistics.hedged_reads += hedge->attempts.size();
  set_batch_timer(*hedge, now);
}

}  // namespace batchstore::client
