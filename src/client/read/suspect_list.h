// The servers that recently were late or disconnected, which the plans of one group should avoid. Pure.
#pragma once

#include "client/read/retry_policy.h"
#include "config/cluster_config.h"
#include "protocol/group_view.h"

namespace batchstore::client {

// By then the leader itself avoids a failed server.
inline Duration get_suspicion_duration(const Timing& timing) { return 2 * timing.get_blocking_timeout(); }

class SuspectList {
 public:
  // `layout` must outlive this object.
  explicit SuspectList(const Layout& layout) : layout_(layout) {}

  void add_suspect(ServerId server, const GroupView& view, Duration expiry_time);
  void remove_suspect(ServerId server) {
    if (!suspects_.empty())
      std::erase_if(suspects_, [&](const Suspect& suspect) { return suspect.source.server == server; });
  }
  // Returns the positions of the suspects that are members, or none if there are too many for failures to
  // explain. Appends the other suspects to `other_servers`, up to a size of kMaxExcludedServers.
  PositionSet list_suspects(Duration now, std::vector<ServerId>& other_servers);

 private:
  struct Suspect {
    ReadSource source;
    Duration expiry_time{};
  };

  bool can_have_failed(const PositionSet& positions);

  const Layout& layout_;
  std::vector<Suspect> suspects_;
  // The last result of is_durable_without, which takes longer than a lookup.
  PositionSet checked_positions_;
  bool is_durable_ = true;
};

}  // namespace batchstore::client
