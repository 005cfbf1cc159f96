#include "coordinator/plan_state.h"

#include <algorithm>

namespace batchstore {

void PlanState::apply_entry(const std::shared_ptr<const PlanLog::Entry>& entry) {
  if (const auto* batch = std::get_if<CommitBatch>(entry.get())) {
    for (const CommitEntry& commit : batch->commits) changes.append_change(commit.row);
    pins.add_pins({entry, batch});
    commit_index = batch->get_last_index();
  } else if (const auto* stable = std::get_if<StableIndex>(entry.get())) {
    pins.remove_pins(stable->index);
  } else if (const auto* installed = std::get_if<InstalledView>(entry.get())) {
    view = installed->view;
    tables = installed->tables;
    commit_index = make_stamp(view->epoch, 0);
    ++membership_count;
    if (installed->discards_changes) changes.discard_changes();
  } else if (const auto* next = std::get_if<std::unique_ptr<const ReadablePositions>>(entry.get())) {
    if ((*next)->readable != positions.readable) ++membership_count;
    positions = **next;
  } else if (const auto* rows = std::get_if<ClosedRows>(entry.get())) {
    closed = {entry, rows};
    opened_rows.clear();
    if (!rows->invalidates_rows) return;
    for (const RowKey& row : rows->rows) changes.append_change(row);
  } else if (const auto* opened = std::get_if<OpenedRow>(entry.get())) {
    if (std::ranges::binary_search(closed->rows, opened->row)) opened_rows.insert(opened->row);
  } else {
    predecessor = std::get<PredecessorLog>(*entry);
  }
}

bool PlanState::is_closed(const RowKey& row, RowClass row_class) const {
  return std::ranges::binary_search(closed->classes, row_class) ||
         (std::ranges::binary_search(closed->rows, row) && !opened_rows.contains(row));
}

}  // namespace batchstore
