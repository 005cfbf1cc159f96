// Tells a coordinator's clients that it has become the leader. See journal/leader-announcement.md.
#pragma once

#include <absl/container/btree_set.h>

#include "protocol/leader_announcement.h"

namespace batchstore {

class LeaderAnnouncer {
 public:
  explicit LeaderAnnouncer(Network& network) : network_(network) {}

  // A ViewRequest subscribes its connection.
  void observe_frame(ConnectionId connection, Bytes frame) {
    if (get_message_type(frame) == MessageType::kViewRequest) subscribers_.insert(connection);
  }
  void remove_connection(ConnectionId connection) { subscribers_.erase(connection); }

  void announce_term(Epoch term) const {
    for (const ConnectionId connection : subscribers_)
      send_message(network_, connection, LeaderAnnouncement{term});
  }

 private:
  Network& network_;
  absl::btree_set<ConnectionId> subscribers_;
};

}  // namespace batchstore
