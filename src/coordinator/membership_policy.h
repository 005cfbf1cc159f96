// Chooses the next view: each position's state and server, w, and the witnesses.
#pragma once

#include "coordinator/group_state.h"

namespace batchstore {

struct MembershipInput {
  Duration now{};
  PositionSet failed;   // Active members that should be removed.
  PositionSet silent;   // Failed members outside this set have stalled writes, and would again.
  PositionSet demoted;  // They should lose their primaries.
  PositionSet
      obstructing;  // Writes wait for them, although they answer. They are evicted if that is possible.
  PositionSet full_outliers;  // Their disks are full, unlike most. They are evicted if that is possible.
  PositionSet cut_off;        // Their link to an in-sync member has failed, so they are not promoted.
  PositionSet returned;       // Their replaced servers have answered, with the stores that they had there.
  std::vector<ServerId> ready_servers;  // They answer in time and reach their peers. In increasing order.
  Epoch min_epoch = 0;                  // See get_min_epoch.
};

class MembershipPolicy {
 public:
  explicit MembershipPolicy(const GroupState& group);

  // Returns the installed view with the next epoch and the changes that are due. Call once per heartbeat
  // interval, and write the result if it differs.
  GroupView choose_view(const MembershipInput& input);
  void set_drained(ServerId server, bool is_drained);
  // Returns the w that the evictions due at the last choose_view need. Commits must keep to it before the
  // view can.
  uint32_t get_target_skip_limit() const { return target_skip_limit_; }

 private:
  struct PositionRecord {
    // The time that its server was out, minus the time in sync since. So brief returns do not reset it.
    Duration out_duration{};
    MemberState state = MemberState::kInSync;  // At the last choose_view.
    std::optional<Duration> last_lag_time;
  };
  struct ReturnBackoff {
    Duration delay{};
    Duration return_time = Duration::min();
    bool was_silent = false;
  };

  void update_out_durations(Duration now);
  void demote_old_disks(GroupView& view) const;
  void remove_members(GroupView& view, const MembershipInput& input);
  // Returns the working members that are drained, reclaimed or have a full disk, except those that the group
  // needs for its majority: a member that is out does not confirm the term.
  PositionSet select_leaving_members(const GroupView& view, const MembershipInput& input) const;
  PositionSet list_eviction_candidates(const GroupView& view, const MembershipInput& input) const;
  // Returns the first of `candidates` whose eviction keeps I1 with w = `skip_limit`, and the majority that
  // confirms the term.
  PositionSet select_evictions(const GroupView& view, const PositionSet& candidates,
                               const PositionSet& leaving, uint32_t skip_limit) const;
  // Returns the lowest w that all commits and roll-forwards satisfy once `evicted` are out.
  uint32_t find_lowest_skip_limit(const PositionSet& evicted) const;
  // The first silence of a server costs it no delay.
  void delay_return(ServerId server, Duration now, bool was_silent);
  bool may_return(ServerId server, const MembershipInput& input) const;
  void add_member(GroupView& view, Position position, const MembershipInput& input);
  std::vector<ServerId> list_spares(const GroupView& view, const MembershipInput& input) const;
  // Prefers the spare whose zone's loss would leave the highest residual distance, with `position` in it.
  // Then it prefers the host, and then the rack, that holds the fewest positions.
  ServerId choose_spare(const GroupView& view, Position position, const std::vector<ServerId>& spares) const;
  // Returns whether the position's replaced server should get it back from a spare that has not rebuilt it
  // yet.
  bool is_reclaimed(const GroupView& view, Position position, const MembershipInput& input) const;
  void fill_position(GroupView& view, Position position, const MembershipInput& input);
  void update_lag_flag(Member& member, Position position, const MembershipInput& input);

  const GroupState& group_;
  std::vector<ServerId> drained_;
  std::vector<PositionRecord> positions_;
  absl::btree_map<ServerId, ReturnBackoff> backoffs_;
  Duration last_choice_time_ = group_.start_time;
  uint32_t target_skip_limit_ = UINT32_MAX;
};

}  // namespace batchstore
