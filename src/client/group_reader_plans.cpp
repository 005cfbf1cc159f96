#include <fmt/core.h>

#include <numeric>

#include "client/group_reader.h"
#include "client/row_ids.h"
#include "common/check.h"

namespace batchstore::client {
namespace {

// A server answers mostly in order, and consecutive answers belong to scattered attempts. Each reply costs
// three dependent cache misses (read, attempt, target) unless each is requested one reply earlier.
void prefetch_next_reads(const ReadBatch& batch, const SymbolRead& read) {
  const SymbolRead& first = batch.reads[read.next_read];
  const SymbolRead& second = batch.reads[first.next_read];
  const ReadAttempt& attempt = batch.attempts[first.attempt];
  __builtin_prefetch(&batch.reads[second.next_read]);
  __builtin_prefetch(&batch.attempts[second.attempt]);
  __builtin_prefetch(attempt.target);
  batch.part->call->prefetch_output(attempt);
}

uint32_t count_rounds(Duration duration, Duration round_duration) {
  if (round_duration == Duration{}) return UINT32_MAX;
  return static_cast<uint32_t>(std::clamp<int64_t>(duration / round_duration, 0, UINT32_MAX));
}

}  // namespace

void GroupReader::request_plan(ReadBatch& batch) {
  for (ReadAttempt& attempt : batch.attempts) {
    if (attempt.target->is_done) close_attempt(batch, attempt);  // The attempt that it hedges was faster.
  }
  if (batch.open_count == 0 && batch.cached_targets.empty()) return release_batch(batch);
  std::erase_if(batch.attempts, [](const ReadAttempt& attempt) { return !attempt.is_open; });

  const ReadCall& call = *batch.part->call;
  const Duration now = context_.runtime.get_time();
  const PositionSet suspects = batch.retry.ignores_suspects ? PositionSet{} : hedging_.get_suspects(now);
  batch.excluded_suspects = !suspects.empty();
  PositionSet excluded = suspects | batch.retry.excluded;
  if (const std::optional<Position> position = call.get_repaired_position()) excluded.insert(*position);

  plan_request_.table = call.get_table().spec.id;
  plan_request_.is_background = call.get_repaired_position().has_value();
  plan_request_.refusal_count = batch.retry.refusal_count;
  plan_request_.remaining_rounds = count_rounds(call.get_deadline() - now, round_duration_);
  const bool fills_cache = uses_cache(*batch.part);
  plan_request_.change_log_id = cache_.get_cursor().log_id;
  plan_request_.cache_cursor = cache_.get_cursor().index;
  plan_request_.excluded.clear();
  for (const Position position : excluded) plan_request_.excluded.push_back(position);
  plan_request_.items.clear();
  for (const ReadAttempt& attempt : batch.attempts) {
    const PlanItem& item = plan_request_.items.emplace_back(attempt.target->item);
    if (fills_cache && attempt.target->attempt_count == 1) {
      cache_.begin_fetch(get_row_key(*batch.part, *attempt.target), *attempt.target);
    }
    // Most reads are direct, so a new connection's handshake can overlap the plan's round trip.
    if (!excluded.contains(item.position) && leader_.get_view().members[item.position].is_active()) {
      servers_.get_position_link(item.position).open();
    }
  }
  batch.phase = ReadBatch::Phase::kPlanning;
  open_cost_ += batch.open_count * get_row_cost(*batch.part);
  plan_send_times_.push_back(now);
  leader_.send_request(plan_request_,
                       [this, id = batch.id](Bytes frame) { return handle_plan_frame(id, frame); });
}

bool GroupReader::handle_plan_frame(uint64_t batch_id, Bytes frame) {
  if (!plan_send_times_.empty()) plan_send_times_.pop_front();  // A malformed reply gets a second call.
  if (!queued_batches_.empty() || !waiting_parts_.empty()) schedule_admission();
  ReadBatch* const batch = find_batch(batch_id);
  if (frame.empty()) {
    if (batch != nullptr) repeat_plan(*batch, RetryCause::kTransient, Duration{});
    return true;
  }
  if (!decode_message(frame, plan_)) return false;
  // Also if the call has finished, because later replies do not repeat these changes.
  const bool has_changes = plan_.code == ReplyCode::kOk || plan_.code == ReplyCode::kBusy;
  if (has_changes && context_.options.cache_bytes != 0) cache_.apply_reply(plan_);
  if (batch == nullptr) return true;
  ReadCall& call = *batch->part->call;
  switch (plan_.code) {
    case ReplyCode::kOk:
      if (!is_plan_valid(*batch)) return false;
      [[fallthrough]];
    case ReplyCode::kBusy:
      handle_plan(*batch);
      break;
    case ReplyCode::kUnknownTable:
      call.finish(make_table_dropped_status(call.get_table()));
      break;
    case ReplyCode::kInvalidArgument:
      call.finish(
          {ErrorCode::kInvalidArgument,
           fmt::format("the leader of group {} rejected a plan request for table '{}'; check that the "
                       "cluster file matches the cluster",
                       group_, call.get_table().spec.name)});
      break;
    default:
      repeat_plan(*batch, RetryCause::kTransient, Duration{});
  }
  return true;
}

bool GroupReader::is_plan_valid(const ReadBatch& batch) const {
  const size_t position_count = first_reads_.size();
  return plan_.set_sizes.size() == batch.attempts.size() &&
         std::ranges::all_of(plan_.set_sizes, [&](size_t size) { return size <= position_count; }) &&
         std::accumulate(plan_.set_sizes.begin(), plan_.set_sizes.end(), size_t{0}) == plan_.grants.size() &&
         std::ranges::all_of(plan_.grants, [&](Grant grant) { return grant.position < position_count; });
}

void GroupReader::handle_plan(ReadBatch& batch) {
  ReadPart& part = *batch.part;
  leader_.record_commit_index(plan_.snapshot);
  validated_targets_.clear();
  validated_targets_.swap(batch.cached_targets);
  if (plan_.code == ReplyCode::kOk) {
    window_.record_plan(plan_, batch.attempts.size() + validated_targets_.size());
    context_.lookup_queue.record_admission(part, std::exchange(batch.new_target_count, 0));
    start_reads(batch);
  } else {
    ++context_.statistics.busy_replies;
    window_.record_busy();
    repeat_refused_plan(batch, plan_.retry_after_rounds * round_duration_);
  }
  resolve_cached_targets(part, validated_targets_);
}

void GroupReader::start_reads(ReadBatch& batch) {
  if (plan_.roster_epoch > leader_.get_view().roster_epoch) {
    BATCHSTORE_PROBE("client.plan_has_newer_roster");
    leader_.refresh_view();
    return repeat_plan(batch, RetryCause::kTransient, Duration{});
  }

  const size_t scratch_bytes = batch.part->call->get_scratch_bytes(batch.is_hedge);
  batch.scratch.resize(scratch_bytes * batch.attempts.size());
  batch.phase = ReadBatch::Phase::kReading;
  uint16_t last_offset = 0;
  for (uint32_t index = 0; index < batch.attempts.size(); ++index) {
    ReadAttempt& attempt = batch.attempts[index];
    attempt.buffer = scratch_bytes == 0 ? batch.part->call->get_output_address(*attempt.target)
                                        : &batch.scratch[index * scratch_bytes];
    attempt.first_read = static_cast<uint32_t>(batch.reads.size());
    attempt.set_size = plan_.set_sizes[index];
    for (const Grant& grant : std::span(plan_.grants).subspan(attempt.first_read, attempt.set_size)) {
      batch.reads.push_back({index, 0, leader_.get_view().members[grant.position].server, grant});
      last_offset = std::max(last_offset, grant.round_offset);
    }
    if (attempt.target->has_fetch)
      cache_.mark_fetch_planned(get_row_key(*batch.part, *attempt.target), *attempt.target);
    if (attempt.target->is_done) {
      close_attempt(batch, attempt);
    } else if (attempt.set_size == 0) {
      handle_undecodable_attempt(batch, attempt);
    }
  }
  batch.plan_time = context_.runtime.get_time();
  batch.last_round_time = batch.plan_time + last_offset * round_duration_;
  set_batch_timer(batch, batch.plan_time + hedging_.get_hedge_delay(batch.reads.size()));
  send_reads(batch);
  release_batch_if_complete(batch);
}

// Sends one ReadRequest per server.
void GroupReader::send_reads(ReadBatch& batch) {
  PositionSet positions;
  batch.datagram_positions = {};
  for (auto index = static_cast<uint32_t>(batch.reads.size()); index-- > 0;) {
    const Position position = batch.reads[index].grant.position;
    batch.reads[index].next_read = positions.contains(position) ? first_reads_[position] : index;
    first_reads_[position] = index;
    positions.insert(position);
  }
  // With a read budget, a plan has about one row per server. A stream merges the requests of a large lookup's
  // plans into one packet, however many replies they ask for.
  const ReadPart& part = *batch.part;
  const bool has_parallel_plans =
      part.batches.size() > 1 && part.targets.size() > window_.get_plan_rows(part.call->get_reply_bytes());
  // A second attempt must not be lost like the first: restarted servers ignore datagrams, but reset a stream.
  const bool allows_datagrams = !has_parallel_plans && !batch.is_hedge && batch.retry.retry_count == 0;
  ReadRequest& request = read_request_;
  request.table = batch.part->call->get_table().spec.id;
  request.with_versions = batch.part->call->get_repaired_position().has_value();
  request.term = plan_.term;
  request.snapshot = plan_.snapshot;
  const Urgency urgency = hedging_.get_urgency(batch.reads.size());
  // The next plan may be in the same packet as this one, and name the same servers.
  const bool should_hold = !plan_send_times_.empty();
  for (const Position position : positions) {
    PeerLink& server = servers_.get_position_link(position);
    const bool is_open = server.open();
    request.position = position;
    request.items.clear();
    request.pins.clear();
    for (uint32_t index = first_reads_[position], previous = ~0U; index != previous;
         previous = std::exchange(index, batch.reads[index].next_read)) {
      const SymbolRead& read = batch.reads[index];
      const ReadAttempt& attempt = batch.attempts[read.attempt];
      if (attempt.is_open && !is_open) handle_server_failure(batch, read);
      if (!attempt.is_open) continue;
      for (const Pin& pin : std::ranges::equal_range(plan_.pins, read.attempt, {}, &Pin::item)) {
        request.pins.push_back({static_cast<uint32_t>(request.items.size()), pin.slot, pin.version});
      }
      request.items.push_back({batch.id << kReadIndexBits | index, attempt.target->item.stripe,
                               plan_.round + read.grant.round_offset});
    }
    if (request.items.empty()) continue;
    server.send_read(request, batch.part->call->get_reply_bytes(), allows_datagrams, urgency, should_hold);
    if (!request.is_datagram) continue;
    batch.datagram_positions.insert(position);
    if (should_hold) servers_.schedule_flush(server);
  }
}

bool GroupReader::handle_symbol(ServerId server, const SymbolReply& reply) {
  if (reply.code == ReplyCode::kOk) {
    ++context_.statistics.symbols_read;
    hedging_.clear_suspicion(server, leader_.get_view());
  }
  ReadBatch* const batch = find_batch(reply.tag >> kReadIndexBits);
  if (batch == nullptr) return true;
  const size_t read_index = reply.tag & ((uint64_t{1} << kReadIndexBits) - 1);
  if (read_index >= batch->reads.size() || batch->reads[read_index].server != server) return false;
  SymbolRead& read = batch->reads[read_index];
  ReadAttempt& attempt = batch->attempts[read.attempt];
  ReadCall& call = *batch->part->call;
  prefetch_next_reads(*batch, read);
  if (reply.code == ReplyCode::kOk && reply.symbol.size() != call.get_reply_bytes()) return false;
  if (std::exchange(read.is_answered, true) || !attempt.is_open) return true;

  if (attempt.target->is_done) {
    close_attempt(*batch, attempt);
  } else if (reply.code != ReplyCode::kOk) {
    handle_read_error(*batch, read, reply.code);
  } else {
    const Bytes content = call.add_symbol(attempt, read.grant.position, reply.symbol);
    if (++attempt.received_count == attempt.set_size) finish_attempt(*batch, attempt, content);
  }
  release_batch_if_complete(*batch);
  return true;
}

void GroupReader::finish_attempt(ReadBatch& batch, ReadAttempt& attempt, Bytes content) {
  ReadPart& part = *batch.part;
  if (!part.call->verify_attempt(attempt, content)) return handle_verification_failure(batch, attempt);
  close_attempt(batch, attempt);
  if (batch.open_count == 0 && !batch.is_hedge) {
    hedging_.record_batch(batch.reads.size(), context_.runtime.get_time() - batch.last_round_time);
  }
  if (attempt.target->has_fetch) share_fetched_row(part, attempt, content);
  part.call->deliver_attempt(attempt, content);
  part.call->complete_target(part, *attempt.target);
}

}  // namespace batchstore::client
