// Finds the members that keep a group's writes paused although the others have folded their deltas, as one
// with a slow disk does. Such a member answers in time, so the failure detector finds no delay.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "coordinator/group_state.h"

namespace batchstore {

class BacklogDetector {
 public:
  explicit BacklogDetector(const GroupState& group) : group_(group), pauses_(group.view.members.size()) {}

  // Call about once per heartbeat interval.
  PositionSet find_blocking_members(Duration now);

 private:
  struct Pause {
    Duration duration{};
    Duration peak_sync_delay{};  // Meanwhile, of the slowest member that must be healthy.
  };

  const GroupState& group_;
  std::vector<Pause> pauses_;  // By position.
  absl::flat_hash_set<ServerId> reported_servers_;
  Duration last_call_time_{};
};

}  // namespace batchstore
