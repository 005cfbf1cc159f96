// A witness confirms the terms of all groups' leaders (I5). It has no disk, no clock and no outgoing
// connection. See docs/protocol.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/status_messages.h"
#include "protocol/witness_messages.h"

namespace batchstore {

// Pass it to Network::listen, and destroy the network with it.
class Witness final : public NetworkHandler {
 public:
  explicit Witness(Network& network) : network_(network) {}

  WitnessStatus get_status() const { return {sessions_.size(), probe_count_}; }

  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

 private:
  // It ends with its connection. No term outlives it, so a cluster that goes back in time needs no restart of
  // its witnesses once its earlier leaders have ended.
  struct Session {
    ConnectionId connection = 0;
    Epoch term = 0;
  };

  // These return false if the frame is malformed or out of order.
  bool dispatch_frame(ConnectionId connection, Bytes frame);
  bool handle_fence(ConnectionId connection, const WitnessFence& fence);
  bool handle_probe(ConnectionId connection, const TermProbe& probe);
  void end_session(ConnectionId connection);

  Network& network_;
  absl::flat_hash_map<GroupId, Session> sessions_;
  absl::flat_hash_map<ConnectionId, GroupId> groups_;  // Of the connections in sessions_.
  uint64_t probe_count_ = 0;
};

}  // namespace batchstore
