// Drains, replacements and rolling restarts. Each timeout limits one wait, and progress goes to standard
// error.
#pragma once

#include "cluster/cluster_session.h"
#include "cluster/process.h"

namespace batchstore {

// These three need a session with Role::kNode.

// Returns once the server holds no current data that its group relies on.
absl::Status drain_server(ClusterSession& session, const Node& server, Duration timeout);
// Returns once the server is in sync or a spare.
absl::Status undrain_server(ClusterSession& session, const Node& server, Duration timeout);
// Drains the server and returns once a spare is in sync at its position. Changes nothing if there is no
// spare.
absl::Status replace_server(ClusterSession& session, const Node& server, Duration timeout);

struct RestartOptions {
  std::vector<Node> nodes;
  uint32_t max_parallel_servers = 1;
  Command ssh_command;  // For the nodes that were not started from the session's directory.
  Duration timeout{};
};

// Restarts the etcd members, then the servers, then the standbys, then the leaders. A step begins when the
// group serves and stays within its fault limit, and ends when the restarted nodes have caught up.
absl::Status restart_nodes(ClusterSession& session, const RestartOptions& options);

// Brings a running cluster to the session's file, which may have more servers and groups or another read
// budget. Starts the new nodes, restarts the coordinators that have another file, and lets new rows use all
// groups. Can be repeated after a failure.
absl::Status apply_topology(ClusterSession& session, const Command& ssh_command, Duration timeout);

}  // namespace batchstore
