#include "server/membership/follower_state.h"

#include <algorithm>

namespace batchstore {

void FollowerState::apply_fence(ConnectionId connection, Epoch epoch, bool has_rejoined) {
  if (first_epoch_ == 0) first_epoch_ = epoch;
  phase_ = FollowerPhase::kFenced;
  leader_connection_ = connection;
  heartbeat_number_ = 0;
  if (has_rejoined) is_serving_ = false;
}

bool FollowerState::accept_heartbeat(uint64_t number) {
  if (number <= heartbeat_number_) return false;
  heartbeat_number_ = number;
  return true;
}

void FollowerState::leave_group() {
  phase_ = FollowerPhase::kUnfenced;
  leader_connection_ = 0;
  is_serving_ = false;
}

void FollowerState::apply_heartbeat(const Heartbeat& heartbeat, MemberState state) {
  BATCHSTORE_CHECK(is_fenced());
  phase_ = FollowerPhase::kFollowing;
  has_checked_disk_ = true;
  is_serving_ = state == MemberState::kInSync;
  readable_ = heartbeat.log.readable;
  admission_ = heartbeat.writes;
  // Each delta that an earlier process has acknowledged is then either announced or aborted.
  if (heartbeat.log.settled_epoch >= first_epoch_ && admission_.uncovered_classes.empty() &&
      admission_.undecided_rows.empty()) {
    is_restarted_ = false;
  }
}

bool FollowerState::is_row_open(const TableDirectory& tables, const RowKey& row) const {
  const std::vector<RowClass>& uncovered = admission_.uncovered_classes;
  return is_following() && !std::ranges::binary_search(admission_.undecided_rows, row) &&
         (uncovered.empty() || !std::ranges::binary_search(uncovered, tables.get_row_class(row)));
}

}  // namespace batchstore
