#include "client/read/read_retrier.h"

#include <absl/container/btree_set.h>

#include "common/check.h"
#include "io/backoff.h"

namespace batchstore::client {
namespace {

// A server's first reply needs the handshake and a round trip that is as slow. The rest is a margin.
constexpr int kStartupFactor = 4;

// Returns how long a read may await a server's first reply. Lost hellos also make a handshake slow, so the
// wait after it leaves the call time for a retry.
Duration get_startup_timeout(const ReadOptions& options, Duration handshake_duration) {
  return std::min(kStartupFactor * handshake_duration,
                  handshake_duration + (options.deadline - options.start_time) / 4);
}

// A call always has time for a hedge and a retry, however slow earlier reads were.
Duration get_hedge_delay(const ReadBatch& batch) {
  const ReadOptions& options = batch.get_options();
  return std::min(batch.get_flow().get_hedge_delay(), (options.deadline - options.start_time) / 4);
}

// A retry waits longer, so that a path that is slower than measured still completes a read. From the third
// unanswered one, which uses a stream, each doubles the wait, up to a quarter of the call's timeout.
Duration apply_backoff(const ReadBatch& batch, Duration timeout) {
  const RetryState& retry = batch.get_retry_state();
  if (retry.retry_count == 0) return timeout;
  const Duration limit = (batch.get_options().deadline - batch.get_options().start_time) / 4;
  for (uint32_t count = 2; count < retry.unanswered_count && timeout <= limit / 4; ++count) timeout *= 2;
  return 2 * timeout;
}

// Under overload the windows keep the queues at the target delay, which must not look like a loss.
Duration compute_loss_timeout(const ReadBatch& batch) {
  return apply_backoff(batch, get_hedge_delay(batch) + batch.plan.timing.loss_margin);
}

// Exceeds the reads' lifetime only while other reads are slow. Their servers have dropped them by then, so
// the peak latency of an overload that has ended must not delay the retry.
Duration get_loss_timeout(const ReadBatch& batch) {
  return std::max(batch.plan.loss_timeout, compute_loss_timeout(batch));
}

// The hedge delay may fall while a batch waits.
Duration limit_check_delay(Duration delay) { return std::min(delay, kRetryBackoff.max_delay); }

// The checks, hedges and retries of a waiting client must become rarer. At any fixed rate, enough clients
// take all the CPU time of the servers that they wait for.
Duration get_min_check_delay(const ReadBatch& batch, Duration now) {
  const bool is_retry = batch.get_retry_state().retry_count != 0;
  return (now - (is_retry ? batch.get_options().start_time : batch.plan.last_round_time)) / 4;
}

}  // namespace

Duration ReadRetrier::draw_retry_time(const ReadBatch& batch, const RetryState& retry,
                                      bool is_immediate) const {
  const Duration now = context_.runtime.get_time();
  if (is_immediate) return now;
  const Backoff backoff{get_hedge_delay(batch), kRetryBackoff.max_delay};
  // As in get_min_check_delay.
  const Duration min_delay =
      retry.unanswered_count != 0 ? (now - batch.get_options().start_time) / 4 : Duration{};
  return now + std::max(min_delay, backoff.draw_delay(context_.runtime, retry.retry_count - 1));
}

void ReadRetrier::delay_plan(ReadBatch& batch, const RetryState& retry, Duration deadline) {
  for (const ReadAttempt& attempt : batch.get_attempts()) cache_.release_claim(*attempt.target);
  batch.delay_until(deadline, retry);
}

void ReadRetrier::repeat_lost_plan(ReadBatch& batch) {
  const RetryState retry = compute_retry_state(batch.get_retry_state(), ReadFailure::kPlanLost);
  delay_plan(batch, retry, draw_retry_time(batch, retry, retry.retry_count == 1));
}

// The leader spaces the retries of lookups itself, so backoff or jitter would only reorder them.
void ReadRetrier::repeat_refused_plan(ReadBatch& batch, Duration delay) {
  // A smaller window would split a bulk lookup into more plans, each of which costs every server a request.
  if (batch.get_part().lane == Lane::kSmall || batch.get_options().is_background)
    batch.get_flow().get_window().record_overload(batch.get_open_count());
  RetryState retry = batch.get_retry_state();
  retry.cause = RetryCause::kBusy;
  if (batch.get_options().is_background) {
    delay = add_jitter(context_.runtime, 2 * delay);
  } else {
    ++retry.refusal_count;
  }
  delay_plan(batch, retry, context_.runtime.get_time() + delay);
}

// Attempts that fail in the same way share a batch.
void ReadRetrier::retry_attempt(ReadBatch& batch, ReadAttempt& attempt, ReadFailure failure,
                                ReadSource source) {
  if (attempt.is_hedge) {
    ReadAttempt& original = batch.get_attempts()[attempt.item];
    original.needs_plan = true;
  } else if (failure == ReadFailure::kBusy) {
    batch.get_flow().get_window().record_overload(1);
  }
  if (!batch.close_attempt(attempt)) return;
  ReadTarget& target = *attempt.target;
  cache_.release_claim(target);
  const RetryState retry = compute_retry_state(batch.get_retry_state(), failure, source);
  const bool is_immediate = retry.retry_count == 1 && failure != ReadFailure::kBusy &&
                            context_.retry_budget.try_spend(context_.runtime.get_time(), 1);
  for (const BatchId id : batch.successors) {
    ReadBatch* const successor = batches_.find_batch(id);
    if (successor != nullptr && successor->get_phase() < ReadBatch::Phase::kPlanning &&
        successor->get_retry_state() == retry) {
      successor->add_attempt(target);
      return successor->update_window();
    }
  }
  ReadBatch& successor = batches_.create_batch(batch.get_part(), retry);
  batch.successors.push_back(successor.get_id());
  successor.add_attempt(target);
  successor.update_window();
  successor.set_timer(draw_retry_time(batch, retry, is_immediate));
}

void ReadRetrier::watch_reads(ReadBatch& batch) {
  batch.plan.loss_timeout = compute_loss_timeout(batch);
  readable_ = batch.plan.readable;
  refresh_time_ = batch.plan.arrival_time;
  // The lookup awaits the last round anyway, so an earlier hedge would gain nothing.
  const Duration now = batch.plan.arrival_time;
  batch.set_timer(
      std::max(now + std::max(limit_check_delay(get_hedge_delay(batch)), get_min_check_delay(batch, now)),
               batch.plan.last_round_time));
}

void ReadRetrier::check_late_reads(ReadBatch& batch) {
  const Duration now = context_.runtime.get_time();
  const Duration delay = get_hedge_delay(batch);
  Duration first_round_time = Duration::max();
  for (const SymbolRead& read : batch.get_reads()) {
    if (batch.is_outstanding(read)) first_round_time = std::min(first_round_time, read.round_time);
  }
  if (first_round_time == Duration::max()) return;
  const Duration latency = now - first_round_time;
  if (latency < delay)
    return batch.set_timer(std::max(now, first_round_time) +
                           limit_check_delay(delay - std::max(latency, Duration{})));
  // A timer that is itself late means that this process was paused, and perhaps the servers with it.
  if (now - batch.get_timer_deadline() < std::max(delay, latency / 4) && !is_starting(batch, latency)) {
    retry_lost_reads(batch, now);
    const bool is_overdue = latency >= get_loss_timeout(batch);
    if (is_overdue || !is_general_delay(batch, now - delay)) hedge_late_reads(batch, now);
    if (is_overdue && context_.retry_budget.is_exhausted()) refresh_readable_positions(batch, now);
  }
  batch.set_timer(now + std::max(limit_check_delay(std::max(delay, std::min(latency, kTargetQueueDelay)) / 2),
                                 get_min_check_delay(batch, now)));
}

bool ReadRetrier::is_source_withdrawn(const ReadBatch& batch, const SymbolRead& read) const {
  const Position position = read.source.position;
  return position != kCopyPosition && batch.plan.readable.contains(position) && !readable_.contains(position);
}

// These retries need no budget. By now a server has dropped a datagram's read if it was only queued, and the
// leader withdraws no server for a delay that load explains.
void ReadRetrier::retry_lost_reads(ReadBatch& batch, Duration now) {
  for (const SymbolRead& read : batch.get_reads()) {
    if (!batch.is_outstanding(read) || !(read.is_datagram || is_source_withdrawn(batch, read)) ||
        now < read.round_time + get_loss_timeout(batch))
      continue;
    if (read.is_datagram) BATCHSTORE_PROBE("client.retried_lost_datagram");
    sender_.report_late_read(batch, read, now);
    retry_attempt(batch, batch.get_attempt(read), ReadFailure::kLost);
  }
}

// A client whose lookups all wait gets no plans otherwise.
void ReadRetrier::refresh_readable_positions(ReadBatch& batch, Duration now) {
  const Duration due_time = now - get_loss_timeout(batch);
  if (refresh_time_ > due_time || is_general_delay(batch, due_time)) return;
  for (const SymbolRead& read : batch.get_reads()) {
    ReadAttempt& attempt = batch.get_attempt(read);
    if (!batch.is_outstanding(read) || read.round_time > due_time || attempt.rival != kNoAttempt) continue;
    refresh_time_ = now;
    return retry_attempt(batch, attempt, ReadFailure::kLate);
  }
}

bool ReadRetrier::is_general_delay(ReadBatch& batch, Duration due_time) const {
  absl::btree_set<ServerId> due_servers;
  absl::btree_set<ServerId> late_servers;
  for (const SymbolRead& read : batch.get_reads()) {
    if (read.round_time > due_time) continue;
    due_servers.insert(read.source.server);
    if (batch.is_outstanding(read)) late_servers.insert(read.source.server);
  }
  const size_t fault_limit = layout_.get_parameters().fault_limit;
  if (late_servers.size() <= std::max({fault_limit, due_servers.size() / 2, size_t{1}})) return false;
  BATCHSTORE_PROBE("client.withheld_hedges");
  return true;
}

// Slow handshakes with most servers are a sign of load, and the reads are not lost while they wait for them.
// A direct read must be among those that wait. The servers of other recovery sets were contacted later, so
// their handshakes may end long after that of the row's own server.
bool ReadRetrier::is_starting(ReadBatch& batch, Duration latency) const {
  absl::btree_set<ServerId> late_servers;
  absl::btree_set<ServerId> direct_servers;
  for (const SymbolRead& read : batch.get_reads()) {
    if (!batch.is_outstanding(read)) continue;
    late_servers.insert(read.source.server);
    if (read.source.position == batch.get_attempt(read).target->item.position)
      direct_servers.insert(read.source.server);
  }
  const auto is_in_handshake = [&](ServerId server) {
    return get_startup_timeout(batch.get_options(), sender_.get_startup_delay(server)) > latency;
  };
  const size_t starting_count = std::ranges::count_if(late_servers, is_in_handshake);
  return std::ranges::any_of(direct_servers, is_in_handshake) &&
         starting_count >
             std::max({size_t{layout_.get_parameters().fault_limit}, late_servers.size() / 2, size_t{1}});
}

void ReadRetrier::hedge_late_reads(ReadBatch& batch, Duration now) {
  const Duration due_time = now - get_hedge_delay(batch);
  PositionSet avoided = batch.get_excluded_positions();
  std::vector<uint32_t> late_attempts;
  for (const SymbolRead& read : batch.get_reads()) {
    if (read.is_answered || read.round_time > due_time) continue;
    if (read.source.position != kCopyPosition) avoided.insert(read.source.position);
    if (!batch.is_outstanding(read)) continue;
    sender_.report_late_read(batch, read, now);
    suspects_.add_suspect(read.source.server, view_, now + get_suspicion_duration(context_.config.timing));
    if (late_attempts.empty() || late_attempts.back() != read.attempt) late_attempts.push_back(read.attempt);
  }
  std::vector<ServerId> other_suspects;
  avoided |= suspects_.list_suspects(now, other_suspects);
  for (Position position = 0; position < view_.members.size(); ++position) {
    if (!batch.plan.readable.contains(position)) avoided.insert(position);
  }

  const auto first_read = static_cast<uint32_t>(batch.get_reads().size());
  for (const uint32_t index : late_attempts) hedge_attempt(batch, index, avoided, now);
  if (first_read == batch.get_reads().size()) return;
  sender_.send_reads(batch, {.first_read = first_read}, [&](const SymbolRead& read) {
    retry_attempt(batch, batch.get_attempt(read), ReadFailure::kDisconnected, read.source);
  });
}

// A hedge races the planned attempt, and replaces a late hedge. Without one, the target gets a new plan once
// waiting has cost as much as that would.
void ReadRetrier::hedge_attempt(ReadBatch& batch, uint32_t attempt_index, const PositionSet& avoided,
                                Duration now) {
  ReadAttempt& late = batch.get_attempts()[attempt_index];
  if (!late.is_open || (!late.is_hedge && late.rival != kNoAttempt)) return;
  const uint32_t item = late.item;
  const ReadAttempt& original = batch.get_attempts()[item];
  const std::optional<PositionSet> set = choose_recovery_set(late.target->item, avoided);
  if (set && original.is_open && !original.needs_plan && !batch.get_options().is_background) {
    if (!context_.retry_budget.try_spend(now, set->size())) return;
    BATCHSTORE_PROBE("client.hedged_read");
    ++context_.statistics.hedged_reads;
    if (late.is_hedge) {
      BATCHSTORE_PROBE("client.replaced_stalled_hedge");
      batch.close_attempt(late);
    }
    return batch.add_hedge(item, *set, view_, now);
  }
  // If the plan offers no other set, the view may have changed since.
  const Duration backlog = batch.plan.last_round_time - batch.plan.arrival_time;
  const Duration timeout =
      set ? apply_backoff(batch, backlog + 2 * get_hedge_delay(batch)) : get_loss_timeout(batch);
  if (now < batch.get_reads(late)[0].round_time + timeout || !context_.retry_budget.try_spend(now, 1)) return;
  BATCHSTORE_PROBE("client.replanned_late_read");
  retry_attempt(batch, late, ReadFailure::kLate);
}

// Random, since all clients hedge the same hot rows.
std::optional<PositionSet> ReadRetrier::choose_recovery_set(const PlanItem& item,
                                                            const PositionSet& avoided) {
  const SymbolRequest request{item.pattern, item.position};
  layout_.list_recovery_sets(request, recovery_sets_);
  std::erase_if(recovery_sets_, [&](std::span<const Position> set) {
    return std::ranges::any_of(set, [&](Position position) { return avoided.contains(position); });
  });
  if (recovery_sets_.empty()) return layout_.find_recovery_set(request, avoided);
  const size_t smallest_count = std::ranges::count(recovery_sets_, recovery_sets_[0].size(),
                                                   [](std::span<const Position> set) { return set.size(); });
  PositionSet set;
  for (const Position position : recovery_sets_[context_.runtime.generate_random() % smallest_count])
    set.insert(position);
  return set;
}

}  // namespace batchstore::client
