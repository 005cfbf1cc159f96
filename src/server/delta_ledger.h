// All deltas that a server retains apart from its stored symbols, and what it must still do with them.
// Pure: Replica logs each change, and repeats it when it replays the log.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>

#include "node/table_directory.h"
#include "server/delta_chain.h"
#include "server/write_history.h"

namespace batchstore {

class DeltaLedger {
 public:
  explicit DeltaLedger(size_t remembered_writes) : history_(remembered_writes) {}

  void add_prepared(const Prepare& prepare);
  void mark_committed(const CommitEntry& entry);
  // Marks the deltas announced at or before `index` as stable, except those of rows that `is_blocked`.
  void mark_stable(CommitIndex index, Duration now, absl::FunctionRef<bool(const RowKey&)> is_blocked);
  // Reverts mark_stable for the retained deltas that `is_needed`.
  void mark_unstable(absl::FunctionRef<bool(const RowKey&, const Delta&)> is_needed);
  // The stored symbol of `stripe` now has these versions, by slot.
  void absorb_versions(StripeKey stripe, std::span<const Version> versions);
  void restore_delta(const RowKey& row, Delta delta, Duration now);
  void erase_deltas(absl::FunctionRef<bool(const RowKey&, const Delta&)> should_erase);

  bool has_deltas(StripeKey stripe) const { return stripes_.contains(stripe); }
  const Delta* find_pending(const RowKey& row) const;
  // Visits the deltas of stripes `first` to `last`, inclusive.
  void visit_deltas(StripeKey first, StripeKey last,
                    absl::FunctionRef<void(const RowKey&, const Delta&)> visit) const;
  void visit_all_deltas(absl::FunctionRef<void(const RowKey&, const Delta&)> visit) const;

  // Advances each row of the stored `symbol` to its version at `snapshot`, or to its pin if that is newer.
  // A row that is already newer stays. Returns false if a delta is not here.
  bool advance_to_snapshot(const TableEntry& table, StripeId stripe, CommitIndex snapshot,
                           std::span<const Pin> pins, MutableBytes symbol);
  // Likewise, to each row's newest version that has been stable since `time`.
  bool advance_to_stable(const TableEntry& table, StripeId stripe, Duration time, MutableBytes symbol);

  // Removes and returns a stripe that has waited for a fold since `time`. Call finish_fold afterwards.
  std::optional<StripeKey> pop_fold(Duration time);
  // Remaining stable deltas wait from `now`, or if `is_urgent`, from when the last of them became stable.
  void finish_fold(StripeKey stripe, Duration now, bool is_urgent = false);
  // Returns how many stripes have waited for a fold since `time`.
  size_t count_folds(Duration time) const;

  // Returns, once, the stripes that have had a missing delta since the last call.
  std::vector<StripeKey> take_damaged_stripes() { return std::exchange(damaged_stripes_, {}); }

  uint64_t get_retained_bytes() const { return retained_bytes_; }
  WriteHistory& get_history() { return history_; }

 private:
  struct StripeDeltas {
    std::vector<std::pair<Slot, DeltaChain>> rows;
    bool awaits_fold = false;
  };
  struct UnstableCommit {
    CommitIndex index = 0;
    RowKey row;
    Version version = 0;
    auto operator<=>(const UnstableCommit&) const = default;
  };

  // Runs `modify` on the row's chain, keeping retained_bytes_ exact and leaving no empty chain.
  void modify_chain(const RowKey& row, absl::FunctionRef<void(DeltaChain&)> modify);
  void queue_fold(StripeKey stripe, Duration time);
  bool advance_rows(const TableEntry& table, StripeId stripe, MutableBytes symbol,
                    absl::FunctionRef<Version(Slot, const DeltaChain&)> get_target);

  absl::btree_map<StripeKey, StripeDeltas> stripes_;
  absl::btree_set<UnstableCommit> unstable_commits_;
  std::deque<std::pair<Duration, StripeKey>> fold_queue_;
  std::vector<StripeKey> damaged_stripes_;
  WriteHistory history_;
  uint64_t retained_bytes_ = 0;
};

}  // namespace batchstore
