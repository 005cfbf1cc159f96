// Tells a coordinator's clients its topology, and that it has become the leader. See
// journal/leader-announcement.md.
#pragma once

#include <absl/container/btree_set.h>

#include "protocol/leader_announcement.h"
#include "protocol/metadata_messages.h"
#include "protocol/topology.h"

namespace batchstore {

class LeaderAnnouncer {
 public:
  LeaderAnnouncer(Network& network, const TopologyFrame& topology) : network_(network), topology_(topology) {}

  // A ViewRequest subscribes its connection.
  void observe_frame(ConnectionId connection, Bytes frame) {
    ViewRequest request;
    if (!decode_message(frame, request)) return;
    subscribers_.insert(connection);
    if (request.topology_hash != topology_.get_hash() || request.group != topology_.get_sender_group())
      topology_.send_to(network_, connection);
  }
  void remove_connection(ConnectionId connection) { subscribers_.erase(connection); }

  void announce_term(Epoch term) const {
    for (const ConnectionId connection : subscribers_)
      send_message(network_, connection, LeaderAnnouncement{term});
  }

 private:
  Network& network_;
  const TopologyFrame& topology_;
  absl::btree_set<ConnectionId> subscribers_;
};

}  // namespace batchstore
