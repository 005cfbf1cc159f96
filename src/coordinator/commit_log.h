// A leader's memory of commits: those that are not yet stable, which plans must pin, and the recent ones,
// which invalidate clients' caches. Pure.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>

#include "node/change_log.h"
#include "node/table_directory.h"
#include "protocol/replication_messages.h"

namespace batchstore {

class CommitLog {
 public:
  struct Entry {
    CommitEntry commit;
    PositionSet holders;
    PositionSet synced_holders;  // Holders that were known to have the bytes on disk at the commit.
  };

  // The previous leader's log. This log begins with every row that it changed after `stable_index`.
  struct Predecessor {
    uint64_t change_log_id = 0;  // 0 if there is none, or if its last changes may be unknown.
    CommitIndex stable_index{};
  };

  // `change_log_id` is not 0, and no other list of changes has it.
  CommitLog(size_t remembered_changes, uint64_t change_log_id)
      : changes_(remembered_changes, change_log_id) {}

  // Moves on to the first index of the view's epoch. Appends the blocked commits again if one of their
  // holders has become active.
  void start_epoch(const GroupView& view, const TableDirectory& tables);
  CommitIndex append_commit(CommitEntry commit, const PositionSet& holders,
                            const PositionSet& synced_holders = {});
  // `observer` runs inside each append_commit.
  void set_commit_observer(std::function<void(const CommitEntry&)> observer) {
    observer_ = std::move(observer);
  }
  // Drops the commits and pins up to `index`. Those with an unreachable holder become blocked.
  void advance_stable_index(CommitIndex index);

  CommitIndex get_commit_index() const { return commit_index_; }
  CommitIndex get_stable_index() const { return stable_index_; }
  size_t get_unstable_count() const { return entries_.size(); }
  // Returns the most holders in `positions` that may lack one commit, given each position's durable index.
  uint32_t count_lacking_holders(const PositionSet& positions,
                                 std::span<const CommitIndex> durable_indexes) const;
  // Returns whether some holder in `positions` has each unstable commit of this term.
  bool has_holder_of_each_commit(const PositionSet& positions,
                                 std::span<const CommitIndex> durable_indexes) const;
  // Appends the commits after `index` of the rows that `position` holds.
  void list_commits(Position position, CommitIndex index, std::vector<CommitEntry>& commits) const;
  void list_pins(std::span<const PlanTable> tables, std::span<const PlanItem> items,
                 std::vector<Pin>& pins) const;

  // Invalidates `row` in the caches without a commit.
  void append_change(const RowKey& row) { changes_.append_change(row); }
  void discard_changes() { changes_.discard_changes(); }
  const ChangeLog& get_changes() const { return changes_; }
  void set_predecessor(const Predecessor& predecessor) { predecessor_ = predecessor; }
  const Predecessor& get_predecessor() const { return predecessor_; }

 private:
  struct RowPin {
    uint32_t slot = 0;
    Version version = 0;
    CommitIndex index = 0;  // Of the row's last entry.
  };
  using PinKey = std::pair<TableId, StripeId>;

  ChangeLog changes_;
  Predecessor predecessor_;
  CommitIndex commit_index_ = 0;
  CommitIndex stable_index_ = 0;
  PositionSet unreachable_;
  std::function<void(const CommitEntry&)> observer_;
  std::deque<Entry> entries_;
  std::vector<Entry> blocked_entries_;  // Their rows take no writes, which bounds them.
  absl::flat_hash_map<PinKey, absl::InlinedVector<RowPin, 1>> pins_;
};

}  // namespace batchstore
