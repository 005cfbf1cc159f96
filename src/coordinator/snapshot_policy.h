// Turns the catalog's snapshots and restores into cuts of one group's view. Pure. See docs/snapshots.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "protocol/catalog.h"
#include "protocol/group_view.h"

namespace batchstore {

// What the leader knows when it proposes a view.
struct CutConditions {
  GroupId group = 0;
  Epoch epoch = 0;  // Of the proposed view.
  bool has_closed_rows = false;
  Epoch stable_epoch = 0;  // Every holder that is not out has all commits of earlier epochs.
};

// Adds, finalizes and removes the cuts of `view`.
void update_cuts(const Catalog& catalog, const CutConditions& conditions, GroupView& view);

// Returns the tables whose commits must wait for a later view.
absl::flat_hash_set<TableId> list_paused_tables(const Catalog& catalog, const GroupView& view);

// Returns whether a cut of `view` is at its own epoch, so that nothing that was prepared earlier may commit.
bool has_new_cut(const GroupView& view);

// Returns the last epoch in which a table was switched to a snapshot, or 0.
Epoch find_restore_epoch(const GroupView& view);

// Finds the snapshots that a leader must drop.
class SnapshotReaper {
 public:
  // Returns those that have paused their table for too long, and those that an earlier leader has cut but not
  // finalized: a recovery may have committed a version from before the cut after later ones. Repeats each at
  // intervals.
  std::vector<TableId> list_abandoned_snapshots(const Catalog& catalog, const GroupView& view, Duration now);
  // Returns the temporary snapshots whose entries have not changed for a lease duration, and the sealed ones
  // that their creator has not published in time. Repeats each after the same duration.
  std::vector<TableId> list_expired_snapshots(const Catalog& catalog, Duration now);

 private:
  std::map<std::pair<TableId, uint64_t>, Duration> expiry_times_;  // By id and generation.
  std::map<TableId, Duration> drop_times_;
};

}  // namespace batchstore
