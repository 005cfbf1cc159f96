#include "server/write/replicator.h"

#include "common/bytes.h"
#include "common/health_policy.h"
#include "protocol/write_messages.h"

namespace batchstore {
namespace {

// With this many holders, wake-ups and syncs are most of an update's cost, so a busy holder lets PREPAREs
// wait to share them. The primary then collects their scattered replies for kReplyCollectionTime per wake-up.
constexpr size_t kMinBatchedHolders = 32;
constexpr Duration kReplyCollectionTime = kMaxBatchDeferral / 16;
// A pause of this server must not delay the recovery from a later loss.
constexpr Duration kPeakLatencyLifetime = std::chrono::seconds(3);

}  // namespace

Replicator::Replicator(const ServerContext& context, Replica& replica, PeerLinks& links,
                       DeltaReceiver& receiver)
    : context_(context),
      replica_(replica),
      links_(context, links),
      receiver_(receiver),
      forwarder_(
          context, links_, receiver,
          [this](const PrepareReply& reply) { handle_prepare_reply(context_.state.get_position(), reply); }),
      forwarder_selector_(context, links_, receiver),
      send_timer_(context.environment.runtime.create_timer([this] { send_messages(); })),
      resend_timer_(context.environment.runtime.create_timer([this] {
        first_unsent_sequence_ = 0;
        send_messages();
      })),
      holder_stamps_(context.environment.layout->get_parameters().position_count),
      reachable_epochs_(holder_stamps_.size()) {}

// The holders' disks are about as full as this one, and each receives from as many primaries as a row has
// holders.
uint64_t Replicator::get_available_bytes() const {
  const auto holder_count =
      static_cast<uint64_t>(context_.environment.layout->get_parameters().write_fan_out);
  const uint64_t limit = (replica_.get_burst_bytes() + holder_count - 1) / holder_count;
  return limit - std::min(limit, unit_bytes_);
}

bool Replicator::can_write(const RowKey& row) const {
  // A table that has moved only answers from the history, which needs no space.
  const TableEntry* table = context_.state.get_tables().find_table(row.table);
  if (table != nullptr && table->spec.has_moved())
    return context_.session.is_serving() && has_all_commits(row);
  return context_.session.get_admission().accepts_writes && get_available_bytes() > 0 &&
         !paused_tables_.contains(row.table) && has_all_commits(row);
}

bool Replicator::has_all_commits(const RowKey& row) const {
  return context_.session.is_row_open(context_.state.get_tables(), row) &&
         !context_.state.get_ledger().has_missing_delta(row);
}

void Replicator::replicate_deltas(std::span<const RowDelta> deltas, bool is_lone, ResultCallback on_result) {
  const RowKey& row = deltas.front().row;
  BATCHSTORE_CHECK(context_.state.is_primary(row));                                   // I4.
  for (const RowDelta& delta : deltas) BATCHSTORE_CHECK(has_all_commits(delta.row));  // I3.
  if (deltas.size() > 2) BATCHSTORE_PROBE("primary.unit_has_several_rows");  // A state is a second delta.
  Unit& started = start_unit(row, deltas, false, std::move(on_result));
  started.is_lone = started.may_use_datagrams = is_lone;
  started.may_forward = forwarder_selector_.should_forward(started.holders.size(), is_lone);
}

void Replicator::confirm_epoch(const RowKey& row, ResultCallback on_result) {
  start_unit(row, {}, false, std::move(on_result));
}

Replicator::Unit& Replicator::start_unit(const RowKey& row, std::span<const RowDelta> deltas,
                                         bool is_roll_forward, ResultCallback on_result) {
  const uint64_t sequence = next_sequence_++;
  Unit& unit = units_[sequence] = {.commit = {.sequence = sequence,
                                              .prepare_epoch = context_.get_epoch(),
                                              .is_roll_forward = is_roll_forward},
                                   .row = row,
                                   .start_time = context_.get_time(),
                                   .on_result = std::move(on_result)};
  if (deltas.empty()) {
    request_commit_if_ready(unit);
    return unit;
  }
  unit.commit.entries.reserve(deltas.size());
  for (const RowDelta& delta : deltas) {
    unit.commit.entries.push_back(
        {.row = delta.row, .base_version = delta.base_version, .version = delta.version});
  }
  unit.encoded_deltas = encode_with_hash(sequence, unit.commit.prepare_epoch, deltas);  // As a DeltaUnit.
  unit.holders = context_.state.get_tables().get_holders(row);
  unit_bytes_ += unit.count_bytes();
  send_timer_->set_deadline({});
  return unit;
}

void Replicator::send_messages() {
  absl::btree_map<Position, Prepare> forwarder_requests;
  absl::btree_map<Position, std::vector<Unit*>> unsent_units;
  for (auto entry = units_.lower_bound(std::exchange(first_unsent_sequence_, next_sequence_));
       entry != units_.end(); ++entry) {
    Unit& unit = entry->second;
    if (std::exchange(unit.may_forward, false)) assign_forwarders(unit, forwarder_requests);
    if (std::exchange(unit.may_use_datagrams, false)) send_datagrams(unit);
    for (const Position holder : (unit.holders & context_.state.get_active()) - unit.recipients) {
      unsent_units[holder].push_back(&unit);
    }
  }
  for (auto& [forwarder, request] : forwarder_requests) send_to_forwarder(forwarder, request);
  for (const auto& [holder, units] : unsent_units) {
    auto next = units.begin();
    while (next != units.end() && links_.can_send(holder)) {
      Prepare prepare{.applied_index = context_.state.get_applied_index()};
      for (size_t byte_count = 0; next != units.end() && byte_count < kFullWriteMessageBytes; ++next) {
        byte_count += prepare.units.emplace_back((*next)->encoded_deltas).size();
        (*next)->recipients.insert(holder);
        (*next)->datagram_recipients.erase(holder);
        (*next)->forwarded_recipients.erase(holder);
      }
      send_prepare(holder, prepare);
    }
    if (next != units.end()) schedule_resend();
  }
  if (unsent_request_.units.empty()) return;
  unsent_request_.epoch = context_.get_epoch();
  for (const Position holder : std::exchange(unsent_stamps_, {}))
    unsent_request_.stamps.push_back(holder_stamps_[holder]);
  context_.send(context_.session.get_leader_connection(), unsent_request_);
  unsent_request_.stamps.clear();
  unsent_request_.units.clear();
}

bool Replicator::can_lose_datagram(const Unit& unit) const {
  return ((unit.holders & context_.state.get_active()) - context_.session.get_readable()).size() <
         context_.session.get_admission().skip_limit;
}

// A datagram costs less CPU time, and a busy holder can read several per wake-up. The commit skips
// a holder that loses it, which then fetches the delta.
void Replicator::send_datagrams(Unit& unit) {
  PositionSet holders = (unit.holders & context_.state.get_active()) - unit.recipients;
  holders.erase(context_.state.get_position());
  if (holders.empty() || !can_lose_datagram(unit)) return;
  const Buffer encoded =
      wire::encode(Prepare::kType, Prepare{context_.state.get_applied_index(), true, {unit.encoded_deltas}});
  // Lookups wait for a roll-forward.
  const bool can_wait = unit.holders.size() >= kMinBatchedHolders && !unit.commit.is_roll_forward;
  const Urgency urgency = can_wait ? Urgency::kBatched : Urgency::kImmediate;
  for (const Position holder : holders) {
    if (!links_.check_datagram_replies(holder) || !links_.try_send_datagram(holder, encoded, urgency))
      continue;
    links_.expect_datagram_reply(holder);
    unit.datagram_recipients.insert(holder);
  }
  unit.recipients |= unit.datagram_recipients;
}

void Replicator::assign_forwarders(Unit& unit, absl::btree_map<Position, Prepare>& requests) {
  const bool is_datagram = unit.is_lone && can_lose_datagram(unit);
  unit.has_forwarded_datagrams = is_datagram;
  for (PositionSet holders = unit.holders & context_.state.get_active(); !holders.empty();) {
    const Position forwarder = forwarder_selector_.get_forwarder(*holders.begin());
    const PositionSet row = forwarder_selector_.select_row(holders, forwarder);
    holders -= row;
    if (!row.contains(forwarder) || !forwarder_selector_.is_usable(forwarder, get_forwarding_timeout(unit)))
      continue;
    Prepare& request = requests[forwarder];
    request.applied_index = context_.state.get_applied_index();
    request.is_datagram = is_datagram && (request.units.empty() || request.is_datagram);
    request.units.emplace_back(unit.encoded_deltas);
    Forwarding& forwarding = request.forwardings.emplace_back();
    forwarding.sequence = unit.commit.sequence;
    for (const Position holder : row) forwarding.holders.push_back(holder);
    unit.forwarded_recipients |= row;
  }
  unit.recipients |= unit.forwarded_recipients;
}

void Replicator::send_to_forwarder(Position forwarder, Prepare& request) {
  if (forwarder == context_.state.get_position()) {
    BATCHSTORE_CHECK(forwarder_.handle_prepare(PrepareForwarder::kOwnPrimary, request));
    return;
  }
  forwarder_selector_.expect_reply(forwarder);
  if (request.is_datagram &&
      links_.try_send_datagram(forwarder, wire::encode(Prepare::kType, request), Urgency::kBatched))
    return;
  request.is_datagram = false;
  links_.send_on_stream(forwarder, request);
}

Duration Replicator::get_peak_latency() const {
  return context_.get_time() - peak_time_ < kPeakLatencyLifetime ? peak_latency_ : Duration{};
}

Duration Replicator::get_loss_timeout(Duration min_timeout) const {
  return std::max(min_timeout, 2 * get_peak_latency());
}

// A saturated group answers a large call late, and direct PREPAREs would add to its load. But once half of
// the holders have answered, the peak latency includes that delay.
Duration Replicator::get_forwarding_timeout(const Unit& unit) const {
  const Timing& timing = context_.get_timing();
  const bool is_latency_known = 2 * unit.commit.synced_holders.size() >= unit.holders.size();
  return get_loss_timeout(unit.has_forwarded_datagrams || is_latency_known
                              ? timing.lag_timeout + PrepareForwarder::kBatchInterval
                              : 2 * timing.get_settle_timeout());
}

void Replicator::record_latency(Duration latency) {
  const Duration peak = get_peak_latency();
  peak_latency_ = std::max(latency, peak - peak / 64);
  if (peak_latency_ == latency) peak_time_ = context_.get_time();
}

void Replicator::resend_directly(Unit& unit, const PositionSet& holders) {
  const PositionSet resent = holders & (unit.datagram_recipients | unit.forwarded_recipients);
  if (resent.empty()) return;
  if (resent.intersects(unit.forwarded_recipients)) {
    BATCHSTORE_PROBE("primary.forwarder_bypassed");
    unit.bypassed_holders |= resent & unit.forwarded_recipients;
    unit.bypass_time = context_.get_time();
  }
  unit.datagram_recipients -= resent;
  unit.forwarded_recipients -= resent;
  unit.recipients -= resent - unit.commit.synced_holders;
  schedule_resend();
}

void Replicator::resend_lost_prepares() {
  const Duration now = context_.get_time();
  const PositionSet& readable = context_.session.get_readable();
  for (auto& [sequence, unit] : units_) {
    if (unit.is_requested) continue;
    const Duration age = now - unit.start_time;
    if (!unit.datagram_recipients.empty() && age >= get_loss_timeout(context_.get_timing().lag_timeout)) {
      BATCHSTORE_PROBE("primary.datagrams_resent");
      resend_directly(unit, unit.datagram_recipients);
    }
    const bool is_late = age >= get_forwarding_timeout(unit);
    PositionSet lost;
    for (const Position holder : unit.forwarded_recipients - unit.commit.synced_holders) {
      if (is_late || !readable.contains(forwarder_selector_.get_forwarder(holder))) lost.insert(holder);
    }
    if (is_late) forwarder_selector_.record_loss(lost, unit.commit.synced_holders);
    resend_directly(unit, lost);
  }
}

void Replicator::send_prepare(Position holder, const Prepare& prepare) {
  if (holder != context_.state.get_position()) return links_.send_on_stream(holder, prepare);
  BATCHSTORE_CHECK(receiver_.handle_prepare(
      prepare, [this, holder](const PrepareReply& reply) { handle_prepare_reply(holder, reply); }));
}

void Replicator::schedule_resend() {
  if (resend_timer_->is_set()) return;
  resend_timer_->set_deadline(context_.get_time() + context_.get_timing().get_retry_delay());
}

void Replicator::handle_prepare_reply(Position peer, const PrepareReply& reply) {
  if (reply.answers_datagram) links_.record_datagram_reply(peer);
  if (reply.has_reply_ids) return forwarder_.handle_answer(peer, reply.answer);
  if (reply.forwarded_replies.empty()) return record_answer(peer, reply.answer, reply.answers_datagram);
  forwarder_selector_.record_reply(peer);
  const std::vector<Member>& members = context_.state.get_view().members;
  for (const auto& [holder, server, answer] : reply.forwarded_replies) {
    if (holder < members.size() && members[holder].server == server && members[holder].is_active())
      record_answer(holder, answer, /*answers_datagram=*/false);
  }
}

void Replicator::record_answer(Position holder, const HolderAnswer& answer, bool answers_datagram) {
  // A holder discards its pending deltas when it rejoins.
  const bool is_copy = answer.is_durable &&
                       answer.reachable_epoch == context_.state.get_view().members[holder].reachable_epoch;
  if (is_copy) {
    HolderStamp& last = holder_stamps_[holder];
    last = {std::max(last.stamp, answer.durable_stamp), context_.state.get_view().members[holder].server};
    unsent_stamps_.insert(holder);
  }
  for (const uint64_t sequence : answer.sequences) {
    const auto entry = units_.find(sequence);
    if (entry == units_.end()) continue;
    Unit& unit = entry->second;
    if (answers_datagram || unit.forwarded_recipients.contains(holder))
      record_latency(context_.get_time() - unit.start_time);
    if (is_copy) {
      unit.commit.synced_holders.insert(holder);
      request_commit_if_ready(unit);
    } else {
      unit.recipients.erase(holder);
      schedule_resend();
    }
  }
}

void Replicator::request_commit_if_ready(Unit& unit) {
  if (unit.is_requested || !context_.session.is_following()) return;
  const PositionSet lacking = unit.holders - unit.commit.synced_holders;
  const size_t awaited_count = (lacking & context_.state.get_active()).size();
  const size_t skipped_count = awaited_count + (lacking & context_.state.get_unreachable()).size();
  // A roll-forward that only unreachable holders lack cannot commit, but its synced holders permit
  // promotions.
  const size_t skip_limit = context_.session.get_admission().skip_limit;
  if (awaited_count != 0 && skipped_count > skip_limit) {
    if (unit.datagram_recipients.size() >= kMinBatchedHolders / 2 && skipped_count > 2 * skip_limit)
      context_.environment.runtime.defer_input_until(context_.get_time() + kReplyCollectionTime);
    return;
  }
  if (awaited_count != 0) BATCHSTORE_PROBE("primary.holders_skipped");
  unit.is_requested = true;
  unit.request_time = context_.get_time();
  unsent_request_.units.push_back(unit.commit);
  send_timer_->set_deadline({});
}

void Replicator::handle_commit_reply(const CommitReply& reply) {
  ProgressRecord progress;
  std::vector<ResultCallback> callbacks;
  const Duration now = context_.get_time();
  for (auto [sequence, index] : reply.units) {
    auto unit = units_.extract(sequence);
    if (unit.empty()) continue;
    if (const Unit& done = unit.mapped(); done.is_lone) {
      // A forwarder's batching is no sign of overload.
      const Duration batching_delay =
          done.forwarded_recipients.empty() ? Duration{} : PrepareForwarder::kBatchInterval;
      pacer_.record_commit(now, static_cast<uint32_t>(done.holders.size()),
                           std::max(done.request_time - done.start_time - batching_delay, Duration{}),
                           now - done.request_time);
    }
    unit_bytes_ -= unit.mapped().count_bytes();
    for (CommitEntry& entry : unit.mapped().commit.entries) {
      entry.index = index++;
      progress.add_commit(entry);
    }
    callbacks.push_back(std::move(unit.mapped().on_result));
  }
  replica_.log_progress(progress);
  for (ResultCallback& on_result : callbacks) on_result(Outcome::kCommitted);
}

void Replicator::abort_units(absl::FunctionRef<bool(const Unit&)> should_abort, Outcome outcome) {
  std::vector<ResultCallback> callbacks;
  for (auto entry = units_.begin(); entry != units_.end();) {
    const bool is_aborted = should_abort(entry->second);
    if (is_aborted) {
      unit_bytes_ -= entry->second.count_bytes();
      callbacks.push_back(std::move(entry->second.on_result));
    }
    entry = is_aborted ? units_.erase(entry) : std::next(entry);
  }
  std::erase_if(unsent_request_.units,
                [&](const CommitUnit& unit) { return !units_.contains(unit.sequence); });
  for (ResultCallback& on_result : callbacks) on_result(outcome);
}

// An abort would leave the row's delta in doubt, and no retry could settle it without the state.
void Replicator::remove_dropped_state(Unit& unit) {
  auto& entries = unit.commit.entries;
  const auto is_dropped = [&](const auto& delta) { return is_row_dropped(delta.row); };
  if (unit.commit.is_roll_forward || std::ranges::none_of(entries, is_dropped)) return;
  DeltaUnit prepared;
  BATCHSTORE_CHECK(decode_with_hash(unit.encoded_deltas, prepared));
  std::erase_if(prepared.deltas, is_dropped);
  entries.erase(std::ranges::remove_if(entries, is_dropped).begin(), entries.end());
  unit_bytes_ -= unit.count_bytes();
  unit.encoded_deltas = encode_with_hash(prepared);
  unit_bytes_ += unit.count_bytes();
}

void Replicator::start_epoch(bool is_continuous) {
  const ReplicaState& state = context_.state;
  paused_tables_ =
      list_paused_tables(state.get_tables().get_catalog(), state.get_view(), state.get_tables().get_pool());
  PositionSet returned;
  for (Position position = 0; position < reachable_epochs_.size(); ++position) {
    const Epoch epoch = state.get_view().members[position].reachable_epoch;
    if (std::exchange(reachable_epochs_[position], epoch) != epoch) returned.insert(position);
  }
  unsent_request_.units.clear();
  for (const Position position : returned) holder_stamps_[position] = {};
  if (is_continuous) {  // Then the replies to all earlier commits have preceded the view.
    abort_units([&](const Unit& unit) { return is_row_dropped(unit.row); }, Outcome::kDiscarded);
    for (auto& [sequence, unit] : units_) remove_dropped_state(unit);
  }
  abort_units([&](const Unit& unit) {
    const auto is_dropped = [&](const CommitEntry& entry) { return is_row_dropped(entry.row); };
    if (!is_continuous || std::ranges::any_of(unit.commit.entries, is_dropped)) return true;
    return !unit.commit.is_roll_forward &&
           (!state.is_primary(unit.row) || unit.holders.intersects(state.get_unreachable()));
  });
  for (auto& [sequence, unit] : units_) {
    BATCHSTORE_PROBE("primary.unit_survived_view");
    unit.is_requested = false;
    unit.commit.synced_holders -= returned;
    unit.recipients -= returned;
    unsent_stamps_ |= unit.commit.synced_holders;
    schedule_resend();
  }
}

void Replicator::follow_leader(Epoch settled_epoch) {
  const std::vector<DeltaId>& assigned = context_.session.get_admission().roll_forwards;
  abort_units([&](const Unit& unit) {
    if (!unit.commit.is_roll_forward) return unit.commit.prepare_epoch < settled_epoch;
    return !std::ranges::binary_search(assigned, DeltaId{unit.row, unit.commit.entries.front().version});
  });
  for (auto& [sequence, unit] : units_) request_commit_if_ready(unit);
  resend_lost_prepares();
  failed_holders_ =
      find_awaited_holders(context_.get_timing().eviction_timeout) - context_.session.get_readable();
  if (!assigned.empty()) start_roll_forwards();
}

void Replicator::start_roll_forwards() {
  absl::btree_set<RowKey> started_rows;
  for (const auto& [sequence, unit] : units_) {
    for (const CommitEntry& entry : unit.commit.entries) started_rows.insert(entry.row);
  }
  absl::btree_map<DeltaId, std::vector<RowDelta>> deltas_by_anchor;
  for (DeltaId id : context_.session.get_admission().roll_forwards) {
    std::optional<RowDelta> delta = receiver_.find_row_delta(id);
    // The leader has counted the reply of an earlier process. A new session corrects that.
    if (!delta) return context_.environment.network.close(context_.session.get_leader_connection());
    if (started_rows.contains(id.row)) continue;
    if (delta->anchor_table != 0) id.row.table = delta->anchor_table;
    deltas_by_anchor[id].push_back(*std::move(delta));
  }
  for (auto& [anchor, deltas] : deltas_by_anchor) {
    BATCHSTORE_PROBE("recovery.delta_rolled_forward");
    const RowKey row = deltas.front().row;
    // Lookups wait for these rows, and after single-row writes the primary has no stream to their holders.
    start_unit(row, deltas, true, [](Outcome) {}).may_use_datagrams =
        deltas_by_anchor.size() <= PrepareLinks::kMaxUnansweredDatagrams;
  }
}

void Replicator::handle_disconnect(Position holder) {
  links_.handle_disconnect(holder);
  forwarder_.handle_disconnect(holder);
  for (auto& [sequence, unit] : units_) {
    if (forwarder_selector_.get_forwarder(holder) == holder)
      resend_directly(unit, forwarder_selector_.select_row(unit.forwarded_recipients, holder));
    if (unit.commit.synced_holders.contains(holder)) continue;
    unit.recipients.erase(holder);
    schedule_resend();
  }
}

Duration Replicator::get_prepare_delay() const {
  const auto oldest =
      std::ranges::find_if(units_, [](const auto& entry) { return !entry.second.is_requested; });
  return oldest == units_.end() ? Duration{} : context_.get_time() - oldest->second.start_time;
}

PositionSet Replicator::get_stalled_holders() const {
  return find_awaited_holders(
      std::max(context_.get_timing().get_blocking_timeout(), get_prepare_delay() / kFailureDelayFactor));
}

bool Replicator::awaits_eviction(const RowKey& row) const {
  return has_overdue_eviction() &&
         (context_.state.get_tables().get_holders(row) & failed_holders_ & context_.state.get_active())
                 .size() > context_.session.get_admission().skip_limit;
}

PositionSet Replicator::find_awaited_holders(Duration min_duration) const {
  const Duration stall_time = context_.get_time() - min_duration;
  PositionSet stalled;
  for (const auto& [sequence, unit] : units_) {
    if (unit.start_time > stall_time) break;
    if (unit.is_requested) continue;
    PositionSet awaited = unit.holders - unit.commit.synced_holders;
    // The cause may be the holder's forwarder, unless the leader has found the holder slow too.
    PositionSet indirect = unit.forwarded_recipients;
    if (unit.bypass_time > stall_time) indirect |= unit.bypassed_holders;
    indirect &= context_.session.get_readable();
    for (const Position holder : indirect) {
      const Position forwarder = forwarder_selector_.get_forwarder(holder);
      if (forwarder != holder && forwarder != context_.state.get_position()) awaited.erase(holder);
    }
    stalled |= awaited;
  }
  stalled.erase(context_.state.get_position());
  return stalled & context_.state.get_active();
}

}  // namespace batchstore
