#include "server/membership/follower_state.h"

#include <algorithm>

namespace batchstore {

void FollowerState::apply_fence(ConnectionId connection, Epoch epoch, bool has_rejoined) {
  if (first_epoch_ == 0) first_epoch_ = epoch;
  phase_ = FollowerPhase::kFenced;
  leader_connection_ = connection;
  heartbeat_number_ = 0;
  abort_index_ = 0;
  has_ended_earlier_epochs_ = false;
  if (has_rejoined) is_serving_ = false;
}

Epoch FollowerState::get_aborted_epoch(const Heartbeat& heartbeat) {
  const bool has_closed_rows =
      !heartbeat.writes.uncovered_classes.empty() || !heartbeat.writes.undecided_rows.empty();
  return has_closed_rows ? 0 : heartbeat.log.settled_epoch;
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
  const LogUpdate& log = heartbeat.log;
  aborted_epoch_ = std::max(aborted_epoch_, get_aborted_epoch(heartbeat));
  // Each delta that an earlier process has acknowledged is then either announced or aborted.
  if (get_aborted_epoch(heartbeat) >= first_epoch_) is_restarted_ = false;
  // The stable index enters an epoch only once all rows without an unreachable holder are open.
  if (abort_index_ == 0 && log.settled_epoch == heartbeat.epoch &&
      get_stamp_epoch(log.stable_index) == heartbeat.epoch) {
    abort_index_ = log.commit_index;
  }
  has_ended_earlier_epochs_ = abort_index_ != 0 && log.stable_index > abort_index_;
}

bool FollowerState::is_row_open(const TableDirectory& tables, const RowKey& row) const {
  const std::vector<RowClass>& uncovered = admission_.uncovered_classes;
  return is_following() && !std::ranges::binary_search(admission_.undecided_rows, row) &&
         (uncovered.empty() || !std::ranges::binary_search(uncovered, tables.get_row_class(row)));
}

}  // namespace batchstore
