// A server's durable state: a ReplicaState whose every change is logged in the symbol store.
#pragma once

#include <deque>
#include <memory>

#include "protocol/disk_state.h"
#include "server/state/replica_state.h"
#include "storage/symbol_store.h"

namespace batchstore {

class Replica : private StoreObserver {
 public:
  // `on_failure` runs when the disk fails.
  Replica(const ServerEnvironment& environment, absl::AnyInvocable<void(const absl::Status&)> on_failure);

  // Recovers the state. If the store is damaged, it starts an empty one beside it, and the leader then has
  // the server rebuild that like any empty disk.
  absl::Status open();

  ReplicaState& get_state() { return *state_; }
  const ReplicaState& get_state() const { return *state_; }
  SymbolStore& get_store() { return *store_; }

  template <typename Record>
  void log_record(const Record& record) {
    store_->append_record(wire::get_encoded_size(Record::kType, record),
                          [&](std::byte* output) { wire::encode_into(output, Record::kType, record); });
    state_->apply_record(record);
  }

  void adopt_view(const GroupView& view, const Catalog& catalog);
  // For a server that is out or has no position, and so gets no views: drops the tables that `catalog` lacks.
  void adopt_catalog(const Catalog& catalog);
  // Logs the leader's commits and indexes. They become durable with the next sync, which this forces only
  // at the start of an epoch, at the limit `unstable_commits`, or after a delay.
  void log_progress(const ProgressRecord& record);
  void log_table_completion(TableId table);
  bool lacks_durable_table() const;
  bool has_caught_up(const TableEntry& table) const;
  // Records that the current catch-up has requested the transfers of all outdated stripes below `end_stripe`.
  // Its first calls must name all of its tables at once.
  void set_compared_stripes(TableId table, StripeId end_stripe);
  // Returns whether the stripe's stored symbol and retained deltas have every commit, unless its repair or
  // transfer is pending.
  bool is_stripe_compared(const TableEntry& table, StripeId stripe) const;
  // Replaces a stored symbol, and retires the deltas that it contains. Only for SnapshotSymbols.
  // Returns false, with no effect, if its index page is unreadable.
  [[nodiscard]] bool write_symbol(const TableEntry& table, StripeId stripe, Bytes symbol);
  void finish_oldest_restore();
  // Folds and repairs pause while this holds, which bounds the log and the symbols that are not yet written.
  bool is_write_buffer_full() const {
    return store_->get_buffered_bytes() > kMaxBufferedBytes || store_->is_log_full();
  }

  DiskState get_disk_state() const;
  // Returns whether the group's writes must wait while folds and a checkpoint free disk space.
  bool needs_write_pause() const;
  // Returns the bytes of further deltas that the disk can take now, with the copies that snapshots may need.
  uint64_t get_burst_bytes() const;
  // Folds that copy symbols for snapshots wait unless this holds.
  bool has_space_for_copies() const;

  void sync(Callback on_durable);
  CommitIndex get_durable_index() const { return durable_index_; }
  // Returns the stamp as of the last sync, or 0 unless the server has completed its catch-up.
  LogStamp get_durable_stamp() const {
    return state_->get_member().state == MemberState::kInSync ? durable_stamp_ : LogStamp{};
  }
  // Returns the age of the oldest unfinished sync, or by how much another disk operation is overdue.
  Duration get_sync_delay() const;
  // Returns the moving average of the syncs' durations, or 0 if none has ended for `delta_retention`.
  Duration get_sync_latency() const;

 private:
  static constexpr uint64_t kMaxBufferedBytes = uint64_t{16} << 20U;

  struct Sync {
    Duration start_time{};
    CommitIndex complete_index = 0;
    LogStamp log_stamp = 0;
    Callback on_durable;
  };

  void begin_replay() override;
  void replay_record(Bytes record) override;
  // Refuses another server's directory, if enough of it is readable to tell, and unknown records.
  absl::Status check_replayed_records() override;
  uint64_t get_pending_bytes() const override { return state_->get_ledger().get_retained_bytes(); }
  RecordSource capture_records() override { return state_->capture_records(); }
  void on_store_failure(const absl::Status& cause) override { on_failure_(cause); }

  void reconcile_tables();
  // Returns whether the disk is full, but may be so only because other servers on it have not freed their
  // transient files yet.
  bool awaits_shared_space() const;

  const ServerEnvironment& environment_;
  absl::AnyInvocable<void(const absl::Status&)> on_failure_;
  std::unique_ptr<ReplicaState> state_;
  std::unique_ptr<SymbolStore> store_;
  std::unique_ptr<Timer> progress_timer_;
  std::deque<Sync> syncs_;  // Unfinished.
  Buffer absorb_record_;    // Keeps its memory between calls of write_symbol.
  Duration sync_latency_{};
  // Of the syncs since the write thread was last seen without a long job.
  mutable Duration max_sync_duration_{};
  Duration last_sync_end_time_{};
  CommitIndex durable_index_ = 0;
  LogStamp durable_stamp_ = 0;
  absl::btree_set<TableId> unsynced_tables_;  // Their completion is logged, but a power loss would undo it.
  absl::btree_multiset<TableId> unsynced_restore_sources_;  // Likewise, for the end of a restore from them.
  Epoch compared_epoch_ = 0;  // The joined epoch that compared_end_stripes_ belongs to.
  absl::btree_map<TableId, StripeId> compared_end_stripes_;
  mutable std::optional<Duration> shared_space_deadline_;  // Set while the disk is full.
  const uint64_t neighbor_count_;
  mutable Duration shared_burst_end_time_{};  // Until then, the neighbors may hold transient files.
  uint64_t max_snapshot_count_ = 0;           // Of one table.
  bool has_unknown_record_ = false;
};

}  // namespace batchstore
