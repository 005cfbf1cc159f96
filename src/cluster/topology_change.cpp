// Servers and clients take the topology from the coordinators, and coordinators hand over without a gap. So a
// change restarts only those.
#include "cluster/maintenance.h"
#include "cluster/remote_hosts.h"
#include "common/errors.h"
#include "protocol/topology.h"

namespace batchstore {
namespace {

// A failure is a warning, because a large cluster always has hosts that are down. The later steps wait for
// what they need.
void start_new_nodes(ClusterSession& session, const Command& ssh_command, Duration timeout) {
  const auto warn_on_error = [](const absl::Status& status) {
    if (!status.ok()) fmt::print(stderr, "warning: {}\n", std::string(status.message()));
  };
  const ClusterConfig& config = session.get_config();
  const auto has_started = [&](const Node& node) { return session.get_supervisor().has_started(node); };
  const bool runs_here = std::ranges::any_of(list_nodes(config), has_started);
  if (!runs_here) warn_on_error(install_on_hosts(session, ssh_command));
  const ClusterStatus status = session.query_status();
  // A leader evicts the servers that do not reply, so the coordinators start last.
  for (const NodeRole role : {NodeRole::kServer, NodeRole::kCoordinator, NodeRole::kGateway}) {
    std::vector<Node> nodes = list_nodes(config, role);
    std::erase_if(nodes, [&](const Node& node) {
      const NodeStatus& state = status.get_node(node);
      const bool is_member = state.position && status.groups[node.config->group].leader;
      return state.state != NodeState::kDown || state.is_drained || is_member;
    });
    if (nodes.empty()) continue;
    fmt::print(stderr, "starting {} {} nodes\n", nodes.size(), get_role_name(role));
    warn_on_error(runs_here ? session.start_nodes(nodes, timeout)
                            : control_remote_units(ssh_command, "enable --quiet --now", nodes));
  }
}

std::vector<Node> list_outdated_coordinators(ClusterSession& session) {
  std::vector<Node> nodes;
  for (const NodeStatus& node : session.query_status().nodes) {
    const CoordinatorStatus* status = node.get_coordinator_status();
    if (status != nullptr &&
        status->topology_hash != make_topology(session.get_config(), node.node.config->group).hash)
      nodes.push_back(node.node);
  }
  return nodes;
}

}  // namespace

absl::Status apply_topology(ClusterSession& session, const Command& ssh_command, Duration timeout) {
  start_new_nodes(session, ssh_command, timeout);
  if (const std::vector<Node> outdated = list_outdated_coordinators(session); !outdated.empty()) {
    BATCHSTORE_RETURN_IF_ERROR(
        restart_nodes(session, {.nodes = outdated, .ssh_command = ssh_command, .timeout = timeout}));
  }
  if (const std::vector<Node> outdated = list_outdated_coordinators(session); !outdated.empty()) {
    return make_failed_precondition(
        "{} has another cluster file after its restart; copy this one to its host and repeat the command",
        outdated.front().get_name());
  }
  return session.wait_for_status(timeout, [&](const ClusterStatus& status) {
    BATCHSTORE_RETURN_IF_ERROR(check_cluster_ready(status, {}));
    return session.get_client().activate_groups(*status.groups.front().leader);
  });
}

}  // namespace batchstore
