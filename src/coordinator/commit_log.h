// A leader's memory of commits: those that are not yet stable, which plans must pin, and the recent ones,
// which invalidate clients' caches. Pure.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "node/table_directory.h"
#include "protocol/replication_messages.h"

namespace batchstore {

class CommitLog {
 public:
  struct Entry {
    CommitEntry commit;
    PositionSet holders;
  };

  // `change_log_id` is not 0, and no other list of changes has it.
  CommitLog(size_t remembered_changes, uint64_t change_log_id)
      : remembered_changes_(remembered_changes), change_log_id_(change_log_id) {}

  // Replaces the unstable commits with `inherited`, all at the epoch's first index.
  void start_epoch(Epoch epoch, std::span<const CommitEntry> inherited, const TableDirectory& tables,
                   const PositionSet& unreachable);
  CommitIndex append_commit(CommitEntry commit, const PositionSet& holders);
  // Drops the commits and pins up to `index`.
  void advance_stable_index(CommitIndex index);

  CommitIndex get_commit_index() const { return commit_index_; }
  CommitIndex get_stable_index() const { return stable_index_; }
  const std::deque<Entry>& get_unstable_commits() const { return entries_; }
  // Returns the inherited commits of rows with an unreachable holder. They become stable without that holder,
  // which may be the only one in sync when it returns and reports them as pending.
  const std::vector<CommitEntry>& get_unconfirmed_commits() const { return unconfirmed_commits_; }

  // Appends the commits after `index` of the rows that `position` holds.
  void list_commits(Position position, CommitIndex index, std::vector<CommitEntry>& commits) const;
  void list_pins(TableId table, std::span<const PlanItem> items, std::vector<Pin>& pins) const;

  uint64_t get_change_log_id() const { return change_log_id_; }
  uint64_t get_change_cursor() const { return first_change_cursor_ + changes_.size(); }
  // Appends the rows changed since `cursor`. Returns false if they are no longer all known.
  bool list_changes(uint64_t cursor, std::vector<RowKey>& rows) const;

 private:
  struct RowPin {
    uint32_t slot = 0;
    Version version = 0;
  };
  using PinKey = std::pair<TableId, StripeId>;

  void add_entry(const Entry& entry);

  size_t remembered_changes_;
  uint64_t change_log_id_;
  CommitIndex commit_index_ = 0;
  CommitIndex stable_index_ = 0;
  std::deque<Entry> entries_;
  std::vector<CommitEntry> unconfirmed_commits_;
  absl::flat_hash_map<PinKey, absl::InlinedVector<RowPin, 1>> pins_;
  std::deque<RowKey> changes_;
  uint64_t first_change_cursor_ = 0;
};

}  // namespace batchstore
