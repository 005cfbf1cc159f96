// A group as one planner knows it: the result of a prefix of the PlanLog. Pure.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "coordinator/pin_table.h"
#include "node/change_log.h"

namespace batchstore {

// What the plans of one PlanBatch share, and what decides whether a draft is still usable.
struct PlanPosition {
  bool operator==(const PlanPosition&) const = default;

  CommitIndex read_index = 0;
  uint64_t change_cursor = 0;
  uint64_t membership_count = 0;  // Of the views and the changes of the readable set.
};

struct PlanState {
  // `change_log_id` is not 0, and no other list of changes has it.
  PlanState(size_t remembered_changes, uint64_t change_log_id) : changes(remembered_changes, change_log_id) {}

  void apply_entry(const std::shared_ptr<const PlanLog::Entry>& entry);

  PlanPosition get_position() const { return {commit_index, changes.get_cursor(), membership_count}; }
  bool has_closed_rows() const {
    return !closed->classes.empty() || closed->rows.size() > opened_rows.size();
  }
  bool is_closed(const RowKey& row, RowClass row_class) const;

  // Both are null before the first view.
  std::shared_ptr<const GroupView> view;
  std::shared_ptr<const TableDirectory> tables;
  ReadablePositions positions;
  uint64_t membership_count = 0;
  CommitIndex commit_index = 0;
  PinTable pins;
  ChangeLog changes;
  PredecessorLog predecessor;
  std::shared_ptr<const ClosedRows> closed = std::make_shared<ClosedRows>();
  absl::flat_hash_set<RowKey> opened_rows;  // A subset of closed->rows.
};

}  // namespace batchstore
