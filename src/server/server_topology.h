// Keeps a server's configuration up to date from its coordinators, so that adding servers or changing the
// read budget restarts no server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/links/topology_tracker.h"
#include "server/server_environment.h"

namespace batchstore {

class ServerTopology {
 public:
  explicit ServerTopology(const ServerEnvironment& environment)
      : tracker_(environment.config, environment.layout, nullptr) {}

  // Returns `environment` with the configuration that this object maintains.
  ServerEnvironment rebind_environment(ServerEnvironment environment) const;

  // Returns false for a coordinator whose file has another layout, which therefore never leads.
  bool handle_topology(ConnectionId connection, const Topology& topology);
  // Must precede the handling of a frame, since the rounds in it are those of its sender's read budget.
  void adopt_read_budget(ConnectionId connection, Bytes frame);
  void handle_disconnect(ConnectionId connection) { read_budgets_.erase(connection); }

 private:
  client::TopologyTracker tracker_;
  absl::flat_hash_map<ConnectionId, uint32_t> read_budgets_;
  absl::Status last_refusal_;
};

}  // namespace batchstore
