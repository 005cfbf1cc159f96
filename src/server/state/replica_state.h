// What a server's log describes, as a pure function of its records. The same code applies a record when
// it is first logged and when it is replayed.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <optional>

#include "server/server_environment.h"
#include "server/state/delta_ledger.h"
#include "server/state/log_records.h"
#include "storage/symbol_store.h"

namespace batchstore {

class ReplicaState {
 public:
  explicit ReplicaState(const ServerEnvironment& environment);

  void apply_record(const IdentityRecord& record) { identity_ = record; }
  void apply_record(const ViewRecord& record);
  void apply_record(const PrepareRecord& record);
  void apply_record(const ProgressRecord& record);
  void apply_record(const AbsorbRecord& record) { ledger_.absorb_versions(record.stripe, record.versions); }
  void apply_record(const TableCompleteRecord& record) { complete_tables_.insert(record.table); }
  void apply_record(const CaughtUpRecord& record) { caught_up_epoch_ = record.joined_epoch; }
  void apply_record(const RestoresRecord& record) { unfinished_restores_ = record.unfinished; }
  void apply_record(const DeltaRecord& record);
  void apply_record(const HistoryRecord& record);
  void apply_record(const LogStampRecord& record) { log_stamp_ = record.stamp; }

  // Returns false if `record` is not a record of this format version.
  bool replay_record(Bytes record);
  // Implements StoreObserver::capture_records.
  RecordSource capture_records() const;

  std::optional<Position> find_own_position(const GroupView& view) const;

  const std::optional<IdentityRecord>& get_identity() const { return identity_; }
  const GroupView& get_view() const { return view_; }
  const TableDirectory& get_tables() const { return tables_; }
  DeltaLedger& get_ledger() { return ledger_; }
  const DeltaLedger& get_ledger() const { return ledger_; }
  // The position that the stored symbols belong to. Meaningful once the view's epoch is not 0.
  Position get_position() const { return position_; }
  // The server's entry in the view, or a member in state kOut before the first view.
  const Member& get_member() const { return member_; }
  const PositionSet& get_in_sync() const { return in_sync_; }
  const PositionSet& get_unreachable() const { return unreachable_; }
  const PositionSet& get_active() const { return active_; }
  bool is_primary(const RowKey& row) const;
  CommitIndex get_applied_index() const { return applied_index_; }
  // Returns the applied index, or else the index before the first commit whose bytes are missing.
  CommitIndex get_complete_index() const;
  CommitIndex get_stable_index() const { return stable_index_; }
  LogStamp get_log_stamp() const { return log_stamp_; }
  Epoch get_caught_up_epoch() const { return caught_up_epoch_; }

  // False for an imported table that this server has not received or rebuilt in full. A group that was added
  // later has none of its imported rows.
  bool is_table_complete(const TableEntry& table) const {
    return table.spec.state == TableState::kCreated || complete_tables_.contains(table.spec.get_hash_id()) ||
           std::ranges::count(table.spec.shard_groups, environment_.config.servers[environment_.id].group) ==
               0;
  }

  bool lacks_table() const;

  // Oldest first. Until a restore is finished, its table may have rolled-back versions, and its snapshot's
  // symbols stay.
  const std::vector<RestoreCut>& get_unfinished_restores() const { return unfinished_restores_; }
  bool has_unfinished_restore(TableId table) const {
    return std::ranges::count(unfinished_restores_, table, &RestoreCut::table) != 0;
  }
  // Returns whether a restore has switched `table` to a snapshot since `epoch`.
  bool is_restored_after(TableId table, Epoch epoch) const {
    return std::ranges::any_of(view_.restore_cuts, [&](const RestoreCut& cut) {
      return cut.table == table && cut.is_final && cut.end_epoch > epoch;
    });
  }
  // Returns whether an unfinished restore keeps the symbols of a snapshot that has been dropped.
  bool keeps_dropped_snapshot() const {
    return std::ranges::any_of(unfinished_restores_, [&](const RestoreCut& cut) {
      return get_tables().get_catalog().find_table(cut.snapshot) == nullptr;
    });
  }

 private:
  // Emits the records of a checkpoint that precede the write history and the deltas.
  void emit_small_records(RecordSink emit_record) const;
  void apply_restores(const GroupView& previous, bool has_rejoined);
  void apply_commits(std::span<const ProgressRecord::Commit> commits);

  const ServerEnvironment& environment_;
  std::optional<IdentityRecord> identity_;
  GroupView view_;
  TableDirectory tables_;
  DeltaLedger ledger_;
  absl::btree_set<TableId> complete_tables_;
  std::vector<RestoreCut> unfinished_restores_;
  Position position_ = 0;
  Member member_{.state = MemberState::kOut};
  PositionSet in_sync_;
  PositionSet unreachable_;
  PositionSet active_;
  PositionSet lagging_;
  // The term and the unreachable members have been the same since this epoch. An earlier stable index says
  // nothing about the rows that were closed or blocked then.
  Epoch stability_epoch_ = 0;
  CommitIndex applied_index_ = 0;
  CommitIndex stable_index_ = 0;
  LogStamp log_stamp_ = 0;
  Epoch caught_up_epoch_ = 0;
};

}  // namespace batchstore
