#include "cluster/remote/cluster_deployment.h"

#include <fmt/format.h>

#include "cluster/maintenance/etcd_readiness.h"
#include "cluster/maintenance/outdated_nodes.h"
#include "cluster/maintenance/witness_addition.h"
#include "cluster/plan/cluster_creation.h"
#include "cluster/plan/plan_history.h"
#include "cluster/plan/support_files.h"
#include "cluster/remote/remote_hosts.h"
#include "common/errors.h"
#include "config/config_file.h"

namespace batchstore {
namespace {

// Skipping the host would leave its running nodes with outdated secrets.
absl::Status check_skipped_hosts(const ClusterConfig& config, const ClusterStatus& status,
                                 const RemoteHosts& hosts) {
  if (hosts.select_reachable_nodes(list_deployed_nodes(config)).empty())
    return make_failed_precondition("ssh failed on all {} hosts", list_hosts(config).size());
  for (const NodeStatus& node : status.nodes) {
    const std::string host = get_host(*node.node.config);
    if (node.is_running() && !hosts.is_reachable(host))
      return make_failed_precondition("ssh failed on {}, although {} runs there", host, node.node.get_name());
  }
  return absl::OkStatus();
}

bool has_leader(const ClusterStatus& status) {
  return std::ranges::any_of(status.groups,
                             [](const GroupStatus& group) { return group.leader.has_value(); });
}

// Beside a leader of this release, a node of another wire version has only missed the upgrade.
absl::StatusOr<std::vector<Node>> list_incompatible_nodes(const ClusterStatus& status) {
  std::vector<Node> nodes;
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_incompatible()) continue;
    if (!has_leader(status)) {
      return make_failed_precondition("{}: {}. No host was changed; stop the clients and pass --full-stop",
                                      node.node.get_name(), std::string(node.reply.status().message()));
    }
    nodes.push_back(node.node);
  }
  return nodes;
}

absl::Status check_nodes_running(const ClusterStatus& status, const std::vector<Node>& nodes) {
  for (const Node& node : nodes) {
    const NodeStatus& state = status.get_node(node);
    if (state.state == NodeState::kDown && !state.is_drained) return check_node_ready(state);
  }
  return absl::OkStatus();
}

// With hosts down, a group may be unable to accept writes, or to let a server catch up.
absl::Status check_deployed(const ClusterStatus& status, const std::vector<Node>& nodes,
                            bool has_skipped_hosts) {
  BATCHSTORE_RETURN_IF_ERROR(check_nodes_running(status, nodes));
  for (GroupId group = 0; group < status.groups.size(); ++group) {
    if (!has_skipped_hosts || !status.groups[group].leader_status.accepts_reads)
      BATCHSTORE_RETURN_IF_ERROR(check_group_serving(status, group));
  }
  for (const Node& node : nodes) {
    if (!has_skipped_hosts && !status.get_node(node).is_drained)
      BATCHSTORE_RETURN_IF_ERROR(check_node_ready(status.get_node(node)));
  }
  return absl::OkStatus();
}

// A coordinator whose host was down during a topology change has started with the earlier file. A file that
// no coordinator has yet is left to the command that changed it, unless a group needs it to elect a leader.
absl::Status complete_topology_change(ClusterSession& session, RemoteHosts& hosts, Duration timeout) {
  const ClusterConfig& config = session.get_config();
  const ClusterStatus status = session.query_status();
  const auto running_count = std::ranges::count_if(status.nodes, &NodeStatus::get_coordinator_status);
  const bool is_file_in_use = std::ssize(list_outdated_coordinators(config, status)) < running_count;
  const bool lacks_leader = std::ranges::any_of(
      status.groups, [](const GroupStatus& group) { return !group.leader && !group.is_removed; });
  if ((!is_file_in_use && !lacks_leader) || count_known_servers(config, status) < config.servers.size())
    return absl::OkStatus();
  return restart_outdated_coordinators(session, hosts, timeout);
}

absl::Status start_deployed_nodes(ClusterSession& session, RemoteHosts& hosts, Duration timeout) {
  const std::vector<Node> nodes = list_deployed_nodes(session.get_config());
  // A leader evicts the servers that do not reply, so the coordinators start last.
  const auto [coordinators, other_nodes] = split_off_coordinators(nodes);
  fmt::print(stderr, "starting etcd, the witnesses, the servers and the gateways\n");
  BATCHSTORE_RETURN_IF_ERROR(hosts.control_units("enable --quiet --now", other_nodes));
  BATCHSTORE_RETURN_IF_ERROR(
      session.wait_for_status(timeout, [&, &started = other_nodes](const ClusterStatus& status) {
        absl::Status result = check_nodes_running(status, hosts.select_reachable_nodes(started));
        if (result.ok() || session.get_config().address_revision == 0 || !is_etcd_down(status)) return result;
        // The members then know only each other's earlier addresses, and need a quorum to change those.
        return absl::UnavailableError(fmt::format(
            "{}; if etcd's data is a cold copy from before all its members moved, stop them, move their data "
            "directories aside, start them, run `cluster rebuild-metadata`, and deploy again",
            std::string(result.message())));
      }));
  fmt::print(stderr, "starting the coordinators\n");
  BATCHSTORE_RETURN_IF_ERROR(hosts.control_units("enable --quiet --now", coordinators));
  const std::vector<Node> reachable_nodes = hosts.select_reachable_nodes(nodes);
  BATCHSTORE_RETURN_IF_ERROR(session.wait_for_status(
      timeout, [&](const ClusterStatus& status) { return check_nodes_running(status, reachable_nodes); }));
  BATCHSTORE_RETURN_IF_ERROR(restart_conflicting_nodes(session, hosts, timeout));
  BATCHSTORE_RETURN_IF_ERROR(complete_topology_change(session, hosts, timeout));
  const size_t skipped_count = nodes.size() - reachable_nodes.size();
  BATCHSTORE_RETURN_IF_ERROR(session.wait_for_status(timeout, [&](const ClusterStatus& status) {
    return check_deployed(status, reachable_nodes, skipped_count != 0);
  }));
  if (skipped_count != 0) {
    fmt::print(stderr,
               "batchstore: warning: {} nodes are on hosts that are down; deploy again when those return, or "
               "run `cluster replace-host` or `remove-host`\n",
               skipped_count);
  }
  return absl::OkStatus();
}

absl::Status store_added_witnesses(const ClusterSession& session, PortReservation& ports) {
  const std::filesystem::path& directory = session.get_directory();
  BATCHSTORE_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory));
  ClusterConfig config = session.get_config();
  BATCHSTORE_RETURN_IF_ERROR(add_witnesses(config, ports));
  fmt::print(stderr, "adding {} witnesses to {}\n", config.witnesses.size(), kClusterFileName);
  BATCHSTORE_RETURN_IF_ERROR(record_plan_files(directory, session.get_config()));
  BATCHSTORE_RETURN_IF_ERROR(write_scrape_config(directory, config, session.get_config()));
  return save_cluster_config(config, directory / kClusterFileName);
}

// Stops `outdated_nodes` in between.
absl::Status install_and_start(ClusterSession& session, RemoteHosts& hosts,
                               const std::vector<Node>& outdated_nodes, Duration timeout) {
  const ClusterConfig& config = session.get_config();
  BATCHSTORE_RETURN_IF_ERROR(write_support_files(session.get_directory()));
  fmt::print(stderr, "installing on {} hosts\n", list_hosts(config).size());
  BATCHSTORE_RETURN_IF_ERROR(hosts.install_files(config, list_hosts(config)));
  if (!outdated_nodes.empty()) fmt::print(stderr, "stopping {} nodes\n", outdated_nodes.size());
  for (const std::vector<Node>& nodes : split_off_coordinators(outdated_nodes))
    BATCHSTORE_RETURN_IF_ERROR(hosts.control_units("stop", nodes));
  return start_deployed_nodes(session, hosts, timeout);
}

}  // namespace

absl::Status deploy_cluster(ClusterSession& session, const DeployOptions& options) {
  const ClusterConfig& config = session.get_config();
  if (is_local_cluster(config) && session.get_supervisor().has_started(list_nodes(config).front())) {
    return make_failed_precondition(
        "{} holds a local cluster, which `cluster up` starts; `cluster deploy` needs a directory of `cluster "
        "plan`",
        session.get_directory().string());
  }
  RemoteHosts hosts(options.ssh_command, session.get_directory());
  BATCHSTORE_RETURN_IF_ERROR(hosts.check_hosts(config, list_hosts(config)));
  const ClusterStatus status = session.query_status();
  BATCHSTORE_RETURN_IF_ERROR(check_file_current(config, status));
  BATCHSTORE_RETURN_IF_ERROR(check_skipped_hosts(config, status, hosts));
  if (options.stops_all_nodes && has_leader(status)) {
    BATCHSTORE_RETURN_IF_ERROR(
        add_error_context("no host was changed; start or repair etcd first", check_etcd_writable(status)));
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Node> outdated_nodes, options.stops_all_nodes
                                                                          ? list_deployed_nodes(config)
                                                                          : list_incompatible_nodes(status));
  // A running coordinator would not know the added witnesses, and so could not take over.
  const bool starts_all_nodes =
      options.stops_all_nodes || std::ranges::none_of(status.nodes, &NodeStatus::is_running);
  if (!config.witnesses.empty() || !starts_all_nodes)
    return install_and_start(session, hosts, outdated_nodes, options.timeout);
  PortReservation ports;
  BATCHSTORE_RETURN_IF_ERROR(store_added_witnesses(session, ports));
  BATCHSTORE_ASSIGN_OR_RETURN(
      const auto new_session,
      ClusterSession::open(session.get_directory() / kClusterFileName, Role::kAdministrator));
  return install_and_start(*new_session, hosts, outdated_nodes, options.timeout);
}

}  // namespace batchstore
