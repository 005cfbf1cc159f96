#include "server/state/replica_state.h"

#include "server/state/version1_records.h"
#include "server/state/version2_records.h"

namespace batchstore {
namespace {

// Bounds the temporary memory of a checkpoint.
constexpr size_t kMaxHistoryRecordEntries = 1024;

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
      tables_(environment.layout, environment.config.own_pool),
      ledger_(environment.config.limits.deduplication_capacity) {}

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

CommitIndex ReplicaState::get_complete_index() const {
  const DeltaLedger::CommitSet& missing = ledger_.get_missing_commits();
  return missing.empty() ? applied_index_ : std::min<CommitIndex>(applied_index_, missing.begin()->first - 1);
}

bool ReplicaState::is_primary(const RowKey& row) const {
  const TableEntry* table = tables_.find_visible_table(row.table);
  return table != nullptr &&
         find_primary(*environment_.layout, table->placement.get_pattern(row.stripe),
                      static_cast<Slot>(row.slot), in_sync_ | unreachable_, lagging_) == position_;
}

void ReplicaState::apply_record(const ViewRecord& record) {
  const GroupView previous = std::exchange(view_, record.view);
  log_stamp_ = std::max<LogStamp>(log_stamp_, make_stamp(view_.epoch, 0));
  // The leader that wrote the view may not have heard of this server's stable index.
  for (size_t other = 0; other < previous.members.size(); ++other) {
    CommitIndex& required_index = view_.members[other].required_index;
    required_index = std::max(required_index, get_required_index(previous.members[other], stable_index_));
  }
  const Position position = find_own_position(view_).value();
  const bool has_moved = std::exchange(position_, position) != position && previous.epoch != 0;
  const bool has_rejoined = view_.members[position].joined_epoch != member_.joined_epoch;
  member_ = view_.members[position];
  in_sync_ = view_.get_positions(MemberState::kInSync);
  active_ = view_.get_active_positions();
  lagging_ = view_.get_lagging_positions();
  const PositionSet unreachable = view_.get_positions(MemberState::kUnreachable);
  if (std::exchange(unreachable_, unreachable) != unreachable || view_.term != previous.term ||
      view_.epoch != previous.epoch + 1) {
    stability_epoch_ = view_.epoch;
  }
  tables_.set_catalog(record.catalog);

  if (has_moved) ledger_.get_history().clear_entries();
  if (has_rejoined) ledger_.get_history().truncate_through(make_stamp(member_.joined_epoch, 0));
  const auto is_gone = [&](TableId table) { return has_moved || tables_.find_table(table) == nullptr; };
  absl::erase_if(complete_tables_, is_gone);
  apply_restores(previous, has_rejoined);
  std::erase_if(unfinished_restores_, [&](const RestoreCut& cut) { return is_gone(cut.table); });
  ledger_.erase_deltas([&](const RowKey& row, const Delta& delta) {
    // The other holders may have decided and folded these. The catch-up finds those that have committed.
    return is_gone(row.table) || (has_rejoined && (delta.is_pending() || delta.is_missing()));
  });
}

void ReplicaState::apply_restores(const GroupView& previous, bool has_rejoined) {
  for (const RestoreCut& cut : view_.restore_cuts) {
    const bool is_new = cut.end_epoch > previous.epoch;
    if (!cut.is_final || !(is_new || has_rejoined)) continue;
    if (is_new) unfinished_restores_.push_back(cut);
    // A server that was out may have missed an earlier restore, and an old disk sees this cut before it
    // rejoins. Its catch-up finds the versions that are not rolled back.
    ledger_.erase_deltas([&](const RowKey& row, const Delta& delta) {
      return row.table == cut.table && (has_rejoined || get_stamp_epoch(delta.version) >= cut.first_epoch) &&
             get_stamp_epoch(delta.version) < cut.end_epoch;
    });
  }
}

void ReplicaState::apply_record(const PrepareRecord& record) {
  if (static_cast<uint32_t>(log_stamp_) != UINT32_MAX) ++log_stamp_;
  ledger_.add_prepared(record);
}

void ReplicaState::apply_commits(std::span<const ProgressRecord::Commit> commits) {
  ledger_.prefetch_rows(commits.size(), [&](size_t index) { return commits[index].row; });
  for (const auto& [row, base_version, version, index] : commits) {
    // A heartbeat can repeat an entry whose delta has been folded since. It must not become missing below the
    // reported durable index. Only a rejoin discards what entries have announced.
    if (index <= applied_index_ && get_stamp_epoch(index) >= member_.joined_epoch) continue;
    ledger_.mark_committed({.row = row, .base_version = base_version, .version = version, .index = index});
  }
}

void ReplicaState::apply_record(const ProgressRecord& record) {
  const std::span commits(record.commits);
  for (size_t offset = 0; offset < commits.size(); offset += DeltaLedger::kMaxPrefetchedRows)
    apply_commits(
        commits.subspan(offset, std::min(commits.size() - offset, DeltaLedger::kMaxPrefetchedRows)));
  ledger_.erase_aborted_deltas(record.aborted_epoch, [](const RowKey&) { return true; });
  applied_index_ = std::max(applied_index_, record.applied_index);
  stable_index_ = std::max(stable_index_, record.stable_index);
  if (get_stamp_epoch(record.stable_index) < stability_epoch_) return;
  ledger_.mark_stable(record.stable_index, environment_.runtime.get_time(), [&](const RowKey& row) {
    return !unreachable_.empty() && tables_.get_holders(row).intersects(unreachable_);
  });
}

void ReplicaState::apply_record(const DeltaRecord& record) {
  ledger_.restore_delta(record, environment_.runtime.get_time());
}

void ReplicaState::apply_record(const HistoryRecord& record) {
  WriteHistory& history = ledger_.get_history();
  history.truncate_through(record.truncated_index);
  for (const WriteHistory::Entry& entry : record.entries) history.add_entry(entry);
  for (const WriteHistory::Fingerprint fingerprint : record.fingerprints)
    history.add_fingerprint(fingerprint);
}

bool ReplicaState::replay_record(Bytes record) {
  if (!identity_) return replay_any<IdentityRecord, version1::IdentityRecord>(*this, record);
  if (identity_->format_version != kRecordFormatVersion || identity_->server != environment_.id) return false;
  return replay_any<PrepareRecord, ProgressRecord, AbsorbRecord, DeltaRecord, ViewRecord, TableCompleteRecord,
                    CaughtUpRecord, RestoresRecord, HistoryRecord, LogStampRecord, version1::ViewRecord,
                    version1::PrepareRecord, version1::ProgressRecord, version1::DeltaRecord,
                    version2::PrepareRecord, version2::ProgressRecord, version2::DeltaRecord,
                    version2::HistoryRecord>(*this, record);
}

void ReplicaState::emit_small_records(RecordSink emit_record) const {
  if (identity_) emit_record(encode_record(*identity_));
  if (view_.epoch == 0) return;
  emit_record(encode_record(ViewRecord{view_, tables_.get_catalog()}));
  emit_record(encode_record(ProgressRecord{.applied_index = applied_index_, .stable_index = stable_index_}));
  emit_record(encode_record(RestoresRecord{unfinished_restores_}));
  emit_record(encode_record(LogStampRecord{log_stamp_}));
  emit_record(encode_record(CaughtUpRecord{caught_up_epoch_}));
  for (const TableId table : complete_tables_) emit_record(encode_record(TableCompleteRecord{table}));
}

RecordSource ReplicaState::capture_records() const {
  std::vector<Buffer> small_records;
  emit_small_records([&](Bytes record) { small_records.emplace_back(record.begin(), record.end()); });
  const WriteHistory& history = ledger_.get_history();
  return [small_records = std::move(small_records), truncated_index = history.get_truncated_index(),
          entries = history.get_entries(), fingerprints = history.get_fingerprints(),
          deltas = ledger_.capture_deltas()](RecordSink emit_record) {
    for (const Buffer& record : small_records) emit_record(record);
    if (small_records.size() <= 1) return;  // The server has no view yet.
    Buffer encoded;
    const auto emit_encoded = [&]<typename Record>(const Record& record) {
      encode_record(record, encoded);
      emit_record(encoded);
    };
    for (size_t offset = 0; offset <= std::max(entries.size(), fingerprints.size());
         offset += kMaxHistoryRecordEntries) {
      emit_encoded(HistoryRecord{truncated_index, entries.list_entries(offset, kMaxHistoryRecordEntries),
                                 fingerprints.list_entries(offset, kMaxHistoryRecordEntries)});
    }
    deltas.visit_records(emit_encoded);
  };
}

}  // namespace batchstore
