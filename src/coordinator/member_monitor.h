// Feeds a leader's timeouts and health policies from its links and sessions, and derives which members get
// reads.
#pragma once

#include "coordinator/failure_detector.h"
#include "coordinator/membership_policy.h"
#include "coordinator/partition_detector.h"
#include "coordinator/role_monitor.h"

namespace batchstore {

class MemberMonitor {
 public:
  MemberMonitor(const CoordinatorContext& context, const GroupState& group);

  void record_reply(Position position, const HeartbeatReply& reply);
  // Call once per heartbeat interval.
  void update_failed_members();

  const PositionSet& get_lagging() const { return failures_.lagging; }
  const PositionSet& get_failed() const { return failures_.failed; }
  // No connected member with a shorter delay is removed under the current load.
  Duration get_blocking_timeout() const { return detector_.get_blocking_timeout(); }
  // Returns the positions with a session that answer in time.
  PositionSet find_responsive_members() const;
  PositionSet find_readable_members() const;
  PositionSet find_full_members() const;
  PositionSet find_slow_members() const { return roles_.find_avoided_members(group_.readable); }
  // Without a majority, this leader may be the one that is cut off.
  bool hears_majority(Duration timeout) const;
  MembershipInput make_membership_input() const;
  bool take_probe_request(Position position) { return partitions_.take_probe_request(position); }

 private:
  // A restart resets the sync and fetch delays that a server reports.
  struct StallRecord {
    Epoch session_epoch = 0;
    CommitIndex max_durable_index = 0;
    Duration reported_stall{};  // In the last reply.
    Duration earlier_stall{};  // The sum over the sessions that have ended since max_durable_index last rose.
  };

  bool has_mostly_free_disks() const;
  // Returns MembershipInput::returned.
  PositionSet find_returned_positions() const;
  std::vector<MemberDelay> measure_delays();
  bool is_ready(ServerId server, const MemberSession* session) const;
  void log_changes(const MemberFailures& previous, const PositionSet& partitioned) const;

  const CoordinatorContext& context_;
  const GroupState& group_;
  FailureDetector detector_{group_.classes, group_.config};
  RoleMonitor roles_{group_};
  PartitionDetector partitions_{group_};
  MemberFailures failures_;
  std::vector<StallRecord> stalls_;           // By position.
  std::vector<Duration> unjoined_durations_;  // By position, counted in this leader's heartbeat intervals.
};

}  // namespace batchstore
