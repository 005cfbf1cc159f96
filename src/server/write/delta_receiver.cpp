#include "server/write/delta_receiver.h"

#include "common/bytes.h"

namespace batchstore {
namespace {

PrepareRecord::Entry make_record_entry(const RowDelta& delta) {
  return {.row = delta.row,
          .base_version = delta.base_version,
          .version = delta.version,
          .anchor_table = delta.anchor_table,
          .writes = delta.writes,
          .bytes = delta.bytes};
}

}  // namespace

bool DeltaReceiver::is_intact(const RowDelta& delta) const {
  const TableEntry* table = context_.state.get_tables().find_table(delta.row.table);
  return delta.version > delta.base_version &&
         (table == nullptr || delta.bytes.size() == table->record_bytes) &&
         delta.hash == hash_bytes(delta.bytes);
}

bool DeltaReceiver::can_accept(const DeltaUnit& unit, CommitIndex sender_index) const {
  const ReplicaState& state = context_.state;
  if (!context_.session.is_fenced() || !state.get_member().is_active() ||
      unit.epoch < state.get_view().term) {
    BATCHSTORE_PROBE("server.prepare_fenced_out");
    return false;
  }
  // The ledger no longer shows the commits up to this index, so it cannot tell whether they include the unit
  // or supersede it.
  if (sender_index < std::max<CommitIndex>({state.get_ledger().get_retired_index(), initial_stable_index_,
                                            make_stamp(state.get_member().joined_epoch, 0)})) {
    BATCHSTORE_PROBE("server.delayed_prepare_refused");
    return false;
  }
  return std::ranges::all_of(unit.deltas, [&](const RowDelta& delta) {
    // The sender may be right: a restore whose last view has not arrived here rolls that commit back.
    if (state.get_ledger().is_superseded({delta.row, delta.version}, delta.base_version)) {
      BATCHSTORE_PROBE("server.superseded_prepare_refused");
      return false;
    }
    return state.get_tables().get_holders(delta.row).contains(state.get_position());
  });
}

bool DeltaReceiver::handle_prepare(const Prepare& prepare,
                                   absl::AnyInvocable<void(const PrepareReply&)> on_reply) {
  PrepareReply reply{.reachable_epoch = context_.state.get_member().reachable_epoch, .is_durable = true};
  DeltaUnit unit;
  for (const Bytes encoded : prepare.units) {
    if (!wire::decode(encoded, unit) ||
        !std::ranges::all_of(unit.deltas, [&](const RowDelta& delta) { return is_intact(delta); })) {
      return false;
    }
    reply.sequences.push_back(unit.sequence);
    reply.is_durable = reply.is_durable && can_accept(unit, prepare.applied_index);
    if (reply.is_durable) log_unit(unit, prepare.applied_index);
  }
  if (reply.is_durable) {
    replica_.sync([on_reply = std::move(on_reply), reply = std::move(reply)]() mutable { on_reply(reply); });
  } else {
    on_reply(reply);
  }
  return true;
}

void DeltaReceiver::log_unit(const DeltaUnit& unit, CommitIndex sender_index) {
  // The unit may have committed without this holder, and a repair may have decoded it since.
  PrepareRecord record{.epoch = unit.epoch,
                       .may_be_absorbed = sender_index < repairer_.get_newest_read_index() ||
                                          unit.epoch < context_.session.get_first_epoch()};
  for (const RowDelta& delta : unit.deltas) {
    const Delta* known = context_.state.get_ledger().find_delta({delta.row, delta.version});
    const bool has_bytes = known != nullptr && !known->bytes.empty();
    if (has_bytes && known->prepare_epoch >= unit.epoch) {
      BATCHSTORE_PROBE("server.duplicate_prepare");
      continue;
    }
    ++status_.deltas_prepared;
    record.may_be_absorbed |= get_stamp_epoch(delta.version) != unit.epoch;  // A roll-forward.
    record.deltas.push_back(make_record_entry(delta));
    if (has_bytes) {
      BATCHSTORE_PROBE("server.prepare_logged_without_delta");
      record.deltas.back().bytes = {};
    }
  }
  if (!record.deltas.empty()) replica_.log_record(record);
  for (const RowDelta& delta : unit.deltas) {
    const Delta* logged = context_.state.get_ledger().find_delta({delta.row, delta.version});
    BATCHSTORE_CHECK(logged != nullptr && logged->bytes.size() == delta.bytes.size());  // I1.
  }
}

bool DeltaReceiver::log_fetched_deltas(std::span<const RowDelta> deltas) {
  for (const RowDelta& delta : deltas) {
    if (!is_intact(delta)) return false;
    const Delta* known = context_.state.get_ledger().find_delta({delta.row, delta.version});
    if (known == nullptr || !known->is_missing()) continue;
    BATCHSTORE_PROBE("server.delta_fetched");
    ++status_.deltas_fetched;
    replica_.log_record(PrepareRecord{.may_be_absorbed = true, .deltas = {make_record_entry(delta)}});
  }
  if (!deltas.empty()) replica_.sync([] {});
  return true;
}

std::optional<RowDelta> DeltaReceiver::find_row_delta(const DeltaId& id) const {
  const Delta* delta = context_.state.get_ledger().find_delta(id);
  if (delta == nullptr || delta->bytes.empty()) return std::nullopt;
  return RowDelta{.row = id.row,
                  .base_version = delta->base_version,
                  .version = id.version,
                  .writes = delta->writes,
                  .bytes = delta->bytes,
                  .anchor_table = delta->anchor_table,
                  .hash = hash_bytes(delta->bytes)};
}

// A version names one value of a row, so the reply is right whatever this server's membership.
bool DeltaReceiver::handle_delta_request(ConnectionId connection, const DeltaRequest& request) const {
  if (request.deltas.size() > kMaxFetchedDeltas) return false;
  DeltaReply reply;
  for (const DeltaId& id : request.deltas) {
    std::optional<RowDelta> delta = find_row_delta(id);
    delta ? reply.deltas.push_back(*std::move(delta)) : reply.absent_deltas.push_back(id);
  }
  context_.send(connection, reply);
  return true;
}

}  // namespace batchstore
