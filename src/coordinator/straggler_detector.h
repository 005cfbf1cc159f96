// Finds the few members that keep a view change from ending. A view change needs every active member, so if
// each had a full timeout, members that fail in turn would keep writes closed, and reads under a new leader.
#pragma once

#include "coordinator/group_state.h"

namespace batchstore {

struct Stragglers {
  PositionSet silent;
  PositionSet slow;  // They may still answer heartbeats.
};

class StragglerDetector {
 public:
  StragglerDetector(const CoordinatorContext& context, const GroupState& group)
      : context_(context), group_(group), records_(context.get_parameters().position_count) {}

  void record_heartbeat_reply(Position position, Duration round_trip, Duration sync_delay);
  // Returns the members to remove along with the `failed` ones. Finds none if more than f positions would
  // then be unused, since these verdicts can be wrong. Call once per heartbeat interval.
  Stragglers find_stragglers(const PositionSet& failed, const PositionSet& suspected);

 private:
  struct Record {
    Duration last_round_trip{};
    // Until when the member counts as loaded.
    Duration slow_reply_expiry_time{};
    Duration slow_sync_expiry_time{};
  };

  // On a loaded machine or disk, healthy members are late in turn.
  bool is_load_high(Duration Record::*expiry_time) const;
  Duration get_fence_timeout(Position position, bool expects_failures) const;
  bool is_fence_overdue(Duration timeout) const;

  const CoordinatorContext& context_;
  const GroupState& group_;
  std::vector<Record> records_;
  Duration alert_expiry_time_{};    // Until then, further failures are expected.
  Duration silence_expiry_time_{};  // Until then, a member has recently been suspected.
};

}  // namespace batchstore
