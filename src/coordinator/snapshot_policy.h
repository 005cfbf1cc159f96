// Turns the catalog's snapshots and restores into cuts of one group's view. Pure. See docs/snapshots.md.
#pragma once

#include <map>

#include "node/paused_tables.h"
#include "protocol/generation_range.h"

namespace batchstore {

// What the leader knows when it proposes a view.
struct CutConditions {
  GroupId group = 0;
  Epoch epoch = 0;  // Of the proposed view.
  bool has_closed_rows = false;
  Epoch stable_epoch = 0;  // Every holder that is not out has all commits of earlier epochs.
  bool has_uncovered_rows = false;
  Epoch active_stable_epoch = 0;  // Like stable_epoch, but ignores the unreachable holders.
  uint32_t pool = 0;
};

// Adds, finalizes and removes the cuts of `view`.
void update_cuts(const Catalog& catalog, const CutConditions& conditions, GroupView& view);

// Returns whether a cut of `view` is at its own epoch, so that nothing that was prepared earlier may commit.
bool has_new_cut(const GroupView& view);

// Returns the tables whose current step the group has not completed. `is_durable`: the sealed tables have
// f + 1 copies in sync, and no eviction will leave fewer.
std::vector<TableId> list_unready_tables(const Catalog& catalog, const GroupView& view, bool is_durable);

// Returns the last epoch in which a table was switched to a snapshot, or 0.
Epoch find_restore_epoch(const GroupView& view);

// Returns the range of the rows of `table` that are planned in `view`.
GenerationRange find_generation_range(const Catalog& catalog, const GroupView& view, TableId table);

// Finds the snapshots that the leader of any group must abandon.
class SnapshotReaper {
 public:
  // Returns a creation id of each operation that has paused its tables for too long, or that an earlier
  // leader has cut but not finalized: a recovery may have committed a version from before the cut after later
  // ones. Repeats each at intervals.
  std::vector<uint64_t> list_abandoned_snapshots(const Catalog& catalog, const GroupView& view, Duration now);

 private:
  std::map<uint64_t, Duration> drop_times_;  // By TableSpec::get_pending_generation().
};

}  // namespace batchstore
