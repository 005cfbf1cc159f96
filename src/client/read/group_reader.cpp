#include "client/read/group_reader.h"

#include <fmt/core.h>

#include <ranges>

#include "client/row_ids.h"
#include "common/check.h"
#include "io/blocked_path.h"
#include "protocol/polling_period.h"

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

GroupReader::GroupReader(ClientContext& context, GroupId group, LeaderLink& leader, ServerPool& servers,
                         ReadSender& sender)
    : context_(context),
      group_(group),
      leader_(leader),
      servers_(servers),
      sender_(sender),
      suspects_(context.topology.get_group_layout(group)),
      cache_(context, group,
             [this](ReadPart& part, std::span<ReadTarget* const> targets) {
               queue_targets(part, targets);
               context_.flow_controller.schedule_steps();
             }),
      batches_(context.runtime, group, [this](ReadBatch& batch) { on_batch_timer(batch); }),
      retrier_(context, context.topology.get_group_layout(group), leader.get_view(), sender, batches_, cache_,
               suspects_),
      queue_timer_(context.runtime.create_timer([this] { request_queued_plans(); })) {
  context.flow_controller.add_group(*this);
}

ReadBudget GroupReader::get_budget() const {
  return {context_.config.get_group_round_duration(group_), context_.config.limits};
}

void GroupReader::start_targets(ReadPart& part, std::span<ReadTarget> targets) {
  require_route();  // Resumes its failure detection, which stops while no call is in progress.
  ReadBatch& batch = batches_.create_batch(part);
  for (ReadTarget& target : targets) batch.add_attempt(target);
  request_plan(batch);
}

void GroupReader::remove_part(ReadPart& part) {
  cache_.remove_part(part);
  while (!part.batches.empty()) {
    ReadBatch& batch = *batches_.find_batch(part.batches.back());
    if (batch.get_phase() >= ReadBatch::Phase::kPlanning &&
        context_.runtime.get_time() >= part.options->deadline)
      part.flow->get_window().record_overload(batch.get_open_count());
    for (const ReadAttempt& attempt : batch.get_attempts()) cache_.release_claim(*attempt.target);
    release_batch(batch);
  }
}

void GroupReader::repeat_refused_plans(const ReadPart& part) {
  for (const BatchId id : part.batches) {
    ReadBatch& batch = *batches_.find_batch(id);
    if (batch.get_phase() == ReadBatch::Phase::kDelayed && batch.get_retry_state().cause == RetryCause::kBusy)
      batch.set_timer(Duration{});
  }
}

Status GroupReader::describe_delay(const ReadPart& part, Duration min_leader_silence) const {
  if (Status status = leader_.check_leader(min_leader_silence); !status.ok()) return status;
  RetryCause cause = RetryCause::kNone;
  for (const BatchId id : part.batches)
    cause = std::max(cause, batches_.find_batch(id)->get_retry_state().cause);
  return describe_retry_cause(cause, group_);
}

// A backoff that a failing leader caused must not delay the requests to its successor.
void GroupReader::on_view_change() {
  for (ReadBatch* const batch : batches_.list_batches(ReadBatch::Phase::kDelayed)) {
    if (batch->get_retry_state().cause == RetryCause::kTransient) batch->set_timer(Duration{});
  }
  if (!queued_batches_.empty()) queue_timer_->set_deadline(Duration{});
  context_.flow_controller.schedule_steps();
}

void GroupReader::settle_batch(ReadBatch& batch) {
  if (batch.get_phase() == ReadBatch::Phase::kReading && batch.get_open_count() == 0 &&
      batch.plan.timing.row_count != 0) {
    batch.get_flow().record_batch(std::exchange(batch.plan.timing, {}));
  }
  const CongestionWindow& window = batch.get_flow().get_window();
  batch.is_complete() ? release_batch(batch) : batch.update_window();
  if (window.get_open_cost() < window.get_size()) context_.flow_controller.schedule_steps();
}

void GroupReader::release_batch(ReadBatch& batch) {
  for (SymbolRead& read : batch.get_reads()) sender_.finish_read(read);
  batches_.release_batch(batch);
  cache_.schedule_poll();
}

void GroupReader::queue_batch(ReadBatch& batch) {
  batch.mark_queued();
  batch.update_window();
  queued_batches_.push_back(batch.get_id());
  queue_timer_->set_deadline(Duration{});
}

void GroupReader::queue_targets(ReadPart& part, std::span<ReadTarget* const> targets) {
  if (targets.empty()) return;
  ReadBatch& batch = batches_.create_batch(part);
  for (ReadTarget* const target : targets) batch.add_attempt(*target);
  queue_batch(batch);
}

void GroupReader::request_queued_plans() {
  for (; !queued_batches_.empty() && require_route(); queued_batches_.pop_front()) {
    if (ReadBatch* const batch = batches_.find_batch(queued_batches_.front())) request_plan(*batch);
  }
}

void GroupReader::on_batch_timer(ReadBatch& batch) {
  if (batch.get_phase() == ReadBatch::Phase::kDelayed) return queue_batch(batch);
  retrier_.check_late_reads(batch);
  settle_batch(batch);
}

bool GroupReader::fill_exclusions(const ReadBatch& batch, Duration now, PlanRequest& request) {
  const RetryState& retry = batch.get_retry_state();
  request.allows_copies = batch.get_options().allows_copies && retry.allows_copies;
  request.excluded_servers.clear();
  if (retry.excluded_copy_server) request.excluded_servers.push_back(*retry.excluded_copy_server);
  const PositionSet suspects =
      retry.ignores_suspects ? PositionSet{} : suspects_.list_suspects(now, request.excluded_servers);
  request.excluded.clear();
  for (const Position position : suspects | batch.get_excluded_positions())
    request.excluded.push_back(position);
  return !suspects.empty();
}

void GroupReader::fill_tables(ReadBatch& batch, PlanRequest& request) {
  constexpr uint16_t kUnlisted = UINT16_MAX;
  const std::span<const ReadTable> tables = batch.get_options().tables;
  request.tables.clear();
  batch.plan.tables.clear();
  plan_table_indexes_.assign(tables.size(), kUnlisted);
  const auto list_table = [&](uint16_t call_index) {
    uint16_t& index = plan_table_indexes_[call_index];
    if (index != kUnlisted) return index;
    const ReadTable& table = tables[call_index];
    const TableSpec& spec = table.context->spec;
    // Only a server has the entry of a table that has moved, whose rows it still reads for writes and
    // repairs.
    request.tables.push_back({spec.id, spec.has_moved() ? 0 : spec.creation_id, table.extent_check});
    batch.plan.tables.push_back(table.context.get());
    return index = static_cast<uint16_t>(request.tables.size() - 1);
  };
  for (PlanItem& item : request.items) item.table_index = list_table(item.table_index);
  for (PlanItem& item : request.cached_items) item.table_index = list_table(item.table_index);
  // A cache that follows no change log lists no cached items.
  for (const CachedTarget& cached : batch.get_cached_targets()) list_table(cached.target->item.table_index);
}

void GroupReader::request_plan(ReadBatch& batch) {
  const ReadOptions& options = batch.get_options();
  // The limit falls when the cluster gets a read budget.
  const size_t plan_rows = context_.flow_controller.get_plan_rows(options, batch.get_part().lane);
  std::vector<ReadTarget*> excess_targets;
  for (ReadAttempt& attempt : std::views::reverse(batch.get_attempts())) {
    if (batch.get_open_count() <= plan_rows) break;
    if (attempt.is_open && batch.close_attempt(attempt)) excess_targets.push_back(attempt.target);
  }
  queue_targets(batch.get_part(), excess_targets);
  const Duration now = context_.runtime.get_time();
  PlanRequest& request = plan_request_;
  pending_plans_.push_back({batch.get_id(), cache_.prepare_request(batch, request)});
  batch.begin_planning(fill_exclusions(batch, now, request), now);
  batch.update_window();
  request.is_bulk = batch.get_part().lane == Lane::kBulk;
  request.is_background = options.is_background;
  request.refusal_count = batch.get_retry_state().refusal_count;
  request.progress = batch.get_part().progress;
  batch.plan.is_continuation = request.progress.has_grants;
  request.remaining_rounds =
      count_rounds(options.deadline - now, context_.config.get_group_round_duration(group_));
  request.items.clear();
  PositionSet direct_positions;
  for (const ReadAttempt& attempt : batch.get_attempts()) {
    const Position position = request.items.emplace_back(attempt.target->item).position;
    if (direct_positions.contains(position)) continue;
    direct_positions.insert(position);
    // Most reads are direct, so a new connection's handshake can overlap the plan's round trip.
    const Member& member = leader_.get_view().members[position];
    if (member.is_active() && !std::ranges::binary_search(request.excluded, position)) {
      servers_.get_server_link(member.server).open();
    }
  }
  fill_tables(batch, request);
  channel_.send_request(request, batch.get_id());
}

bool GroupReader::handle_plan(BatchId batch_id, const PlanReply& plan) {
  cache::ChangeView cache_view;
  // A malformed reply gets a second call.
  if (const auto pending = std::ranges::find(pending_plans_, batch_id, &PendingPlan::batch);
      pending != pending_plans_.end()) {
    cache_view = pending->cache_view;
    pending_plans_.erase(pending);
  }
  // Also if the call has finished, because later replies do not repeat these changes.
  const bool has_changes = plan.code == ReplyCode::kOk || plan.code == ReplyCode::kBusy;
  const cache::Stamp stamp = has_changes ? cache_.apply_reply(cache_view, plan) : 0;
  ReadBatch* const batch = batches_.find_batch(batch_id);
  if (batch == nullptr) return true;
  batch->plan.stamp = stamp;
  batch->plan.row_stamp = plan.cursor_lag <= static_cast<uint32_t>(stamp) ? stamp - plan.cursor_lag : 0;
  if (has_changes) batch->get_part().sink->record_generations(plan.generations);
  if (!apply_plan(*batch, plan)) return false;
  settle_batch(*batch);
  return true;
}

bool GroupReader::apply_plan(ReadBatch& batch, const PlanReply& plan) {
  ReadPart& part = batch.get_part();
  switch (plan.code) {
    case ReplyCode::kOk:
      if (!cache_.apply_changed_items(batch, plan)) return false;
      if (!batch.is_plan_valid(plan, leader_.get_view().members.size())) return false;
      context_.flow_controller.record_grants(part);
      start_reads(batch, plan);
      if (!plan.is_unconfirmed) cache_.deliver_cached_targets(batch);
      break;
    case ReplyCode::kBusy:
      if (!cache_.apply_changed_items(batch, plan)) return false;
      if (!plan.is_unconfirmed) cache_.deliver_cached_targets(batch);
      ++context_.statistics.busy_replies;
      retrier_.repeat_refused_plan(
          batch, plan.retry_after_rounds * context_.config.get_group_round_duration(group_));
      if (part.progress.has_grants && !batch.plan.is_continuation) batch.set_timer(Duration{});
      break;
    case ReplyCode::kUnknownTable:
      if (plan.unknown_table_index >= batch.plan.tables.size()) return false;
      part.sink->complete_part(make_table_dropped_status(*batch.plan.tables[plan.unknown_table_index]));
      break;
    case ReplyCode::kInvalidArgument:
      part.sink->complete_part(
          {ErrorCode::kInvalidArgument,
           fmt::format("the leader of group {} rejected a plan request for table '{}'; check that the "
                       "cluster file matches the cluster",
                       group_, part.options->tables[0].context->spec.name)});
      break;
    default:
      retrier_.repeat_lost_plan(batch);
  }
  return true;
}

void GroupReader::handle_confirmation(BatchId batch_id, bool is_confirmed) {
  ReadBatch* const batch = batches_.find_batch(batch_id);
  if (batch == nullptr || batch->get_phase() != ReadBatch::Phase::kReading) return;
  if (is_confirmed) {
    batch->confirm_plan();
    cache_.deliver_cached_targets(*batch);
  } else {
    BATCHSTORE_PROBE("client.plan_revoked");
    const std::vector<ReadTarget*> targets = batch->revoke_plan();
    for (ReadTarget* const target : targets) cache_.release_claim(*target);
    queue_targets(batch->get_part(), targets);
  }
  settle_batch(*batch);
}

void GroupReader::start_reads(ReadBatch& batch, const PlanReply& plan) {
  if (plan.roster_epoch > leader_.get_view().roster_epoch) {
    BATCHSTORE_PROBE("client.plan_has_newer_roster");
    leader_.refresh_view();
    return retrier_.repeat_lost_plan(batch);
  }
  const Duration now = context_.runtime.get_time();
  const ReadOptions& options = batch.get_options();
  const ReadBudget budget = get_budget();
  batch.begin_reading(plan, leader_.get_view(), now, budget.round_duration);
  const bool has_several_plans = batch.get_part().targets.size() >
                                 context_.flow_controller.get_plan_rows(options, batch.get_part().lane);
  batch.plan.timing = batch.get_flow().record_plan(
      now, {.latency = now - batch.plan.request_time,
            .timeout = options.deadline - options.start_time,
            .quantum = budget.get_quantum(),
            .polling_period = get_polling_period(budget),
            .backlog = batch.plan.last_round_time - now,
            .lane = batch.get_part().lane,
            .is_background = options.is_background,
            .read_count = std::min(batch.get_reads().size(), leader_.get_view().members.size()),
            .row_count = batch.get_attempts().size() + batch.get_cached_targets().size()});
  cache_.renew_claims(batch);
  for (ReadAttempt& attempt : batch.get_attempts()) {
    if (attempt.set_size != 0) continue;
    retrier_.retry_attempt(
        batch, attempt,
        batch.excludes_suspects() ? ReadFailure::kUndecodableWithSuspects : ReadFailure::kUndecodable);
  }
  retrier_.watch_reads(batch);
  const ReadSender::Options send_options{
      .copy_grants = plan.copy_grants,
      // A stream merges the requests of a large lookup's plans into one packet, however many replies they ask
      // for.
      .allows_datagrams = !has_several_plans || batch.get_part().batches.size() == 1,
      // The next plan may be in the same packet as this one, and name the same servers.
      .should_hold = !pending_plans_.empty()};
  sender_.send_reads(batch, send_options, [&](const SymbolRead& read) {
    retrier_.retry_attempt(batch, batch.get_attempt(read), ReadFailure::kDisconnected, read.source);
  });
}

bool GroupReader::handle_symbol(ServerId server, const SymbolReply& reply) {
  sender_.record_reply(server);
  if (reply.code == ReplyCode::kOk) {
    ++context_.statistics.symbols_read;
    suspects_.remove_suspect(server);
  }
  ReadBatch* const batch = batches_.find_batch(get_tag_batch(reply.tag));
  const auto discard_reply = [&] {
    if (reply.code == ReplyCode::kOk)
      context_.retry_budget.record_redundant_reply(context_.runtime.get_time());
    return true;
  };
  if (batch == nullptr) return discard_reply();
  const size_t read_index = get_tag_read_index(reply.tag);
  if (read_index >= batch->get_reads().size()) return false;
  SymbolRead& read = batch->get_reads()[read_index];
  if (read.source.server != server) return false;
  ReadAttempt& attempt = batch->get_attempt(read);
  prefetch_next_reads(*batch, read);
  if (reply.code == ReplyCode::kOk && reply.symbol.size() != attempt.reply_bytes) return false;
  const bool was_outstanding = batch->is_outstanding(read);
  sender_.finish_read(read);
  if (!was_outstanding) return discard_reply();

  const bool ends_run = read.next_read == read_index;
  if (reply.code != ReplyCode::kOk) {
    if (reply.code == ReplyCode::kBusy && !attempt.is_hedge) ++context_.statistics.busy_replies;
    retrier_.retry_attempt(*batch, attempt, get_read_failure(reply.code), read.source);
  } else {
    batch->plan.timing.write_bound_surplus += reply.is_write_bound ? 1 : -1;
    const PhaseTimer::DecodeScope decode_scope(*batch->get_options().phase_timer, /*symbol_count=*/1);
    const Bytes content = batch->get_part().sink->add_symbol(attempt, read.source.position, reply.symbol);
    if (++attempt.received_count == attempt.set_size) finish_attempt(*batch, attempt, content, ends_run);
    // The next reply of the run is usually in the same packet.
    if (!ends_run && batch->get_open_count() > kMaxFramesPerSend &&
        batch->get_open_count() % kMaxFramesPerSend != 0)
      return true;
  }
  // A server that reads from its peers must keep serving its own rounds.
  if (const Duration delay = batch->get_flow().get_reply_deferral();
      delay != Duration{} && context_.network.get_role() != Role::kNode) {
    context_.runtime.defer_input_until(batch->get_open_count() > 1 ? context_.runtime.get_time() + delay
                                                                   : Duration{});
  }
  settle_batch(*batch);
  return true;
}

void GroupReader::finish_attempt(ReadBatch& batch, ReadAttempt& attempt, Bytes content, bool ends_run) {
  ReadPart& part = batch.get_part();
  if (attempt.trailer.version < attempt.min_version || !part.sink->verify_attempt(attempt, content)) {
    BATCHSTORE_PROBE("client.verification_failed");
    ++context_.statistics.decode_failures;
    const size_t read_index = attempt.first_read + context_.runtime.generate_random() % attempt.set_size;
    return retrier_.retry_attempt(batch, attempt, ReadFailure::kVerification,
                                  batch.get_reads()[read_index].source);
  }
  // The server of a hot copy cannot check whether a restore lies between the plan's epoch and the row's.
  if (attempt.trailer.version >= make_stamp(get_stamp_epoch(batch.plan.read_index) + 1, 0) &&
      batch.get_reads(attempt)[0].source.position == kCopyPosition) {
    return retrier_.retry_attempt(batch, attempt, ReadFailure::kPlanLost);
  }
  if (!attempt.is_hedge) context_.retry_budget.record_success(attempt.set_size);
  // A server's reads arrive together, and reading the clock costs a tenth of a row's time.
  if (!attempt.is_hedge && ends_run) {
    const Duration now = context_.runtime.get_time();
    const Duration latency = now - batch.plan.arrival_time;
    const SymbolRead last_read = std::ranges::max(batch.get_reads(attempt), {}, &SymbolRead::round_time);
    batch.get_flow().record_row(now, batch.plan.timing, last_read.source.server, latency,
                                last_read.round_time - batch.plan.arrival_time);
  }
  cache_.store_row(batch, attempt, content);
  batch.complete_target(attempt, content);
}

void GroupReader::on_server_failure(const PeerLink& server) {
  // Such a server now answers over TCP, while the paths to the others may be blocked too.
  const bool is_path_blocked = is_blocked_path_error(server.get_last_error());
  if (is_path_blocked) {
    suspects_.remove_suspect(server.get_index());
  } else {
    suspects_.add_suspect(
        server.get_index(), leader_.get_view(),
        std::max(server.get_reconnect_time(),
                 context_.runtime.get_time() + get_suspicion_duration(context_.config.timing)));
  }
  const ReadFailure failure = is_path_blocked ? ReadFailure::kLost : ReadFailure::kDisconnected;
  for (ReadBatch* const batch : batches_.list_batches(ReadBatch::Phase::kReading)) {
    for (const SymbolRead& read : batch->get_reads()) {
      if (read.source.server != server.get_index() || !batch->is_outstanding(read)) continue;
      retrier_.retry_attempt(*batch, batch->get_attempt(read), failure, read.source);
    }
    settle_batch(*batch);
  }
}

}  // namespace batchstore::client
