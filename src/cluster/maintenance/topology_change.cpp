// Servers, gateways and clients take the topology from the coordinators, and coordinators hand over without a
// gap. So a change restarts only those.
#include "cluster/maintenance/topology_change.h"

#include "cluster/maintenance/etcd_readiness.h"
#include "cluster/maintenance/maintenance.h"
#include "cluster/maintenance/outdated_nodes.h"
#include "cluster/plan/cluster_creation.h"
#include "cluster/plan/etcd_certificates.h"
#include "cluster/plan/plan_history.h"
#include "cluster/plan/support_files.h"
#include "cluster/polling.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "config/text_file.h"
#include "io/socket.h"
#include "protocol/replaced_members.h"

namespace batchstore {
namespace {

void warn_on_error(const absl::Status& status) {
  if (!status.ok()) fmt::print(stderr, "batchstore: warning: {}\n", std::string(status.message()));
}

class TopologyChange {
 public:
  explicit TopologyChange(const ChangeOptions& options) : options_(options) {}

  absl::Status store_edit(EditFunction edit_config) {
    BATCHSTORE_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory_));
    BATCHSTORE_ASSIGN_OR_RETURN(session_, ClusterSession::open(directory_ / kClusterFileName, options_.role));
    const ClusterConfig& config = session_->get_config();
    runs_here_ = std::ranges::any_of(
        list_nodes(config), [&](const Node& node) { return session_->get_supervisor().has_started(node); });
    BATCHSTORE_RETURN_IF_ERROR(check_existing_hosts());
    ClusterStatus status = session_->query_status();
    BATCHSTORE_RETURN_IF_ERROR(check_file_current(config, status));
    BATCHSTORE_RETURN_IF_ERROR(check_wire_versions(status));
    if (!options_.is_plan_only) {
      BATCHSTORE_RETURN_IF_ERROR(
          add_error_context("nothing was changed; start the cluster first, or repair etcd",
                            check_etcd_writable(status, options_.repairs_cluster)));
    }
    const GroupId first_group = status.get_first_group();
    if (!options_.is_plan_only && !options_.repairs_cluster && !status.groups[first_group].leader)
      return make_failed_precondition("group {} has no leader; start the cluster first", first_group);
    if (!options_.is_plan_only && options_.drains_departing_host) {
      BATCHSTORE_RETURN_IF_ERROR(
          add_error_context("nothing was changed; start or repair etcd first", start_etcd_quorum(status)));
      BATCHSTORE_RETURN_IF_ERROR(start_missing_leaders(status));
    }
    BATCHSTORE_ASSIGN_OR_RETURN(const TopologyEdit edit, edit_config(*session_, status));
    BATCHSTORE_RETURN_IF_ERROR(check_new_hosts(edit.config));
    BATCHSTORE_RETURN_IF_ERROR(check_new_addresses_free(edit.config));
    BATCHSTORE_RETURN_IF_ERROR(check_restarts_possible(edit.config, status));
    BATCHSTORE_RETURN_IF_ERROR(check_moves_possible(edit));
    if (!edit.drained_servers.empty())
      BATCHSTORE_RETURN_IF_ERROR(release_positions(*session_, edit.drained_servers, options_.timeout));
    if (!options_.is_plan_only) stop_nodes(edit.stopped_nodes);
    BATCHSTORE_RETURN_IF_ERROR(write_files(edit.config));
    if (options_.is_plan_only) return absl::OkStatus();
    return add_error_context("cluster.toml has the change, but no node was restarted", edit.refusal);
  }

  absl::Status apply_files() {
    BATCHSTORE_ASSIGN_OR_RETURN(session_, ClusterSession::open(directory_ / kClusterFileName, options_.role));
    BATCHSTORE_RETURN_IF_ERROR(start_added_servers());
    BATCHSTORE_RETURN_IF_ERROR(install_files(list_deployed_nodes(session_->get_config())));
    if (options_.repairs_cluster) BATCHSTORE_RETURN_IF_ERROR(repair_etcd());
    BATCHSTORE_RETURN_IF_ERROR(restart_conflicting_nodes(*session_, hosts_, options_.timeout));
    // A leader evicts the servers that do not reply, so the coordinators start last.
    for (const NodeRole role :
         {NodeRole::kWitness, NodeRole::kServer, NodeRole::kGateway, NodeRole::kCoordinator})
      start_stopped_nodes(role);
    BATCHSTORE_RETURN_IF_ERROR(restart_outdated_coordinators(*session_, hosts_, options_.timeout));
    stop_removed_group();
    BATCHSTORE_RETURN_IF_ERROR(session_->wait_for_status(options_.timeout, [&](const ClusterStatus& status) {
      BATCHSTORE_RETURN_IF_ERROR(check_cluster_ready(status, {}));
      return session_->get_client().activate_groups(*status.groups[status.get_first_group()].leader);
    }));
    BATCHSTORE_RETURN_IF_ERROR(session_->wait_for_status(options_.timeout, [&](const ClusterStatus& status) {
      return check_cluster_ready(status, started_gateways_);
    }));
    return clear_replacement_revisions();
  }

 private:
  bool uses_ssh() const { return !runs_here_ && !options_.is_plan_only; }

  absl::Status check_existing_hosts() {
    const ClusterConfig& config = session_->get_config();
    if (!uses_ssh()) return absl::OkStatus();
    const std::string& departing_host = options_.departing_host;
    std::vector<std::string> hosts = list_hosts(config);
    if (std::erase(hosts, departing_host) != 0 && !hosts_.check_hosts(config, {departing_host}).ok())
      hosts_.skip_host(departing_host);
    return hosts_.check_hosts(config, hosts);
  }

  absl::Status check_wire_versions(const ClusterStatus& status) const {
    for (const NodeStatus& node : status.nodes) {
      if (!node.is_incompatible() || is_on_host(*node.node.config, options_.departing_host)) continue;
      return make_failed_precondition("{}: {}. Nothing was changed; upgrade with `cluster deploy` first",
                                      node.node.get_name(), std::string(node.reply.status().message()));
    }
    return absl::OkStatus();
  }

  // The caller has the directory's lock.
  void start_nodes_under_lock(const std::vector<Node>& nodes) {
    if (!runs_here_) return start_nodes(nodes);
    for (const StartFailure& failure :
         session_->get_supervisor().start_nodes(session_->get_client(), nodes, options_.timeout))
      warn_on_error(failure.cause);
  }

  // The edit drains and stops the nodes of the departing host before repair_etcd runs. Updates `status`.
  absl::Status start_etcd_quorum(ClusterStatus& status) {
    const ClusterConfig& config = session_->get_config();
    if (!is_etcd_down(status) || !find_host_nodes(config, options_.departing_host).ok())
      return absl::OkStatus();
    std::vector<Node> members = select_startable_nodes(list_nodes(config, NodeRole::kEtcd));
    std::erase_if(members, [&](const Node& member) {
      return status.get_node(member).is_running() || is_on_host(*member.config, options_.departing_host);
    });
    if (members.empty()) return check_etcd_writable(status);
    start_nodes_under_lock(members);
    return wait_until(options_.timeout, [&] {
      status = session_->query_status();
      BATCHSTORE_RETURN_IF_ERROR(check_etcd_writable(status));
      return check_file_current(config, status);
    });
  }

  // An interrupted run may have stopped a group's only coordinator before it stored the edit. Updates
  // `status`.
  absl::Status start_missing_leaders(ClusterStatus& status) {
    const ClusterConfig& config = session_->get_config();
    std::vector<Node> coordinators = select_startable_nodes(list_nodes(config, NodeRole::kCoordinator));
    std::erase_if(coordinators, [&](const Node& node) {
      const auto is_departing = [&](const NodeConfig& server) {
        return server.group == node.config->group && !server.is_removed &&
               is_on_host(server, options_.departing_host);
      };
      return status.groups[node.config->group].leader || status.get_node(node).is_running() ||
             std::ranges::none_of(config.servers, is_departing);
    });
    if (coordinators.empty()) return absl::OkStatus();
    start_nodes_under_lock(coordinators);
    return wait_until(options_.timeout, [&] {
      status = session_->query_status();
      for (const Node& node : coordinators) {
        if (!status.groups[node.config->group].leader) return check_group_serving(status, node.config->group);
      }
      return check_file_current(config, status);
    });
  }

  // An etcd member that keeps its certificate would lose its peers, and a coordinator its servers.
  absl::Status check_restarts_possible(const ClusterConfig& config, const ClusterStatus& status) const {
    const bool restarts_etcd = config.etcd.endpoints != session_->get_config().etcd.endpoints;
    const std::vector<Node> outdated = list_outdated_coordinators(config, status);
    for (const NodeStatus& node : status.nodes) {
      const std::string host = get_host(*node.node.config);
      // Without ssh, the operator restarts the coordinators before the last run.
      const bool is_current = node.get_coordinator_status() != nullptr &&
                              std::ranges::count(outdated, node.node.config, &Node::config) == 0;
      const bool needs_restart = (node.node.role == NodeRole::kCoordinator && !is_current) ||
                                 (restarts_etcd && node.node.role == NodeRole::kEtcd);
      if (needs_restart && node.is_running() && !hosts_.is_reachable(host) &&
          find_host_nodes(config, host).ok()) {
        return make_failed_precondition("ssh failed on {}, where {} must restart; nothing was changed", host,
                                        node.node.get_name());
      }
    }
    return absl::OkStatus();
  }

  absl::Status check_moves_possible(const TopologyEdit& edit) const {
    for (const Node& node : edit.stopped_nodes) {
      const absl::StatusOr<Node> moved = find_node(edit.config, node.get_name());
      if (!moved.ok() || moved->config->is_removed || hosts_.is_reachable(get_host(*moved->config))) continue;
      return make_failed_precondition("ssh failed on {}, to which {} would move; nothing was changed",
                                      get_host(*moved->config), node.get_name());
    }
    return absl::OkStatus();
  }

  // Without ssh, those are the nodes of this machine. Behind NAT, only an earlier start shows its address.
  std::vector<Node> select_startable_nodes(std::vector<Node> nodes) const {
    if (!runs_here_) return hosts_.select_reachable_nodes(std::move(nodes));
    std::set<std::string> started_hosts;
    for (const Node& node : list_nodes(session_->get_config())) {
      if (session_->get_supervisor().has_started(node)) started_hosts.insert(get_host(*node.config));
    }
    std::erase_if(nodes, [&](const Node& node) {
      return !started_hosts.contains(get_host(*node.config)) && !is_local_host(get_host(*node.config));
    });
    return nodes;
  }

  absl::Status check_new_hosts(const ClusterConfig& config) {
    if (!uses_ssh()) return absl::OkStatus();
    std::vector<std::string> hosts;
    std::ranges::set_difference(list_hosts(config), list_hosts(session_->get_config()),
                                std::back_inserter(hosts));
    BATCHSTORE_RETURN_IF_ERROR(hosts_.check_hosts(config, hosts));
    std::erase_if(hosts, [&](const std::string& host) { return hosts_.is_reachable(host); });
    if (hosts.empty()) return absl::OkStatus();
    return make_failed_precondition("ssh failed on the new hosts {}; nothing was changed",
                                    fmt::join(hosts, ", "));
  }

  // A repaired machine boots with its former nodes, which would pass for the new ones. So would the nodes of
  // an existing host that is listed under another name.
  absl::Status check_new_addresses_free(const ClusterConfig& config) {
    const std::vector<std::string> known_hosts = list_hosts(session_->get_config());
    std::vector<Node> nodes = list_deployed_nodes(config);
    std::erase_if(nodes, [&](const Node& node) {
      return node.role == NodeRole::kEtcd || std::ranges::binary_search(known_hosts, get_host(*node.config));
    });
    nodes = session_->get_client().select_answering_nodes(nodes);
    if (nodes.empty()) return absl::OkStatus();
    return make_failed_precondition(
        "a node already runs at {}, the new address of {}; stop and disable that host's former nodes. "
        "Nothing was changed",
        nodes.front().config->address, nodes.front().get_name());
  }

  absl::Status write_files(const ClusterConfig& config) {
    const ClusterConfig& previous = session_->get_config();
    if (!is_local_cluster(config)) {
      BATCHSTORE_RETURN_IF_ERROR(record_plan_files(directory_, previous));
      BATCHSTORE_RETURN_IF_ERROR(write_support_files(directory_));
      BATCHSTORE_RETURN_IF_ERROR(write_scrape_config(directory_, config, previous));
    }
    if (config.etcd.endpoints != previous.etcd.endpoints)
      BATCHSTORE_RETURN_IF_ERROR(renew_member_certificate(config.etcd));
    if (format_cluster_config(config, directory_) == format_cluster_config(previous, directory_))
      return absl::OkStatus();
    return save_cluster_config(config, directory_ / kClusterFileName);
  }

  absl::Status install_files(const std::vector<Node>& nodes) {
    std::vector<std::string> hosts;
    for (const Node& node : nodes) {
      if (installed_hosts_.insert(get_host(*node.config)).second) hosts.push_back(get_host(*node.config));
    }
    return runs_here_ ? absl::OkStatus() : hosts_.install_files(session_->get_config(), hosts);
  }

  // A failure is a warning, because the later steps wait for what they need.
  void start_nodes(const std::vector<Node>& nodes) {
    if (nodes.empty()) return;
    fmt::print(stderr, "starting {} {} nodes\n", nodes.size(), get_role_name(nodes.front().role));
    warn_on_error(runs_here_ ? session_->start_nodes(nodes, options_.timeout)
                             : hosts_.control_units("enable --quiet --now", nodes));
  }

  void stop_nodes(const std::vector<Node>& nodes) {
    for (const std::vector<Node>& batch : split_off_coordinators(nodes)) {
      warn_on_error(runs_here_ ? session_->get_supervisor().stop_nodes(batch)
                               : hosts_.control_units("disable --quiet --now", batch));
    }
  }

  void stop_removed_group() {
    std::vector<Node> nodes = list_nodes(session_->get_config());
    std::erase_if(nodes, [&](const Node& node) {
      return !node.config->is_removed || node.config->group != options_.removed_group;
    });
    if (!nodes.empty()) stop_nodes(nodes);
  }

  // No coordinator learns of a server before it has replied, so an expansion that fails here can be undone.
  absl::Status start_added_servers() {
    std::vector<Node> servers = list_nodes(session_->get_config(), NodeRole::kServer);
    const size_t known_count = count_known_servers(session_->get_config(), session_->query_status());
    std::erase_if(
        servers, [&](const Node& server) { return server.index < known_count || server.config->is_removed; });
    BATCHSTORE_RETURN_IF_ERROR(install_files(servers));
    start_nodes(select_startable_nodes(servers));
    const absl::Status result = session_->wait_for_status(options_.timeout, [&](const ClusterStatus& status) {
      for (const Node& server : servers) {
        if (status.get_node(server).state != NodeState::kDown) continue;
        const absl::Status cause = check_node_ready(status.get_node(server));
        return hosts_.is_reachable(get_host(*server.config)) ? cause
                                                             : absl::FailedPreconditionError(cause.message());
      }
      return absl::OkStatus();
    });
    return add_error_context(
        "the cluster does not use the added servers yet; repeat `cluster expand`, with a corrected or the "
        "original host list if need be",
        result);
  }

  void start_stopped_nodes(NodeRole role) {
    const ClusterStatus status = session_->query_status();
    std::vector<Node> nodes = select_startable_nodes(list_nodes(session_->get_config(), role));
    std::erase_if(nodes, [&](const Node& node) {
      const NodeStatus& state = status.get_node(node);
      const bool is_member = state.position && status.groups[node.config->group].leader;
      return state.state != NodeState::kDown || node.config->is_removed || state.is_drained ||
             (is_member && !options_.repairs_cluster);
    });
    start_nodes(nodes);
    if (role == NodeRole::kGateway) started_gateways_ = nodes;
  }

  // etcd reads the authorities that it trusts only when it starts, so a member may refuse its peers' renewed
  // certificate.
  absl::Status repair_etcd() {
    ClusterConfig config = session_->get_config();
    config.etcd.certificate_file = config.etcd.member_certificate_file;
    config.etcd.key_file = config.etcd.member_key_file;
    BATCHSTORE_ASSIGN_OR_RETURN(const auto client, AdminClient::create(config, Role::kAdministrator));
    std::vector<Node> members = list_nodes(session_->get_config(), NodeRole::kEtcd);
    std::erase_if(members, [&](const Node& member) { return client->query_status({member}).front().ok(); });
    for (const Node& member : members) {
      if (!select_startable_nodes({member}).empty() ||
          !session_->get_client().query_status({member}).front().ok())
        continue;
      return make_failed_precondition(
          "{} does not trust etcd's renewed certificate; copy secrets/ to the hosts, restart all etcd "
          "members and repeat the command",
          member.get_name());
    }
    members = select_startable_nodes(members);
    // A moved member asks the others once, at its start, whether its data is obsolete. So it starts last,
    // unless their quorum needs it.
    std::vector<Node> running_members;
    std::vector<Node> stopped_members;
    for (const Node& member : members) {
      const bool is_running = session_->get_client().query_status({member}).front().ok();
      (is_running ? running_members : stopped_members).push_back(member);
    }
    if (2 * running_members.size() <= config.etcd.members.size()) return restart_etcd_quorum(members);
    BATCHSTORE_RETURN_IF_ERROR(restart_etcd_members(running_members));
    return restart_etcd_members(stopped_members);
  }

  // A member that has started before the quorum may run with a removed identity, so it starts once more.
  absl::Status restart_etcd_quorum(std::vector<Node> members) {
    if (members.empty()) return absl::OkStatus();
    stop_nodes(members);
    start_nodes(members);
    BATCHSTORE_RETURN_IF_ERROR(session_->wait_for_status(options_.timeout, [&](const ClusterStatus& status) {
      const auto is_ready = [&](const Node& member) {
        return check_node_ready(status.get_node(member)).ok();
      };
      return std::erase_if(members, is_ready) != 0 ? absl::OkStatus()
                                                   : check_node_ready(status.get_node(members.front()));
    }));
    const ClusterStatus status = session_->query_status();
    std::erase_if(members, [&](const Node& member) { return status.get_node(member).is_running(); });
    return restart_etcd_members(members);
  }

  // With the marks, a cold copy from before several replacements would get no leader.
  absl::Status clear_replacement_revisions() {
    const auto is_marked = [](const Node& node) { return node.config->replacement_revision != 0; };
    if (std::ranges::none_of(list_nodes(session_->get_config()), is_marked)) return absl::OkStatus();
    BATCHSTORE_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_cluster_directory(directory_));
    BATCHSTORE_ASSIGN_OR_RETURN(session_, ClusterSession::open(directory_ / kClusterFileName, options_.role));
    ClusterConfig config = session_->get_config();
    BATCHSTORE_RETURN_IF_ERROR(session_->wait_for_status(options_.timeout, [&](const ClusterStatus& status) {
      BATCHSTORE_RETURN_IF_ERROR(check_cluster_ready(status, {}));
      for (const GroupStatus& group : status.groups) {
        if (group.is_removed) continue;
        const GroupView& view = group.leader_status.view;
        if (!find_replaced_positions(config, view).empty() || !find_replaced_witnesses(config, view).empty())
          return absl::UnavailableError(group.leader->get_name() +
                                        " has not recorded the replacement in etcd");
      }
      return absl::OkStatus();
    }));
    for (auto* nodes : {&config.servers, &config.witnesses}) {
      for (NodeConfig& node : *nodes) {
        node.replacement_revision = 0;
        node.unconfirmed_hosts.clear();
      }
    }
    BATCHSTORE_RETURN_IF_ERROR(write_files(config));
    installed_hosts_.clear();
    return install_files(list_deployed_nodes(config));
  }

  absl::Status restart_etcd_members(const std::vector<Node>& members) {
    stop_nodes(members);
    start_nodes(members);
    return session_->wait_for_status(options_.timeout, [&](const ClusterStatus& status) {
      for (const Node& member : members)
        BATCHSTORE_RETURN_IF_ERROR(check_node_ready(status.get_node(member)));
      return absl::OkStatus();
    });
  }

  const ChangeOptions& options_;
  const std::filesystem::path directory_ = get_parent_directory(options_.directory / kClusterFileName);
  RemoteHosts hosts_{options_.ssh_command, directory_};
  std::unique_ptr<ClusterSession> session_;
  bool runs_here_ = false;  // The nodes are processes of this directory instead of systemd units.
  std::set<std::string> installed_hosts_;
  std::vector<Node> started_gateways_;
};

}  // namespace

absl::Status change_topology(const ChangeOptions& options, EditFunction edit_config) {
  TopologyChange change(options);
  BATCHSTORE_RETURN_IF_ERROR(change.store_edit(edit_config));
  return options.is_plan_only ? absl::OkStatus() : change.apply_files();
}

}  // namespace batchstore
