#include "server/replica_state.h"

#include "server/version1_records.h"

namespace batchstore {
namespace {

template <typename Record>
bool replay_if_type(ReplicaState& state, Bytes encoded) {
  Record record;
  if (static_cast<RecordType>(encoded[0]) != Record::kType || !wire::decode(encoded.subspan(1), record)) {
    return false;
  }
  if constexpr (requires { migrate_record(record); }) {
    state.apply_record(migrate_record(record));
  } else {
    state.apply_record(record);
  }
  return true;
}

template <typename... Records>
bool replay_any(ReplicaState& state, Bytes encoded) {
  return !encoded.empty() && (replay_if_type<Records>(state, encoded) || ...);
}

}  // namespace

ReplicaState::ReplicaState(const ServerEnvironment& environment)
    : environment_(environment),
      tables_(environment.layout),
      ledger_(environment.config.limits.remembered_writes) {}

std::optional<Position> ReplicaState::find_own_position(const GroupView& view) const {
  for (size_t position = 0; position < view.members.size(); ++position) {
    if (view.members[position].server == environment_.id) return static_cast<Position>(position);
  }
  return std::nullopt;
}

bool ReplicaState::lacks_table() const {
  return std::any_of(tables_.get_entries().begin(), tables_.get_entries().end(), [&](const auto& entry) {
    return has_imported_rows(entry.second.spec.state) && !is_table_complete(entry.second);
  });
}

void ReplicaState::apply_record(const ViewRecord& record) {
  const Position position = find_own_position(record.view).value();
  const Member& member = record.view.members[position];
  const bool has_moved = view_.epoch != 0 && position != position_;
  const bool has_rejoined = member.joined_epoch != member_.joined_epoch;
  view_ = record.view;
  position_ = position;
  member_ = member;
  in_sync_ = view_.get_positions(MemberState::kInSync);
  unreachable_ = view_.get_positions(MemberState::kUnreachable);
  active_ = in_sync_ | view_.get_positions(MemberState::kCatchingUp);
  tables_.set_catalog(record.catalog);

  if (has_rejoined) ledger_.get_history().forget_through(make_stamp(member.joined_epoch, 0));
  const auto is_gone = [&](TableId table) { return has_moved || tables_.find_table(table) == nullptr; };
  absl::erase_if(complete_tables_, is_gone);
  ledger_.erase_deltas([&](const RowKey& row, const Delta& delta) {
    // The leader ignores the deltas of a member that is catching up, so nothing would resolve these.
    const bool is_unresolvable = member.state == MemberState::kCatchingUp && delta.index == 0;
    return is_unresolvable || is_gone(row.table);
  });
  if (member.state == MemberState::kInSync) mark_unchecked_deltas_unstable();
}

// A leader that has not heard of this server's stable index accepts an old disk without the deltas that the
// index covers. Only their report makes that disk's server repair them.
void ReplicaState::mark_unchecked_deltas_unstable() {
  const bool was_unreachable = !is_active_since(member_, stable_index_);
  ledger_.mark_unstable([&](const RowKey& row, const Delta& delta) {
    for (const Position holder : tables_.get_holders(row) & (in_sync_ | unreachable_)) {
      if (get_required_index(view_.members[holder], stable_index_) < delta.index) return true;
    }
    return was_unreachable;
  });
}

void ReplicaState::apply_record(const ProgressRecord& record) {
  for (const CommitEntry& entry : record.commits) ledger_.mark_committed(entry);
  applied_index_ = std::max(applied_index_, record.applied_index);
  stable_index_ = std::max(stable_index_, record.stable_index);
  // An index from an earlier epoch says nothing about the members that have returned since.
  if (get_stamp_epoch(record.stable_index) != view_.epoch) return;
  ledger_.mark_stable(record.stable_index, environment_.runtime.get_time(), [&](const RowKey& row) {
    return !unreachable_.empty() && tables_.get_holders(row).intersects(unreachable_);
  });
}

void ReplicaState::apply_record(const DeltaRecord& record) {
  ledger_.restore_delta(record.row, record.delta, environment_.runtime.get_time());
}

void ReplicaState::apply_record(const HistoryRecord& record) {
  ledger_.get_history().forget_through(record.forgotten_index);
  for (const WriteHistory::Entry& entry : record.entries) ledger_.get_history().add_entry(entry);
}

bool ReplicaState::replay_record(Bytes record) {
  if (!identity_) return replay_any<IdentityRecord, version1::IdentityRecord>(*this, record);
  if (identity_->format_version != kRecordFormatVersion || identity_->server != environment_.id) return false;
  return replay_any<PrepareRecord, ProgressRecord, AbsorbRecord, DeltaRecord, ViewRecord, TableCompleteRecord,
                    CaughtUpRecord, HistoryRecord, version1::ViewRecord>(*this, record);
}

void ReplicaState::write_snapshot(absl::FunctionRef<void(Bytes)> emit_record) {
  if (identity_) emit_record(encode_record(*identity_));
  if (view_.epoch == 0) return;
  emit_record(encode_record(ViewRecord{view_, tables_.get_catalog()}));
  emit_record(encode_record(ProgressRecord{{}, applied_index_, stable_index_}));
  emit_record(encode_record(CaughtUpRecord{caught_up_epoch_}));
  for (const TableId table : complete_tables_) emit_record(encode_record(TableCompleteRecord{table}));
  const WriteHistory& history = ledger_.get_history();
  emit_record(encode_record(HistoryRecord{history.get_forgotten_index(),
                                          {history.get_entries().begin(), history.get_entries().end()}}));
  ledger_.visit_all_deltas([&](const RowKey& row, const Delta& delta) {
    emit_record(encode_record(DeltaRecord{row, delta}));
  });
}

}  // namespace batchstore
