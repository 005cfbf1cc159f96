// Chooses whom to evict when members that all answer the leader cannot reach each other.
#pragma once

#include "coordinator/group_state.h"

namespace batchstore {

class PartitionDetector {
 public:
  PartitionDetector(const CoordinatorContext& context, const GroupState& group)
      : context_(context), group_(group), records_(context.get_parameters().position_count) {}

  // Returns the members to evict for PREPAREs that have been reported as stalled for `timeout`. Stalls that
  // involve `explained` have another cause. Call once per heartbeat interval.
  PositionSet find_partitioned_members(const PositionSet& explained, Duration timeout);

  // Returns true once per request that the member should probe its peers.
  bool take_probe_request(Position position) { return std::exchange(records_[position].should_probe, false); }
  // Returns whether an active member cannot reach `server`, whose return would stall writes again.
  bool is_cut_off(ServerId server) const;

 private:
  struct Record {
    std::optional<Duration> complaint_time;  // Since when it has named stalled holders.
    uint32_t complaint_score = 0;
    bool should_probe = false;
    std::vector<ServerId> unreachable_peers;  // As last reported. Lasts across epochs.
  };
  struct ProbedLink {
    Position accuser = 0;
    Position holder = 0;
    Duration start_time{};
  };

  void update_unreachable_peers();
  void request_probes(Position accuser, Position holder, Duration timeout);
  std::optional<Position> find_most_accused_member(const PositionSet& explained, Duration timeout);
  PositionSet get_unreachable_members(Position position) const;
  PositionSet find_smaller_side(const ProbedLink& link, const PositionSet& explained) const;

  const CoordinatorContext& context_;
  const GroupState& group_;
  std::vector<Record> records_;
  std::optional<ProbedLink> probed_link_;  // One at a time, since a probe connects to every member.
};

}  // namespace batchstore
