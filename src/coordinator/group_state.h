// What a leader knows about its group, and the transitions of that knowledge. Pure: Leader owns it, applies
// each message and tick to it, and sends what follows. All other classes only read it.
#pragma once

#include "config/cluster_config.h"
#include "coordinator/commit_log.h"
#include "coordinator/coordinator_context.h"
#include "coordinator/row_recovery.h"
#include "coordinator/snapshot_policy.h"
#include "coordinator/term_quorum.h"
#include "protocol/metadata_messages.h"

namespace batchstore {

enum class LeaderPhase : uint8_t {
  kFencing,  // The predecessor may still answer lookups, so this leader commits and answers nothing.
  kOpen,
  kDeposed,
};

// The leader's contact with one server process, from a Fence until the connection closes or the member is
// evicted or becomes active anew.
struct MemberSession {
  ConnectionId connection = 0;  // 0 without a session.
  Epoch first_epoch = 0;
  CommitIndex sent_index = 0;
  uint64_t heartbeat_count = 0;
  // Set while the last heartbeat is a datagram: sent_index before it.
  std::optional<CommitIndex> index_before_datagram;
  HeartbeatReply reply;  // The latest.
};

enum class CommitDecision : uint8_t {
  kCommitted,
  kIgnored,  // Its primary requests it again in the next epoch, or aborts it.
  kDeferred,
};

struct GroupState {
  GroupState(const std::shared_ptr<const Layout>& layout, const ClusterConfig& config,
             const GroupView& first_view, Duration now);

  // `connections` has, by position, the connection on which a session may begin, or 0. Returns the positions
  // whose sessions begin.
  PositionSet install_view(const GroupView& next, const Catalog& catalog,
                           std::span<const ConnectionId> connections, Duration now);
  // Until install_view, commits and confirmations must also satisfy `proposed`.
  void begin_view_write(const GroupView& proposed);
  void set_readable_positions(const PositionSet& next_readable, const PositionSet& next_slow);
  void end_session(Position position);
  void apply_fence_reply(Position position, FenceReply reply);
  void apply_heartbeat_reply(Position position, const HeartbeatReply& reply);
  // Opens rows, joins members and opens the term, as far as the reports allow. Returns the members that
  // should get a LogUpdate at once.
  PositionSet advance_recovery(Duration now);
  // Returns what a joined member has not been sent.
  LogUpdate take_log_update(Position position);
  // Decides on a unit with entries that was requested in the current epoch.
  CommitDecision commit_unit(const CommitUnit& unit, Duration now);
  // Advances the stable index and the settled epoch.
  void advance_watermarks(Duration now);
  // Aborts unless the invariants that the leader can see hold.
  void check_invariants() const;

  bool awaits_first_replies(Duration now) const {
    return phase == LeaderPhase::kFencing && now - start_time < config.timing.lag_timeout;
  }
  bool can_open(Duration now) const;
  bool is_leading(Duration now) const { return phase == LeaderPhase::kOpen && quorum.has_lease(now); }
  // Returns the members that pause writes, because their retained deltas are at the limit.
  PositionSet get_backlogged_positions() const;
  // Returns whether the unstable commits or the epoch's commit indexes are at their limit.
  bool is_log_full() const;
  // Returns whether the log is full, or a member's retained deltas are at their limit.
  bool is_throttled() const;
  bool accepts_writes() const;
  CutConditions get_cut_conditions(GroupId group, const GroupView& proposed) const;
  // Returns the positions that do not count as a copy of every row in `candidate`.
  PositionSet get_outdated_positions(const GroupView& candidate) const;

  const ClusterConfig& config;
  const RowClasses classes;
  const Duration start_time;
  LeaderPhase phase = LeaderPhase::kFencing;
  GroupView view;  // The last one installed.
  TableDirectory tables;
  std::vector<MemberSession> sessions;  // By position.
  TermQuorum quorum;
  RowRecovery recovery{classes};
  PlanLog plan_log;
  CommitLog commits{plan_log};
  absl::flat_hash_set<TableId> paused_tables;     // Their commits wait for a snapshot or a restore.
  absl::flat_hash_set<TableId> switching_tables;  // The view being written makes their restores final.
  Epoch restore_epoch = 0;                        // In which a table was last switched to a snapshot.
  uint64_t previous_leader_id = 0;

  PositionSet active;
  PositionSet unreachable;
  PositionSet joined;      // Active, and past the disk check. They get the commit log.
  PositionSet incomplete;  // They have reported that they lack symbols, or nothing since seal_epoch.
  // Set by Leader from the failure detector.
  PositionSet responsive;  // They have a session and answer in time.
  PositionSet lagging;
  PositionSet readable;
  PositionSet slow;  // Readable, but avoided.

  uint32_t skip_limit = 0;          // The lower w of the view and the one being written.
  CommitIndex inherited_index = 0;  // Of the last commit that was announced again or rolled forward.
  Epoch settled_epoch = 0;
  Epoch seal_epoch = 0;  // The last one with a new table of which members may lack symbols.
  std::deque<std::pair<Epoch, Duration>> unsettled_epochs;  // With their start times.

 private:
  void log_view();
  void log_closed_rows(bool invalidates_rows);

  std::shared_ptr<const Layout> layout_;
  std::shared_ptr<const TableDirectory> logged_tables_;  // An immutable copy of `tables`.
  bool has_logged_closed_rows_ = false;
};

}  // namespace batchstore
