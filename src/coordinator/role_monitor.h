// Applies a HealthPolicy to each role of a group's members, and escalates in one order: plans avoid a member,
// then it loses its primaries, and it is evicted only if writes still wait for it. Pure.
#pragma once

#include "common/health_policy.h"
#include "coordinator/failure_detector.h"
#include "coordinator/group_state.h"

namespace batchstore {

class RoleMonitor {
 public:
  explicit RoleMonitor(const GroupState& group);

  void record_round_trip(Position position, Duration round_trip);
  // Call once per heartbeat interval, after `detector` has found `lagging` among the active `members`.
  void update_verdicts(std::span<const MemberDelay> members, const PositionSet& lagging,
                       const FailureDetector& detector, Duration now);

  // Returns the members of `readable` that plans should avoid, only as many as leave at most f positions
  // unused.
  PositionSet find_avoided_members(const PositionSet& readable) const;
  // They should lose their primaries.
  const PositionSet& get_demoted() const { return demoted_; }
  // They answer in time, but the PREPAREs or folds of other primaries' writes wait for them.
  const PositionSet& get_obstructing() const { return obstructing_; }

 private:
  struct Record {
    MemberState state = MemberState::kOut;
    ServerId server = 0;
    Duration round_trip{};  // Of the last heartbeat.
    // Its last report of a wait for few holders. It is kept while the member has lost its primaries.
    PositionSet awaited_holders;
    Duration holder_delay{};
    Duration backlog_duration{};  // For how long it has had overdue folds.
    Duration pause_duration{};    // For how long they have paused the group's writes.
    // The timeout for which it was demoted, until it answers again.
    std::optional<Duration> expired_timeout;
  };

  void reset_changed_members();
  // Returns the holders whose delay in `reporter`'s PREPAREs has no known cause.
  PositionSet find_awaited_holders(Position reporter, const PositionSet& excused) const;
  // Returns the slow holders for which a commit waits.
  PositionSet judge_holders(const PositionSet& excused, Duration now, Duration timeout);
  void judge_primaries(std::span<const MemberDelay> members, PositionSet excused, Duration now,
                       Duration timeout);
  // Returns the members whose slow folds pause the writes.
  PositionSet judge_folds(const PositionSet& lagging, Duration now, Duration timeout);
  PositionSet demote_lagging_members(std::span<const MemberDelay> members, const PositionSet& lagging,
                                     const FailureDetector& detector);
  void log_verdict(const PositionSet& positions, std::string_view symptom) const;

  const GroupState& group_;
  std::vector<Record> records_;  // By position, like the policies' peers.
  HealthPolicy replies_;
  HealthPolicy primaries_;
  HealthPolicy holders_;
  HealthPolicy folds_;
  // Each demotion costs the group two views, so one that was needless doubles this. It decays.
  Duration demotion_timeout_{};
  std::vector<HealthPolicy::Peer> avoidance_order_;
  PositionSet slow_primaries_;
  PositionSet demoted_;
  PositionSet obstructing_;
};

}  // namespace batchstore
