#include "client/read/group_reader.h"

#include <fmt/core.h>

#include "client/row_ids.h"
#include "common/check.h"

namespace batchstore::client {
namespace {

// A server answers mostly in order, and consecutive answers belong to scattered attempts. Each reply costs
// three dependent cache misses (read, attempt, target) unless each is requested one reply earlier.
void prefetch_next_reads(ReadBatch& batch, const SymbolRead& read) {
  const std::span<const SymbolRead> reads = batch.get_reads();
  const SymbolRead& first = reads[read.next_read];
  const SymbolRead& second = reads[first.next_read];
  const ReadAttempt& attempt = batch.get_attempt(first);
  __builtin_prefetch(&reads[second.next_read]);
  __builtin_prefetch(&batch.get_attempt(second));
  __builtin_prefetch(attempt.target);
  batch.get_part().sink->prefetch_output(attempt);
}

uint32_t count_rounds(Duration duration, Duration round_duration) {
  if (round_duration == Duration{}) return UINT32_MAX;
  return static_cast<uint32_t>(std::clamp<int64_t>(duration / round_duration, 0, UINT32_MAX));
}

ReadFailure get_read_failure(ReplyCode code) {
  if (code == ReplyCode::kBusy) return ReadFailure::kBusy;
  return code == ReplyCode::kRetry ? ReadFailure::kGrantRefused : ReadFailure::kSymbolMissing;
}

}  // namespace

GroupReader::GroupReader(ClientContext& context, GroupId group, LeaderLink& leader, ServerPool& servers)
    : context_(context),
      group_(group),
      leader_(leader),
      servers_(servers),
      round_duration_(context.config.get_round_duration()),
      window_(context.config, context.layout->get_parameters()),
      hedging_(context.config, context.layout->get_parameters()),
      suspects_(context.layout->get_parameters()),
      cache_(context, group, hedging_,
             [this](ReadPart& part, std::span<ReadTarget* const> targets) {
               queue_targets(part, targets);
               schedule_admission();  // Delivered rows no longer count against the part's window.
             }),
      batches_(window_, context.runtime, group, [this](ReadBatch& batch) { on_batch_timer(batch); }),
      retrier_(context, leader.get_view(), servers, batches_, cache_, hedging_, suspects_),
      admission_timer_(context.runtime.create_timer([this] { run_admission(); })) {}

void GroupReader::on_topology_change() {
  const ClusterConfig& config = context_.config;
  if (std::exchange(round_duration_, config.get_round_duration()) == config.get_round_duration()) return;
  const size_t open_cost = window_.get_open_cost();
  window_ = ReadWindow(config, context_.layout->get_parameters());
  window_.add_open_cost(open_cost);
  hedging_ = HedgePolicy(config, context_.layout->get_parameters());
}

void GroupReader::add_part(ReadPart& part) {
  admission_.add_part(part);
  schedule_admission();
}

void GroupReader::remove_part(ReadPart& part) {
  admission_.remove_part(part);
  cache_.remove_part(part);
  while (!part.batches.empty()) {
    ReadBatch& batch = *batches_.find_batch(part.batches.back());
    for (const ReadAttempt& attempt : batch.get_attempts()) cache_.release_claim(*attempt.target);
    batches_.release_batch(batch);
  }
  schedule_admission();
}

Status GroupReader::describe_delay(const ReadPart& part, RetryCause cause) const {
  if (Status status = leader_.check_leader(); !status.ok()) return status;
  for (const BatchId id : part.batches)
    cause = std::max(cause, batches_.find_batch(id)->get_retry_state().cause);
  return describe_retry_cause(cause, group_);
}

// A backoff that a failing leader caused must not delay the requests to its successor.
void GroupReader::on_view_change() {
  for (ReadBatch* const batch : batches_.list_batches(ReadBatch::Phase::kDelayed)) {
    if (batch->get_retry_state().cause == RetryCause::kTransient) batch->set_timer(Duration{});
  }
  schedule_admission();
}

void GroupReader::schedule_admission() {
  if (queued_batches_.empty() && !admission_.has_waiting_parts()) return;
  if (!admission_timer_->is_set()) admission_timer_->set_deadline(Duration{});
}

bool GroupReader::is_plan_late() const {
  constexpr Duration kPromptPlanTime = std::chrono::milliseconds(2);
  return !pending_plans_.empty() &&
         std::max(context_.runtime.get_time() - pending_plans_.front().send_time, last_plan_latency_) >
             round_duration_ + kPromptPlanTime + 2 * base_plan_latency_.value_or(Duration{});
}

void GroupReader::run_admission() {
  if (!channel_.require_route() || is_plan_late()) return;
  for (; !queued_batches_.empty(); queued_batches_.pop_front()) {
    if (ReadBatch* const batch = batches_.find_batch(queued_batches_.front())) request_plan(*batch);
  }
  admission_.admit_targets([&](ReadPart& part, std::span<ReadTarget> targets) {
    ReadBatch& batch = batches_.create_batch(part);
    batch.new_target_count = targets.size();
    for (ReadTarget& target : targets) batch.add_attempt(target);
    request_plan(batch);
  });
}

void GroupReader::queue_batch(ReadBatch& batch) {
  batch.mark_queued();
  queued_batches_.push_back(batch.get_id());
  schedule_admission();
}

void GroupReader::release_if_complete(ReadBatch& batch) {
  if (!batch.is_complete()) return;
  batches_.release_batch(batch);
  schedule_admission();
}

void GroupReader::queue_targets(ReadPart& part, std::span<ReadTarget* const> targets) {
  const size_t plan_rows = window_.get_plan_rows(part.options->reply_bytes);
  for (size_t first = 0; first < targets.size(); first += plan_rows) {
    ReadBatch& batch = batches_.create_batch(part);
    for (ReadTarget* const target : targets.subspan(first, std::min(plan_rows, targets.size() - first))) {
      batch.add_attempt(*target);
    }
    queue_batch(batch);
  }
}

void GroupReader::on_batch_timer(ReadBatch& batch) {
  if (batch.get_phase() == ReadBatch::Phase::kDelayed) return queue_batch(batch);
  retrier_.check_late_reads(batch);
  release_if_complete(batch);
}

bool GroupReader::fill_exclusions(const ReadBatch& batch, Duration now, PlanRequest& request) {
  const RetryState& retry = batch.get_retry_state();
  request.allows_copies = batch.get_options().allows_copies && retry.allows_copies;
  request.excluded_servers.clear();
  if (retry.excluded_copy_server) request.excluded_servers.push_back(*retry.excluded_copy_server);
  const PositionSet suspects =
      retry.ignores_suspects ? PositionSet{} : suspects_.list_suspects(now, request.excluded_servers);
  PositionSet excluded = suspects | retry.excluded;
  if (const std::optional<Position> position = batch.get_options().excluded_position)
    excluded.insert(*position);
  request.excluded.clear();
  for (const Position position : excluded) request.excluded.push_back(position);
  return !suspects.empty();
}

void GroupReader::request_plan(ReadBatch& batch) {
  batch.close_obsolete_attempts();
  // A batch from before the cluster had a read budget can be too large for one plan.
  for (size_t index = kMaxBudgetedPlanItems;
       round_duration_ != Duration{} && index < batch.get_attempts().size(); ++index) {
    if (ReadAttempt& attempt = batch.get_attempts()[index]; attempt.is_open)
      retrier_.retry_attempt(batch, attempt, ReadFailure::kLost);
  }
  if (batch.is_complete()) return batches_.release_batch(batch);
  const ReadOptions& options = batch.get_options();
  const Duration now = context_.runtime.get_time();
  PlanRequest& request = plan_request_;
  pending_plans_.push_back({batch.get_id(), now, cache_.prepare_request(batch, request)});
  batch.begin_planning(fill_exclusions(batch, now, request));
  request.table = options.table->spec.id;
  request.creation_id = options.table->spec.creation_id;
  request.is_background = options.is_background;
  request.refusal_count = batch.get_retry_state().refusal_count;
  request.remaining_rounds = count_rounds(options.deadline - now, round_duration_);
  request.items.clear();
  for (const ReadAttempt& attempt : batch.get_attempts()) {
    const Position position = request.items.emplace_back(attempt.target->item).position;
    // Most reads are direct, so a new connection's handshake can overlap the plan's round trip.
    const Member& member = leader_.get_view().members[position];
    if (member.is_active() && !std::ranges::binary_search(request.excluded, position)) {
      servers_.get_server_link(member.server).open();
    }
  }
  channel_.send_request(request, batch.get_id());
}

bool GroupReader::handle_plan(BatchId batch_id, const PlanReply& plan) {
  cache::ChangeView cache_view;
  // A malformed reply gets a second call.
  if (const auto pending = std::ranges::find(pending_plans_, batch_id, &PendingPlan::batch);
      pending != pending_plans_.end()) {
    cache_view = pending->cache_view;
    const Duration latency = context_.runtime.get_time() - pending->send_time;
    if (plan.code != ReplyCode::kRetry) base_plan_latency_ = std::min(base_plan_latency_.value_or(latency), latency);
    last_plan_latency_ = latency;
    pending_plans_.erase(pending);
  }
  schedule_admission();
  // Also if the call has finished, because later replies do not repeat these changes.
  const bool has_changes = plan.code == ReplyCode::kOk || plan.code == ReplyCode::kBusy;
  const cache::Stamp stamp = has_changes ? cache_.apply_reply(cache_view, plan) : 0;
  ReadBatch* const batch = batches_.find_batch(batch_id);
  if (batch == nullptr) return true;
  batch->plan_stamp = stamp;
  if (!apply_plan(*batch, plan)) return false;
  release_if_complete(*batch);
  return true;
}

bool GroupReader::apply_plan(ReadBatch& batch, const PlanReply& plan) {
  ReadPart& part = batch.get_part();
  const TableContext& table = *part.options->table;
  const size_t row_count = batch.get_attempts().size() + batch.get_cached_targets().size();
  switch (plan.code) {
    case ReplyCode::kOk:
      if (!cache_.apply_changed_items(batch, plan)) return false;
      if (!batch.is_plan_valid(plan, leader_.get_view().members.size())) return false;
      window_.record_plan(plan, row_count);
      context_.lookup_queue.record_admission(part, std::exchange(batch.new_target_count, 0));
      start_reads(batch, plan);
      if (!plan.is_unconfirmed) cache_.deliver_cached_targets(batch);
      break;
    case ReplyCode::kBusy:
      if (!cache_.apply_changed_items(batch, plan)) return false;
      if (!plan.is_unconfirmed) cache_.deliver_cached_targets(batch);
      ++context_.statistics.busy_replies;
      window_.record_busy();
      if (!part.options->is_background) context_.lookup_queue.record_refusal(part);
      retrier_.repeat_refused_plan(batch, plan.retry_after_rounds * round_duration_);
      break;
    case ReplyCode::kUnknownTable:
      part.sink->complete_part(make_table_dropped_status(table));
      break;
    case ReplyCode::kInvalidArgument:
      part.sink->complete_part(
          {ErrorCode::kInvalidArgument,
           fmt::format("the leader of group {} rejected a plan request for table '{}'; check that the "
                       "cluster file matches the cluster",
                       group_, table.spec.name)});
      break;
    default:
      retrier_.repeat_lost_plan(batch);
  }
  return true;
}

void GroupReader::handle_confirmation(BatchId batch_id, bool is_confirmed) {
  ReadBatch* const batch = batches_.find_batch(batch_id);
  if (batch == nullptr || batch->get_phase() != ReadBatch::Phase::kReading) return;
  if (!is_confirmed) {
    revoke_plan(*batch);
  } else {
    batch->confirm_plan();
    cache_.deliver_cached_targets(*batch);
  }
  release_if_complete(*batch);
}

void GroupReader::revoke_plan(ReadBatch& batch) {
  BATCHSTORE_PROBE("client.plan_revoked");
  ReadPart& part = batch.get_part();
  // An attempt that lost against an unconfirmed row must not decode in the caller's buffer beside a new one.
  for (const BatchId id : part.batches) batches_.find_batch(id)->close_obsolete_attempts();
  const std::vector<ReadTarget*> targets = batch.revoke_plan();
  for (ReadTarget* const target : targets) cache_.release_claim(*target);
  queue_targets(part, targets);
}

void GroupReader::start_reads(ReadBatch& batch, const PlanReply& plan) {
  if (plan.roster_epoch > leader_.get_view().roster_epoch) {
    BATCHSTORE_PROBE("client.plan_has_newer_roster");
    leader_.refresh_view();
    return retrier_.repeat_lost_plan(batch);
  }
  const Duration now = context_.runtime.get_time();
  batch.begin_reading(plan, leader_.get_view(), now, round_duration_);
  cache_.renew_claims(batch);
  batch.close_obsolete_attempts();
  for (ReadAttempt& attempt : batch.get_attempts()) {
    if (!attempt.is_open || attempt.set_size != 0) continue;
    retrier_.retry_attempt(
        batch, attempt,
        batch.excludes_suspects() ? ReadFailure::kUndecodableWithSuspects : ReadFailure::kUndecodable);
  }
  retrier_.watch_reads(batch, now);

  // With a read budget, a plan has about one row per server. A stream merges the requests of a large lookup's
  // plans into one packet, however many replies they ask for.
  const ReadPart& part = batch.get_part();
  const bool has_parallel_plans =
      part.batches.size() > 1 && part.targets.size() > window_.get_plan_rows(part.options->reply_bytes);
  const ReadSender::Options options{
      // A second attempt must not be lost like the first: restarted servers ignore datagrams, but reset a
      // stream.
      .allows_datagrams =
          !has_parallel_plans && !batch.is_hedge() && batch.get_retry_state().retry_count == 0,
      .urgency = hedging_.get_urgency(batch.get_reads().size()),
      // The next plan may be in the same packet as this one, and name the same servers.
      .should_hold = !pending_plans_.empty()};
  sender_.send_reads(batch, plan, options, [&](const SymbolRead& read) {
    retrier_.retry_attempt(batch, batch.get_attempt(read), ReadFailure::kDisconnected, read.source);
  });
}

bool GroupReader::handle_symbol(ServerId server, const SymbolReply& reply) {
  if (reply.code == ReplyCode::kOk) {
    ++context_.statistics.symbols_read;
    suspects_.remove_suspect(server);
  }
  ReadBatch* const batch = batches_.find_batch(get_tag_batch(reply.tag));
  if (batch == nullptr) return true;
  const size_t read_index = get_tag_read_index(reply.tag);
  if (read_index >= batch->get_reads().size()) return false;
  SymbolRead& read = batch->get_reads()[read_index];
  if (read.source.server != server) return false;
  ReadAttempt& attempt = batch->get_attempt(read);
  prefetch_next_reads(*batch, read);
  if (reply.code == ReplyCode::kOk && reply.symbol.size() != batch->get_options().reply_bytes) return false;
  if (std::exchange(read.is_answered, true) || !attempt.is_open) return true;

  if (attempt.target->is_done) {
    batch->close_attempt(attempt);
  } else if (reply.code != ReplyCode::kOk) {
    if (reply.code == ReplyCode::kBusy) ++context_.statistics.busy_replies;
    retrier_.retry_attempt(*batch, attempt, get_read_failure(reply.code), read.source);
  } else {
    const Bytes content = batch->get_part().sink->add_symbol(attempt, read.source.position, reply.symbol);
    if (++attempt.received_count == attempt.set_size) finish_attempt(*batch, attempt, content);
  }
  release_if_complete(*batch);
  return true;
}

void GroupReader::finish_attempt(ReadBatch& batch, ReadAttempt& attempt, Bytes content) {
  ReadPart& part = batch.get_part();
  if (attempt.trailer.version < attempt.min_version || !part.sink->verify_attempt(attempt, content)) {
    BATCHSTORE_PROBE("client.verification_failed");
    ++context_.statistics.decode_failures;
    const size_t read_index = attempt.first_read + context_.runtime.generate_random() % attempt.set_size;
    return retrier_.retry_attempt(batch, attempt, ReadFailure::kVerification,
                                  batch.get_reads()[read_index].source);
  }
  batch.close_attempt(attempt);
  if (!batch.is_hedge()) retrier_.record_latency(batch, attempt);
  cache_.store_row(batch, attempt, content);
  batch.complete_target(attempt, content);
}

void GroupReader::on_server_failure(const PeerLink& server) {
  suspects_.add_suspect(
      server.get_index(), leader_.get_view(),
      std::max(server.get_reconnect_time(), context_.runtime.get_time() + SuspectList::kSuspicionDuration));
  for (ReadBatch* const batch : batches_.list_batches(ReadBatch::Phase::kReading)) {
    for (const SymbolRead& read : batch->get_reads()) {
      if (read.source.server != server.get_index() || !batch->is_outstanding(read)) continue;
      retrier_.retry_attempt(*batch, batch->get_attempt(read), ReadFailure::kDisconnected, read.source);
    }
    release_if_complete(*batch);
  }
}

}  // namespace batchstore::client
