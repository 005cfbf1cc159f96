// What a leader knows about its group.
#pragma once

#include "coordinator/commit_log.h"
#include "coordinator/coordinator_context.h"
#include "coordinator/recovery_rule.h"

namespace batchstore {

// The server at one position, as of the current epoch.
struct Follower {
  ConnectionId fenced_connection = 0;  // The connection that this epoch's Fence was sent on, or 0.
  std::optional<FenceReply> fence_reply;
  // The connection on which it confirmed, while in sync, that it serves reads. Lasts across epochs.
  ConnectionId serving_connection = 0;
  bool has_old_disk = false;
  // It has reported a missing table, or has not reported since one was sealed. Lasts across epochs.
  bool may_lack_table = false;
  // 90% of its newest promise, from when the heartbeat was sent. Clock rates may differ by up to 10%.
  std::optional<Duration> promise_end_time;
  CommitIndex sent_index = 0;
  std::vector<RowKey> unsent_roll_forwards;
  HeartbeatReply report;  // Its latest in this epoch.
};

// The times of the latest view change. It ends when writes can reopen.
struct ViewChangeTimes {
  Duration start_time{};                         // The fence of its first view, which others may supersede.
  Duration fence_time{};                         // Of its latest view, plus this leader's pauses since.
  std::optional<Duration> majority_reply_delay;  // From fence_time.
  std::optional<Duration> end_time = Duration{};
  bool has_superseded_view = false;
};

class GroupState {
 public:
  explicit GroupState(const CoordinatorContext& context);

  // Returns whether a majority has promised to follow no other leader until after now.
  bool has_lease();
  // The position is about to change servers, and a successor would ask the new one.
  void discard_promise(Position position);

  const ServerLink& get_link(Position position) const {
    return context_.links.get_link(view.members[position].server);
  }
  bool is_fenced(Position position) const {
    const ConnectionId connection = followers[position].fenced_connection;
    return connection != 0 && connection == get_link(position).connection;
  }
  // This leader would know of the commit of a delta from its own term.
  bool may_be_acknowledged(const RollForward& roll_forward) const {
    return get_stamp_epoch(roll_forward.version) < view.term;
  }
  // Returns 0 once the view change has ended.
  Duration get_view_change_age() const;
  bool is_responsive(ServerId server) const;
  size_t count_responsive_members() const;
  // Returns the positions that do not count as a copy of every row in `candidate`.
  PositionSet get_outdated_positions(const GroupView& candidate) const;

  GroupView view;  // The last one fenced.
  ViewChangeTimes view_change;
  PositionSet active;
  PositionSet unreachable;
  std::vector<Follower> followers;
  bool is_resolved = false;          // The recovery rule has run in this epoch.
  bool has_recovered = false;        // It has run in this term, so `tables` and `commits` are valid.
  bool has_fenced_majority = false;  // In this term.
  bool knows_stable_index = false;   // A current disk has certainly reported it in this term.
  TableDirectory tables;             // Of the last resolved epoch.
  CommitLog commits;
  absl::btree_map<RowKey, RollForward> roll_forwards;  // Not yet committed.
  PositionSet readable;

 private:
  const CoordinatorContext& context_;
  Duration lease_end_time_ = Duration::min();
};

}  // namespace batchstore
