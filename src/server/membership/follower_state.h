// What the leader has said to a server's process. Pure; none of it survives a restart.
#pragma once

#include "io/network.h"
#include "node/table_directory.h"
#include "protocol/leader_messages.h"

namespace batchstore {

enum class FollowerPhase : uint8_t {
  kUnfenced,   // It has no session, so the logged view may be outdated.
  kFenced,     // It logs Prepares if it is active and has_checked_disk, but gets no commits.
  kFollowing,  // Its disk has passed the check, and it has applied the commit log into the current epoch.
};

class FollowerState {
 public:
  // `has_rejoined`: the view makes the server catch up anew.
  void apply_fence(ConnectionId connection, Epoch epoch, bool has_rejoined);
  // Returns the heartbeat's settled epoch, or 0 if one of the server's rows is closed.
  static Epoch get_aborted_epoch(const Heartbeat& heartbeat);
  // Returns false for a duplicate, and for a heartbeat that a later one of its epoch has overtaken.
  bool accept_heartbeat(uint64_t number);
  // The leader has said that the server is out or has no position, so the logged view is outdated.
  void leave_group();
  // For a heartbeat with a LogUpdate.
  void apply_heartbeat(const Heartbeat& heartbeat, MemberState state);

  bool is_fenced() const { return phase_ != FollowerPhase::kUnfenced; }
  bool is_following() const { return phase_ == FollowerPhase::kFollowing; }
  // Whether this process has ever been following. Until then, its disk may be an empty mount point.
  bool has_checked_disk() const { return has_checked_disk_; }
  // Outlasts sessions and evictions: a plan that names this server pins all that it may lack.
  bool is_serving() const { return is_serving_; }
  // See FenceReply::is_restarted.
  bool is_restarted() const { return is_restarted_; }
  ConnectionId get_leader_connection() const { return leader_connection_; }
  const PositionSet& get_readable() const { return readable_; }
  Epoch get_first_epoch() const { return first_epoch_; }
  // The server must keep no pending delta that was prepared before this epoch.
  Epoch get_aborted_epoch() const { return aborted_epoch_; }
  // Returns whether every active member has durably erased its pending deltas of earlier epochs, provided
  // that none is unreachable. No leader can then commit a version below those that a primary chooses now.
  bool has_ended_earlier_epochs() const { return has_ended_earlier_epochs_; }
  const WriteAdmission& get_admission() const { return admission_; }
  // Returns whether the server is following, and the commits that it has applied include all of `row`'s
  // commits from earlier terms.
  bool is_row_open(const TableDirectory& tables, const RowKey& row) const;

 private:
  FollowerPhase phase_ = FollowerPhase::kUnfenced;
  ConnectionId leader_connection_ = 0;
  Epoch first_epoch_ = 0;  // Of the first Fence to this process.
  uint64_t heartbeat_number_ = 0;
  Epoch aborted_epoch_ = 0;
  // If not 0, each heartbeat with a higher commit index aborts all epochs before the current one.
  CommitIndex abort_index_ = 0;
  bool has_ended_earlier_epochs_ = false;
  bool is_serving_ = false;
  bool has_checked_disk_ = false;
  bool is_restarted_ = true;
  PositionSet readable_;
  WriteAdmission admission_;
};

}  // namespace batchstore
