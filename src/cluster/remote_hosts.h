// Installs and controls a planned cluster on its hosts, through ssh and systemd.
#pragma once

#include "cluster/cluster_session.h"
#include "cluster/process.h"

namespace batchstore {

// `ssh_command` is followed by a host and a shell command. The remote user is root or has passwordless sudo.

// Runs `systemctl ACTION` on the nodes' units.
absl::Status control_remote_units(const Command& ssh_command, const std::string& action,
                                  const std::vector<Node>& nodes);

// Installs this executable, its libraries and the session's files on every host.
absl::Status install_on_hosts(const ClusterSession& session, const Command& ssh_command);

// Calls install_on_hosts, starts the nodes that are
// not running, and waits until the cluster is ready. Running nodes are left as they are.
absl::Status deploy_cluster(ClusterSession& session, const Command& ssh_command, Duration timeout);

}  // namespace batchstore
