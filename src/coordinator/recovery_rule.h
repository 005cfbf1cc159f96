// Decides, from the reports of the fenced in-sync members, what a new epoch inherits. Pure.
#pragma once

#include <absl/container/btree_map.h>

#include "code/layout.h"
#include "protocol/leader_messages.h"

namespace batchstore {

struct RollForward {
  Position source = 0;  // A member that has the delta.
  Version version = 0;
  // Every active holder has the delta, but it cannot commit because another holder is unreachable.
  bool is_replicated = false;
};

struct Recovery {
  // Commits that some holder may not know of, in increasing version for each row. Their indexes are 0.
  std::vector<CommitEntry> commits;
  // Each row's newest pending delta. It may have been acknowledged, so it is never dropped.
  absl::btree_map<RowKey, RollForward> roll_forwards;
};

class RecoveryRule {
 public:
  void add_report(Position source, const DeltaReport& report);
  // For the commits that this leader remembers.
  void add_commit(const CommitEntry& entry) {
    add_report(0, {entry.row, entry.base_version, entry.version, 0, true, entry.get_earliest_index()});
  }

  // For a member that is catching up, after all other reports. Its deltas may be outdated, so it can only
  // confirm that a reported delta is committed.
  void add_confirmation(const DeltaReport& report);

  Recovery decide() const;

 private:
  struct Candidate {
    DeltaReport report;
    Position source = 0;
  };

  absl::btree_map<RowKey, absl::btree_map<Version, Candidate>> rows_;
};

// Returns whether `stable_index`, the highest that the `replied` positions reported, is the group's latest
// even if `fault_limit` of their disks are empty or old copies.
bool is_stable_index_current(const GroupView& view, const PositionSet& replied, CommitIndex stable_index,
                             size_t fault_limit);

// Returns whether the disk behind `reply` holds all that `member` is known to have stored.
bool is_disk_current(const Member& member, const FenceReply& reply, CommitIndex stable_index);

// Returns the positions whose rows have no write unknown to a leader that has recovered the deltas of the
// `recovered` positions. An old copy passes is_disk_current if it lacks only unstable writes, so each row
// needs all of its holders in `copies`, or more than f.
PositionSet find_verified_positions(const Layout& layout, const PositionSet& copies,
                                    const PositionSet& recovered);

}  // namespace batchstore
