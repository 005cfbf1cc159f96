// The ordered log of all that a plan depends on. The leader's thread appends to it and hands its entries to
// the planners, which read nothing else of the leader. Entries are immutable. See docs/planners.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <variant>

#include "node/table_directory.h"
#include "protocol/replication_messages.h"

namespace batchstore {

struct CommitBatch {
  CommitIndex get_last_index() const { return commits.back().index; }

  absl::InlinedVector<CommitEntry, 1> commits;  // Not empty. Their indexes are consecutive.
};

// Never within a CommitBatch.
struct StableIndex {
  CommitIndex index = 0;
};

struct InstalledView {
  std::shared_ptr<const GroupView> view;
  std::shared_ptr<const TableDirectory> tables;
  bool discards_changes = false;  // A restore has changed rows without commits.
};

struct ReadablePositions {
  PositionSet readable;
  PositionSet slow;  // Readable, but avoided.
};

// Replaces the previous ones. Both are in increasing order.
struct ClosedRows {
  std::vector<RowClass> classes;
  std::vector<RowKey> rows;
  bool invalidates_rows = false;  // The caches must not use `rows`.
};

// Follows the commit that has rolled a closed row forward.
struct OpenedRow {
  RowKey row;
};

// The previous leader's change log. This leader's begins with every row that it changed after `stable_index`.
struct PredecessorLog {
  uint64_t change_log_id = 0;  // 0 if there is none, or if its last changes may be unknown.
  CommitIndex stable_index{};
};

class PlanLog {
 public:
  using Entry = std::variant<CommitBatch, StableIndex, InstalledView,
                             std::unique_ptr<const ReadablePositions>, ClosedRows, OpenedRow, PredecessorLog>;
  using Entries = std::vector<std::shared_ptr<const Entry>>;

  // Returns the reader's id. Call it before the first take_entries.
  size_t add_reader();
  const std::shared_ptr<const Entry>& append_entry(Entry entry);
  // Replaces `entries` with those that `reader` has not taken, up to the tail. The tail is consistent only
  // between two of the leader's steps, so call it outside them.
  void take_entries(size_t reader, Entries& entries);
  // Returns the size of the entries that `reader` has not taken, in commits or their equivalent.
  uint64_t get_lag(size_t reader) const { return tail_.size - readers_[reader].size; }

 private:
  // Both count from the log's beginning.
  struct Cursor {
    uint64_t entry_count = 0;
    uint64_t size = 0;
  };

  std::deque<std::shared_ptr<const Entry>> entries_;  // Those that some reader has not taken.
  std::vector<Cursor> readers_;
  Cursor tail_;
};

}  // namespace batchstore
