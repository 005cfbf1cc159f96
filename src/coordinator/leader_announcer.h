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
  LeaderAnnouncer(Network& network, const Topology& topology)
      : network_(network),
        topology_hash_(topology.hash),
        topology_frame_(wire::encode(Topology::kType, topology)) {}

  // A ViewRequest subscribes its connection.
  void observe_frame(ConnectionId connection, Bytes frame) {
    ViewRequest request;
    if (!decode_message(frame, request)) return;
    subscribers_.insert(connection);
    if (request.topology_hash != topology_hash_) send_topology(connection);
  }
  void remove_connection(ConnectionId connection) { subscribers_.erase(connection); }

  void announce_term(Epoch term) const {
    for (const ConnectionId connection : subscribers_)
      send_message(network_, connection, LeaderAnnouncement{term});
  }

 private:
  void send_topology(ConnectionId connection) const {
    std::ranges::copy(topology_frame_, network_.append_frame(connection, topology_frame_.size()));
  }

  Network& network_;
  uint64_t topology_hash_ = 0;
  Buffer topology_frame_;
  absl::btree_set<ConnectionId> subscribers_;
};

}  // namespace batchstore
