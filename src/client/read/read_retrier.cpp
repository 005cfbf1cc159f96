#include "client/read/read_retrier.h"

#include <absl/container/btree_set.h>

#include "client/backoff.h"
#include "common/check.h"

namespace batchstore::client {
namespace {

constexpr Backoff kReadBackoff{std::chrono::milliseconds(2), std::chrono::milliseconds(200)};
constexpr Duration kMaxLateCheckDelay = std::chrono::milliseconds(100);
// A read that is this late is taken to be lost, not queued.
constexpr Duration kReadLossTimeout = std::chrono::milliseconds(250);
constexpr uint8_t kMaxConcurrentAttempts = 3;

}  // namespace

// The first retry is immediate, unless `min_delay` is set.
Duration ReadRetrier::draw_retry_time(const RetryState& retry, Duration min_delay) const {
  Runtime& runtime = context_.runtime;
  Duration delay = add_jitter(runtime, 2 * min_delay);
  if (retry.retry_count > 1) delay += kReadBackoff.draw_delay(runtime, retry.retry_count - 2);
  return runtime.get_time() + delay;
}

void ReadRetrier::delay_plan(ReadBatch& batch, const RetryState& retry, Duration deadline) {
  for (const ReadAttempt& attempt : batch.get_attempts()) {
    if (attempt.target->attempt_count == 1) cache_.release_claim(*attempt.target);
  }
  batch.delay_until(deadline, retry);
}

void ReadRetrier::repeat_lost_plan(ReadBatch& batch) {
  const RetryState retry = compute_retry_state(batch.get_retry_state(), ReadFailure::kLost);
  delay_plan(batch, retry, draw_retry_time(retry, Duration{}));
}

void ReadRetrier::repeat_refused_plan(ReadBatch& batch, Duration delay) {
  RetryState retry = batch.get_retry_state();
  if (batch.get_options().is_background) {
    retry = compute_retry_state(retry, ReadFailure::kBusy);
    return delay_plan(batch, retry, draw_retry_time(retry, delay));
  }
  // The leader spaces the retries of lookups itself, so backoff or jitter would only reorder them.
  retry.cause = RetryCause::kBusy;
  ++retry.refusal_count;
  delay_plan(batch, retry, context_.runtime.get_time() + delay);
}

// Attempts that fail in the same way share a batch.
void ReadRetrier::retry_attempt(ReadBatch& batch, ReadAttempt& attempt, ReadFailure failure,
                                ReadSource source) {
  ReadPart& part = batch.get_part();
  ReadTarget& target = *attempt.target;
  batch.close_attempt(attempt);
  if (target.is_done || target.attempt_count > 0) return;
  cache_.release_claim(target);
  const RetryState retry = compute_retry_state(batch.get_retry_state(), failure, source);
  for (const BatchId id : batch.successors) {
    ReadBatch* const successor = batches_.find_batch(id);
    if (successor != nullptr && successor->get_phase() < ReadBatch::Phase::kPlanning &&
        successor->get_retry_state() == retry) {
      return successor->add_attempt(target);
    }
  }
  ReadBatch& successor = batches_.create_batch(part, retry);
  batch.successors.push_back(successor.get_id());
  successor.add_attempt(target);
  successor.set_timer(
      draw_retry_time(retry, failure == ReadFailure::kBusy ? kReadBackoff.first_delay : Duration{}));
}

// A hedge joins the end of the backlog, so it cannot make up for a delay that is much shorter.
Duration ReadRetrier::get_hedge_delay(ReadBatch& batch) const {
  return std::max(hedging_.get_hedge_delay(batch.get_reads().size()), batch.get_backlog() / 4);
}

void ReadRetrier::watch_reads(ReadBatch& batch, Duration now) {
  const size_t read_count = batch.get_reads().size();
  if (batch.is_hedge())
    hedging_.charge_tokens(read_count - std::min(read_count, batch.get_attempts().size()));
  batch.set_timer(now + get_hedge_delay(batch));
}

void ReadRetrier::record_latency(ReadBatch& batch, const ReadAttempt& finished_attempt) {
  const Duration now = context_.runtime.get_time();
  const std::span<const SymbolRead> reads = batch.get_reads();
  const auto last_read = std::ranges::max_element(
      reads.subspan(finished_attempt.first_read, finished_attempt.set_size), {}, &SymbolRead::round_offset);
  hedging_.earn_tokens(finished_attempt.set_size);
  hedging_.record_attempt(reads.size(), now - batch.get_round_time(*last_read));
  if (!batch.has_open_attempts()) hedging_.record_batch(reads.size(), now - batch.get_last_round_time());
}

void ReadRetrier::check_late_reads(ReadBatch& batch) {
  batch.close_obsolete_attempts();
  const Duration now = context_.runtime.get_time();
  const Duration delay = get_hedge_delay(batch);
  Duration first_round_time = Duration::max();
  for (const SymbolRead& read : batch.get_reads()) {
    if (batch.is_outstanding(read)) first_round_time = std::min(first_round_time, batch.get_round_time(read));
  }
  if (first_round_time == Duration::max()) return;
  if (now < first_round_time + delay) return batch.set_timer(first_round_time + delay);
  // A timer that is itself late means that this process was paused, and perhaps the servers with it.
  if (now - batch.get_timer_deadline() < std::max(delay, (now - first_round_time) / 4)) {
    retry_lost_datagrams(batch, now);
    hedge_late_reads(batch, now);
  }
  const Duration overdue = std::min(now - batch.get_last_round_time(), kMaxLateCheckDelay);
  batch.set_timer(now + std::max(delay, overdue) / 2);
}

// A hedge normally covers a lost datagram sooner, but hedges have a budget and need another recovery set.
void ReadRetrier::retry_lost_datagrams(ReadBatch& batch, Duration now) {
  const Duration timeout = get_hedge_delay(batch) + kReadLossTimeout;
  for (const SymbolRead& read : batch.get_reads()) {
    if (!read.is_datagram || !batch.is_outstanding(read) || now < batch.get_round_time(read) + timeout)
      continue;
    BATCHSTORE_PROBE("client.retried_lost_datagram");
    servers_.get_server_link(read.source.server).report_datagram_loss();
    // The read may be queued, not lost. Without this sample the timeout would never outgrow the queue.
    hedging_.record_attempt(batch.get_reads().size(), now - batch.get_round_time(read));
    retry_attempt(batch, batch.get_attempt(read), ReadFailure::kLost);
  }
}

std::vector<ServerId> ReadRetrier::find_late_servers(ReadBatch& batch, Duration now) const {
  const Duration due_time = now - get_hedge_delay(batch);
  absl::btree_set<ServerId> due_servers;
  absl::btree_set<ServerId> late_servers;
  Duration first_round_time = due_time;
  for (const SymbolRead& read : batch.get_reads()) {
    if (batch.get_round_time(read) > due_time) continue;
    due_servers.insert(read.source.server);
    if (!batch.is_outstanding(read)) continue;
    late_servers.insert(read.source.server);
    first_round_time = std::min(first_round_time, batch.get_round_time(read));
    servers_.get_server_link(read.source.server).report_silence();
  }
  if (due_time - first_round_time < kReadLossTimeout &&
      hedging_.is_general_delay(late_servers.size(), due_servers.size())) {
    BATCHSTORE_PROBE("client.withheld_hedges");
    return {};
  }
  return {late_servers.begin(), late_servers.end()};
}

// The late attempts continue, and the first attempt to finish delivers the target. At the limit of attempts,
// a hedge that has outlasted kReadLossTimeout gives way to a new one: otherwise a target whose attempts all
// have a stalled server would wait until a connection is closed.
void ReadRetrier::hedge_late_reads(ReadBatch& batch, Duration now) {
  const std::vector<ServerId> late_servers = find_late_servers(batch, now);
  if (late_servers.empty()) return;
  const uint8_t max_attempt_count = batch.is_hedge() ? kMaxConcurrentAttempts - 1 : 1;
  const bool is_replaceable = batch.is_hedge() && now - batch.get_last_round_time() > kReadLossTimeout;
  RetryState retry = batch.get_retry_state();
  std::vector<ReadAttempt*> late_attempts;
  for (const SymbolRead& read : batch.get_reads()) {
    if (!batch.is_outstanding(read) || !std::ranges::binary_search(late_servers, read.source.server))
      continue;
    ReadAttempt& attempt = batch.get_attempt(read);
    if (late_attempts.empty() || late_attempts.back() != &attempt) {
      const bool is_at_limit = attempt.target->attempt_count > max_attempt_count;
      if ((is_at_limit && !is_replaceable) || !hedging_.try_start_hedge(now)) continue;
      late_attempts.push_back(&attempt);
    }
    exclude_source(retry, read.source);
    if (read.is_datagram) servers_.get_server_link(read.source.server).report_late_datagram();
    suspects_.add_suspect(read.source.server, view_, now + SuspectList::kSuspicionDuration);
  }
  if (late_attempts.empty()) return;
  BATCHSTORE_PROBE("client.hedged_read");
  context_.statistics.hedged_reads += late_attempts.size();
  ReadBatch& hedge = batches_.create_batch(batch.get_part(), retry, /*is_hedge=*/true);
  for (ReadAttempt* const attempt : late_attempts) {
    if (attempt->target->attempt_count > max_attempt_count) {
      BATCHSTORE_PROBE("client.replaced_stalled_hedge");
      batch.close_attempt(*attempt);
    }
    hedge.add_attempt(*attempt->target);
  }
  hedge.set_timer(now);
}

}  // namespace batchstore::client
