// Keeps a server's configuration up to date from its coordinators, so that adding servers or changing the
// read budget restarts no server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/links/topology_tracker.h"
#include "server/server_environment.h"

namespace batchstore {

class ServerTopology {
 public:
  explicit ServerTopology(const ServerEnvironment& environment);

  // Returns `environment` with the configuration that this object maintains.
  ServerEnvironment rebind_environment(ServerEnvironment environment) const;

  // Returns false for a coordinator whose file has another layout, which therefore never leads.
  bool handle_topology(ConnectionId connection, const Topology& topology);
  // Must precede the handling of a frame, since the rounds in it are those of its sender's read budget.
  // Returns false for a coordinator that has missed a move of nodes, and so may run on a host that has been
  // replaced. `stored_revision` is the address revision of the server's view, which outlasts a restart.
  bool admit_frame(ConnectionId connection, Bytes frame, uint32_t stored_revision);
  // Returns the reply to a client's ViewRequest: a Topology with only the coordinators of `group`.
  Topology describe_coordinators(GroupId group) const;
  void handle_disconnect(ConnectionId connection) { senders_.erase(connection); }

 private:
  struct Sender {
    uint32_t read_budget = 0;
    uint32_t address_revision = 0;
  };

  client::TopologyTracker tracker_;
  absl::flat_hash_map<ConnectionId, Sender> senders_;
  uint32_t leader_revision_ = 0;  // The highest address revision that a leader has had.
  absl::Status last_refusal_;
};

}  // namespace batchstore
