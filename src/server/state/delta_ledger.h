// All deltas that a server retains apart from its stored symbols, and what it must still do with them.
// Pure: Replica logs each change, and repeats it when it replays the log.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "node/table_directory.h"
#include "server/state/log_records.h"

namespace batchstore {

// The deltas of one log record. They share their memory, which is freed when the ledger has erased them all.
struct DeltaBatch {
  absl::InlinedVector<Delta, 1> deltas;  // Never reallocated.
  AppliedWrites writes;
  std::unique_ptr<std::byte[]> bytes;  // NOLINT(*-avoid-c-arrays): unlike a Buffer, it is not zeroed.
  size_t retained_count = 0;
  uint64_t allocated_bytes = 0;  // Both as in DeltaLedger::get_retained_bytes.
  uint64_t retained_bytes = 0;
  size_t index = 0;          // In DeltaLedger::batches_.
  bool is_unstable = false;  // It is in DeltaLedger::unstable_batches_.
};

class DeltaLedger {
 public:
  using RowPredicate = absl::FunctionRef<bool(const RowKey&)>;
  using DeltaVisitor = absl::FunctionRef<void(const RowKey&, const Delta&)>;
  // Committed deltas, in order of Delta::last_index.
  using CommitSet = absl::btree_set<std::pair<CommitIndex, DeltaId>>;

  // A delta's share of its batch, of a checkpoint's copy, and of the indexes.
  static constexpr uint64_t kOverheadBytes = 400;

  // The deltas at one time. It may be read and destroyed on another thread.
  struct Capture {
    void visit_records(absl::FunctionRef<void(const DeltaRecord&)> visit) const;

    std::vector<std::shared_ptr<DeltaBatch>> batches;
    std::vector<std::pair<const Delta*, DeltaProgress>> deltas;
  };

  explicit DeltaLedger(size_t deduplication_capacity) : history_(deduplication_capacity) {}

  // Adds each delta as pending, or gives the known one of its version its bytes and prepare epoch. Skips a
  // delta if another version has been committed on its base.
  void add_prepared(const PrepareRecord& record);
  // Discards the pending deltas that the commit supersedes. The delta is missing if it was not prepared here.
  void mark_committed(const CommitEntry& entry);
  // Marks the deltas last announced at or before `index` as stable, except those of rows that `is_blocked`.
  void mark_stable(CommitIndex index, Duration now, RowPredicate is_blocked);
  // The stored symbol of `stripe` now has these versions, by slot.
  void absorb_versions(StripeKey stripe, std::span<const Version> versions);
  void restore_delta(const DeltaRecord& record, Duration now);
  void erase_deltas(absl::FunctionRef<bool(const RowKey&, const Delta&)> should_erase);
  // Erases the pending deltas prepared before `settled_epoch`, in the rows that `is_open`.
  void erase_aborted_deltas(Epoch settled_epoch, RowPredicate is_open);

  bool has_deltas(StripeKey stripe) const { return stripes_.contains(stripe); }
  const Delta* find_delta(const DeltaId& id) const;
  // Returns the row's record at its newest committed version, or no bytes unless that is a retained image.
  // Requires that the row's table has no unfinished restore.
  Bytes find_newest_image(const RowKey& row) const;
  bool has_committed_delta(const RowKey& row) const;
  // Returns whether add_prepared would drop the delta, because another one is committed on its base.
  bool is_superseded(const DeltaId& id, Version base_version) const;
  // Visits the deltas of stripes `first` to `last`, inclusive.
  void visit_deltas(StripeKey first, StripeKey last, DeltaVisitor visit) const;
  void visit_all_deltas(DeltaVisitor visit) const;
  Capture capture_deltas() const;
  // Hints that calls for the rows get_row(0) to get_row(row_count - 1) follow, so that their cache misses
  // overlap. The slot kEverySlot stands for a stripe's rows, with their deltas' bytes.
  void prefetch_rows(size_t row_count, absl::FunctionRef<RowKey(size_t)> get_row) const;
  static constexpr uint32_t kEverySlot = kMaxSlots;
  // prefetch_rows ignores further rows, whose memory would not stay in the CPU's cache.
  static constexpr size_t kMaxPrefetchedRows = 512;
  const CommitSet& get_missing_commits() const { return missing_commits_; }
  bool has_missing_delta(const RowKey& row) const;
  // Returns the highest index of a delta that has been erased after its fold.
  CommitIndex get_retired_index() const { return retired_index_; }

  // Advances each row of the stored `symbol` to its version at `read_index`, or to its pin if that is newer.
  // A row that is already newer stays. Returns false if a delta is not here.
  bool advance_to_read_index(const TableEntry& table, StripeId stripe, CommitIndex read_index,
                             std::span<const Pin> pins, MutableBytes symbol) const;
  // Likewise, to each row's newest committed version from before `epoch`.
  bool advance_before_epoch(const TableEntry& table, StripeId stripe, Epoch epoch, MutableBytes symbol) const;
  // Likewise, to each row's newest version that has been stable since `time`.
  bool advance_to_stable(const TableEntry& table, StripeId stripe, Duration time, MutableBytes symbol) const;
  // Yields what advance_to_stable would, without the stored symbol. Returns false, with `symbol` unchanged,
  // unless that is an image which the stored symbol certainly lacks.
  bool build_stable_symbol(const TableEntry& table, StripeId stripe, Duration time,
                           MutableBytes symbol) const;

  // Removes and returns a stripe that has waited for a fold since `time`. Call finish_fold afterwards.
  std::optional<StripeKey> pop_fold(Duration time);
  // Remaining stable deltas wait from `now`, or if `is_urgent`, from when the last of them became stable.
  // Those that keep a mostly erased batch allocated move to a batch of their own.
  void finish_fold(StripeKey stripe, Duration now, bool is_urgent = false);
  // Returns how many stripes have waited for a fold since `time`.
  size_t count_folds(Duration time) const;

  // Returns the memory that the deltas take.
  uint64_t get_retained_bytes() const { return retained_bytes_; }
  WriteHistory& get_history() { return history_; }
  const WriteHistory& get_history() const { return history_; }

 private:
  struct StripeHash {
    size_t operator()(StripeKey key) const { return mix_bits(key.stripe + (uint64_t{key.table} << 40U)); }
  };
  struct StripeDeltas {
    bool awaits_fold = false;
    absl::InlinedVector<DeltaChain, 1> rows;  // None is empty.
  };
  using Stripes = absl::flat_hash_map<StripeKey, StripeDeltas, StripeHash>;

  const DeltaChain* find_chain(const RowKey& row) const;
  // Returns a batch with copies of `deltas`, none of which is retained yet. Call release_if_empty afterwards.
  DeltaBatch& create_batch(std::span<const RowDelta> deltas, const DeltaProgress& progress);
  void release_if_empty(DeltaBatch& batch);
  // Returns the chain of `row`, which the caller must not leave empty.
  DeltaChain& open_chain(const RowKey& row);
  void add_prepared_delta(Delta& prepared);
  void retain_delta(DeltaChain& chain, Delta& delta);
  // For a delta that has left its chain. May free it.
  void release_delta(Delta& delta);
  // Replaces `delta`, which has its bytes, by a copy in a new batch. May free it.
  void move_to_own_batch(DeltaChain& chain, Delta& delta);
  void track_commit(const Delta& delta);
  // Erases the deltas of `stripe` that `should_erase`, and those that are both stable and absorbed.
  void erase_in_stripe(Stripes::iterator stripe, absl::FunctionRef<bool(const Delta&)> should_erase);
  void visit_stripe(StripeKey stripe, DeltaVisitor visit) const;
  void queue_fold(Stripes::iterator stripe, Duration time);
  bool advance_rows(const TableEntry& table, StripeId stripe, MutableBytes symbol,
                    absl::FunctionRef<Version(const DeltaChain&)> get_target) const;

  Stripes stripes_;
  std::vector<std::shared_ptr<DeltaBatch>> batches_;           // Those with retained deltas.
  std::vector<std::shared_ptr<DeltaBatch>> unstable_batches_;  // They include all CommitState::kCommitted.
  mutable std::vector<StripeKey> sorted_stripes_;  // The keys of stripes_, or empty after a change.
  CommitSet missing_commits_;
  // By the time from which they wait. All stripes that become stable together have one entry.
  absl::btree_map<Duration, std::vector<StripeKey>> fold_queue_;
  WriteHistory history_;
  uint64_t retained_bytes_ = 0;
  CommitIndex retired_index_ = 0;
  Epoch oldest_pending_epoch_ = 0;  // A lower bound.
};

}  // namespace batchstore
