#include "server/write/delta_receiver.h"

#include "common/bytes.h"

namespace batchstore {

bool DeltaReceiver::is_intact(const RowDelta& delta) const {
  const TableEntry* table = context_.state.get_tables().find_table(delta.row.table);
  return (delta.is_image ? delta.version >= delta.base_version : delta.version > delta.base_version) &&
         (table == nullptr || delta.bytes.size() == table->record_bytes) &&
         (!delta.is_image || context_.environment.layout->get_parameters().is_replicated);
}

bool DeltaReceiver::can_accept(const DeltaUnit& unit, CommitIndex sender_index) const {
  const ReplicaState& state = context_.state;
  if (!context_.session.is_fenced() || !context_.session.has_checked_disk() ||
      !state.get_member().is_active() || unit.epoch < state.get_view().term) {
    BATCHSTORE_PROBE("server.prepare_fenced_out");
    return false;
  }
  if (unit.epoch < context_.session.get_aborted_epoch()) {
    BATCHSTORE_PROBE("server.settled_prepare_refused");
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

bool DeltaReceiver::handle_prepare(const Prepare& prepare, ReplyCallback on_reply) {
  PrepareReply refusal{{.reachable_epoch = context_.state.get_member().reachable_epoch},
                       prepare.is_datagram,
                       !prepare.reply_ids.empty()};
  if (refusal.has_reply_ids && prepare.reply_ids.size() != prepare.units.size()) return false;
  PrepareReply reply = refusal;
  reply.answer.is_durable = true;
  std::vector<DeltaId> new_deltas;
  bool is_well_formed = true;
  for (size_t unit_index = 0; unit_index < prepare.units.size(); ++unit_index) {
    is_well_formed =
        decode_with_hash(prepare.units[unit_index], unit_) &&
        std::ranges::all_of(unit_.deltas, [&](const RowDelta& delta) { return is_intact(delta); });
    if (!is_well_formed) break;
    context_.state.get_ledger().prefetch_rows(unit_.deltas.size(),
                                              [&](size_t index) { return unit_.deltas[index].row; });
    const bool is_accepted = can_accept(unit_, prepare.applied_index);
    (is_accepted ? reply : refusal)
        .answer.sequences.push_back(reply.has_reply_ids ? prepare.reply_ids[unit_index] : unit_.sequence);
    if (is_accepted) add_to_record(unit_, prepare.applied_index, new_deltas);
  }
  log_record();
  if (!is_well_formed) return false;
  if (!refusal.answer.sequences.empty()) on_reply(refusal);
  if (reply.answer.sequences.empty()) return true;
  unsynced_replies_.push_back({std::move(reply), std::move(on_reply), std::move(new_deltas)});
  replica_.sync([this] {
    UnsyncedReply synced = std::move(unsynced_replies_.front());
    unsynced_replies_.pop_front();
    synced.reply.answer.durable_stamp = replica_.get_durable_stamp();
    synced.on_reply(synced.reply);
  });
  return true;
}

bool DeltaReceiver::handle_prepare(ConnectionId connection, const Prepare& prepare) {
  return handle_prepare(prepare, [this, connection](const PrepareReply& reply) {
    if (!reply.answers_datagram ||
        !try_send_control_datagram(context_.environment.network, connection, reply))
      context_.send(connection, reply);
  });
}

absl::btree_set<DeltaId> DeltaReceiver::refuse_unsynced_prepares() {
  absl::btree_set<DeltaId> deltas;
  for (UnsyncedReply& unsynced : unsynced_replies_) {
    unsynced.reply.answer.is_durable = false;
    deltas.insert(unsynced.new_deltas.begin(), unsynced.new_deltas.end());
  }
  return deltas;
}

void DeltaReceiver::log_record() {
  if (record_.deltas.empty()) return;
  replica_.log_record(record_);
  for (const RowDelta& delta : record_.deltas) {
    const Delta* logged = context_.state.get_ledger().find_delta({delta.row, delta.version});
    BATCHSTORE_CHECK(logged != nullptr && !logged->bytes.empty());  // I1.
  }
  record_.deltas.clear();
}

void DeltaReceiver::add_to_record(DeltaUnit& unit, CommitIndex sender_index,
                                  std::vector<DeltaId>& new_deltas) {
  const auto is_roll_forward = [&](const RowDelta& delta) {
    return get_stamp_epoch(delta.version) != unit.epoch;
  };
  // The unit may have committed without this holder, and a repair may have decoded it since.
  const bool may_be_absorbed = sender_index < repairer_.get_newest_read_index() ||
                               unit.epoch < context_.session.get_first_epoch() ||
                               std::ranges::any_of(unit.deltas, is_roll_forward);
  if (record_.epoch != unit.epoch || record_.may_be_absorbed != may_be_absorbed) log_record();
  record_.epoch = unit.epoch;
  record_.may_be_absorbed = may_be_absorbed;
  for (RowDelta& delta : unit.deltas) {
    const Delta* known = context_.state.get_ledger().find_delta({delta.row, delta.version});
    const bool has_bytes = known != nullptr && !known->bytes.empty();
    if (has_bytes && known->prepare_epoch >= unit.epoch) {
      BATCHSTORE_PROBE("server.duplicate_prepare");
      continue;
    }
    ++status_.deltas_prepared;
    if (has_bytes) {
      BATCHSTORE_PROBE("server.prepare_logged_without_delta");
      delta.bytes = {};
    } else {
      new_deltas.push_back({delta.row, delta.version});
    }
    record_.deltas.push_back(std::move(delta));
  }
}

bool DeltaReceiver::log_fetched_deltas(Bytes encoded_deltas) {
  PrepareRecord record{.may_be_absorbed = true};
  if (!decode_with_hash(encoded_deltas, record.deltas) ||
      !std::ranges::all_of(record.deltas, [&](const RowDelta& delta) { return is_intact(delta); })) {
    return false;
  }
  if (record.deltas.empty()) return true;
  std::erase_if(record.deltas, [&](const RowDelta& delta) {
    const Delta* known = context_.state.get_ledger().find_delta({delta.row, delta.version});
    return known == nullptr || !known->is_missing();
  });
  if (!record.deltas.empty()) {
    BATCHSTORE_PROBE("server.delta_fetched");
    status_.deltas_fetched += record.deltas.size();
    replica_.log_record(record);
  }
  replica_.sync([] {});
  return true;
}

std::optional<RowDelta> DeltaReceiver::find_row_delta(const DeltaId& id) const {
  const Delta* delta = context_.state.get_ledger().find_delta(id);
  if (delta == nullptr || delta->bytes.empty()) return std::nullopt;
  return delta->make_row_delta();
}

// A version names one value of a row, so the reply is right whatever this server's membership.
bool DeltaReceiver::handle_delta_request(ConnectionId connection, const DeltaRequest& request) const {
  if (request.deltas.size() > kMaxFetchedDeltas) return false;
  DeltaReply reply;
  std::vector<RowDelta> deltas;
  for (const DeltaId& id : request.deltas) {
    std::optional<RowDelta> delta = find_row_delta(id);
    delta ? deltas.push_back(*std::move(delta)) : reply.absent_deltas.push_back(id);
  }
  const Buffer encoded_deltas = encode_with_hash(deltas);
  reply.deltas = encoded_deltas;
  context_.send(connection, reply);
  return true;
}

}  // namespace batchstore
