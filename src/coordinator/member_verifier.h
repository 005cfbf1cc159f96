// Decides which restarted members may serve. Their disks may be old copies that lack only unstable writes.
#pragma once

#include "coordinator/group_state.h"

namespace batchstore {

class MemberVerifier {
 public:
  MemberVerifier(const Layout& layout, const GroupState& group) : layout_(layout), group_(group) {}

  // Call when an epoch has been resolved.
  void start_epoch();
  // Takes the progress of the roll-forwards into account.
  void update_verdicts();

  bool is_verified(Position position) const { return verified_.contains(position); }
  // Returns false while only old copies may have reported `row`. A roll-forward raises its delta's prepare
  // epoch, so a superseded delta would then win against the acknowledged one.
  bool may_roll_forward(const RowKey& row) const;

 private:
  const Layout& layout_;
  const GroupState& group_;
  // They have reported in this term, and this leader knows of every acknowledged write that they had.
  PositionSet recovered_;
  PositionSet candidates_;  // Each of their rows has enough holders that are recovered or in sync.
  PositionSet verified_;    // The candidates that have received the roll-forwards of their rows.
};

}  // namespace batchstore
