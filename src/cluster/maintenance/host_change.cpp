#include "cluster/maintenance/host_change.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "cluster/maintenance/maintenance.h"
#include "cluster/plan/topology.h"
#include "common/errors.h"
#include "config/config_validation.h"
#include "config/text_file.h"
#include "protocol/replaced_members.h"

namespace batchstore {
namespace {

// Lists one host per line. cluster.toml keeps no trace of a replaced host, or of a removed one without
// servers.
constexpr const char* kRemovedHostsFileName = "removed-hosts";
constexpr size_t kMaxRemovedHostsBytes = size_t{1} << 20U;

bool has_host(const ClusterConfig& config, const std::string& host) {
  return find_host_nodes(config, host).ok();
}

absl::StatusOr<std::string> read_removed_hosts(const ClusterSession& session) {
  absl::StatusOr<std::string> text =
      read_text_file(session.get_directory() / kRemovedHostsFileName, kMaxRemovedHostsBytes);
  if (absl::IsNotFound(text.status())) return "";
  return text;
}

absl::StatusOr<bool> was_host_removed(const ClusterSession& session, const std::string& host) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_removed_hosts(session));
  return absl::StrContains("\n" + text, "\n" + host + "\n");
}

absl::Status record_removed_host(const ClusterSession& session, const std::string& host) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_removed_hosts(session));
  return write_text_file(session.get_directory() / kRemovedHostsFileName, text + host + "\n");
}

absl::Status check_spare_count(const ClusterStatus& status, const std::string& host) {
  for (GroupId group = 0; group < status.groups.size(); ++group) {
    size_t position_count = 0;
    size_t spare_count = 0;
    for (const NodeStatus& node : status.nodes) {
      if (node.node.config->group != group) continue;
      if (is_on_host(*node.node.config, host)) {
        position_count += node.position ? 1 : 0;
      } else if (node.state == NodeState::kSpare && !node.is_drained) {
        ++spare_count;
      }
    }
    if (position_count <= spare_count) continue;
    return make_failed_precondition(
        "{} holds {} positions of group {}, which has {} running spares on other hosts; add servers with "
        "`cluster expand`, or use `cluster replace-host`",
        host, position_count, group, spare_count);
  }
  return absl::OkStatus();
}

// Within a zone, the leader gives each position to a spare on the host that has the fewest. Which one a spare
// gets is not known yet, so their count bounds the residual distance.
absl::Status check_spare_hosts(const ClusterStatus& status, const std::string& host, const Limits& limits) {
  for (GroupId group = 0; group < status.groups.size(); ++group) {
    const int64_t max_position_count =
        compute_recoverable_loss_count(status.groups[group].layout->get_parameters(), limits);
    std::map<std::string, uint32_t> position_counts;
    for (const ServerId server : status.groups[group].members)
      ++position_counts[normalize_host(get_host(*status.nodes[server].node.config))];
    if (status.groups[group].tolerance.hosts.data == 0 &&
        std::ranges::any_of(position_counts,
                            [&](const auto& entry) { return entry.second > max_position_count; }))
      continue;
    uint32_t safe_spare_count = 0;
    for (const NodeStatus& node : status.nodes) {
      const NodeConfig& spare = *node.node.config;
      if (spare.group == group && node.state == NodeState::kSpare && !node.is_drained &&
          !is_on_host(spare, host) &&
          ++position_counts[normalize_host(get_host(spare))] <= max_position_count)
        ++safe_spare_count;
    }
    if (safe_spare_count >= position_counts[host]) continue;
    return make_failed_precondition(
        "without {}, one host would hold more than {} positions of group {}, so its loss could lose data; "
        "add servers "
        "on other "
        "hosts with `cluster expand`, or pass --allow-data-loss",
        host, max_position_count, group);
  }
  return absl::OkStatus();
}

std::vector<std::string> list_silent_hosts(const ClusterConfig& config, const ClusterStatus& status) {
  std::vector<std::string> hosts = list_hosts(config);
  for (const NodeStatus& node : status.nodes) {
    if (node.state != NodeState::kDown) std::erase(hosts, get_host(*node.node.config));
  }
  return hosts;
}

// A spare that is not drained could still take a position.
absl::Status check_positions_released(const ClusterStatus& status, const std::vector<Node>& servers) {
  std::vector<std::string> names;
  for (const Node& server : servers) {
    if (status.get_node(server).position || !status.get_node(server).is_drained)
      names.push_back(server.get_name());
  }
  if (names.empty()) return absl::OkStatus();
  return make_failed_precondition(
      "--plan-only drains no server; run `cluster drain` for each of these, and wait until spares have their "
      "positions: {}",
      fmt::join(names, " "));
}

// A member that moves starts without data, and copies it from the majority.
absl::Status check_etcd_majority(const ClusterConfig& config, const ClusterStatus& status,
                                 const std::vector<Node>& nodes) {
  const auto is_running_member = [&](const Node& node) {
    return node.role == NodeRole::kEtcd && status.get_node(node).is_running();
  };
  const auto leaving_count = std::ranges::count_if(nodes, is_running_member);
  const auto remaining_count = std::ranges::count_if(list_nodes(config), is_running_member) - leaving_count;
  if (leaving_count == 0 || 2 * remaining_count > std::ssize(config.etcd.members)) return absl::OkStatus();
  return make_failed_precondition("etcd has no majority without the host: {} of its {} members run elsewhere",
                                  remaining_count, config.etcd.members.size());
}

constexpr std::string_view kConfirmationAdvice =
    "enough to serve stale rows under an earlier leader if the replaced host resumes; start the others, or "
    "make sure that the host's processes have ended and run `cluster replace-host` with --confirm-stopped; "
    "if cluster.toml lists other unconfirmed_hosts, run the command with each of them as HOST";

absl::Status check_witnesses_fenceable(const ClusterConfig& config, const GroupView& view,
                                       std::span<const NodeReply> witness_replies) {
  const WitnessSet replaced = find_replaced_witnesses(config, view);
  size_t unfenced_count = 0;
  for (size_t witness = 0; witness < std::min<size_t>(view.witness_count, witness_replies.size()); ++witness)
    unfenced_count += replaced.contains(witness) || !witness_replies[witness].ok() ? 1 : 0;
  if (replaced.empty() || 2 * unfenced_count <= view.witness_count) return absl::OkStatus();
  return make_failed_precondition("{} of the {} witnesses do not reply or are being replaced, {}",
                                  unfenced_count, view.witness_count, kConfirmationAdvice);
}

// No leader with `config` opens its term while the silent and the replaced members, or witnesses, form a
// quorum.
absl::Status check_earlier_leader_deposable(ClusterSession& session, const ClusterConfig& config) {
  const std::vector<NodeReply> witness_replies =
      session.get_client().query_status(list_nodes(session.get_config(), NodeRole::kWitness));
  const std::vector<NodeReply> replies =
      session.get_client().query_metadata(list_nodes(session.get_config(), NodeRole::kServer));
  std::vector<GroupView> views(config.group_count);
  for (ServerId server = 0; server < replies.size(); ++server) {
    const auto* reply = replies[server].ok() ? std::get_if<MetadataReply>(&*replies[server]) : nullptr;
    GroupView& view = views[config.servers[server].group];
    if (reply != nullptr && reply->view.epoch > view.epoch) view = reply->view;
  }
  for (const GroupId group : list_remaining_groups(config)) {
    GroupView& view = views[group];
    if (view.members.empty()) {
      for (const ServerId server :
           list_initial_members(config, group, session.get_parameters(group).position_count))
        view.members.push_back({.server = server});
    }
    PositionSet silent;
    for (Position position = 0; position < view.members.size(); ++position) {
      const ServerId server = view.members[position].server;
      if (server >= replies.size())
        return make_failed_precondition("cluster.toml is outdated: it lacks a member of group {}", group);
      if (!replies[server].ok()) silent.insert(position);
    }
    const PositionSet replaced = find_replaced_positions(config, view);
    const PositionSet unfenced = silent | replaced;
    if (!replaced.empty() && unfenced.size() > view.members.size() / 2) {
      return make_failed_precondition(
          "{} of the {} members of group {} do not reply or are being replaced, {}", unfenced.size(),
          view.members.size(), group, kConfirmationAdvice);
    }
    BATCHSTORE_RETURN_IF_ERROR(check_witnesses_fenceable(config, view, witness_replies));
  }
  return absl::OkStatus();
}

void mark_replaced_node(const std::string& host, uint32_t address_revision, NodeConfig& node) {
  node.replacement_revision = address_revision;
  node.unconfirmed_hosts.push_back(host);
}

std::vector<NodeConfig*> list_markable_nodes(ClusterConfig& config) {
  std::vector<NodeConfig*> nodes;
  for (auto* role_nodes : {&config.servers, &config.witnesses}) {
    for (NodeConfig& node : *role_nodes) nodes.push_back(&node);
  }
  return nodes;
}

// A node keeps its replacement_revision until all of its earlier hosts are confirmed as stopped. Returns
// whether it has cleared that of any node.
bool confirm_host_stopped(const std::string& host, ClusterConfig& config) {
  bool has_cleared = false;
  for (NodeConfig* node : list_markable_nodes(config)) {
    if (std::erase(node->unconfirmed_hosts, host) == 0 || !node->unconfirmed_hosts.empty()) continue;
    node->replacement_revision = 0;
    has_cleared = true;
  }
  return has_cleared;
}

}  // namespace

absl::StatusOr<TopologyEdit> replace_host(ClusterSession& session, const ClusterStatus& status,
                                          const std::string& host, const Host& replacement,
                                          bool is_confirmed_stopped) {
  const ClusterConfig& config = session.get_config();
  if (!is_valid_host(replacement.name))
    return make_invalid_argument("'{}' is not a host name or an IP address", replacement.name);
  BATCHSTORE_ASSIGN_OR_RETURN(const bool is_recorded, was_host_removed(session, host));
  if (!has_host(config, host) && has_host(config, replacement.name) && is_recorded) {
    TopologyEdit edit{config};
    // The new revision makes the coordinators restart.
    if (is_confirmed_stopped && confirm_host_stopped(host, edit.config)) ++edit.config.address_revision;
    // A new confirmation is stored even if the remaining marks forbid a restart of the coordinators.
    const auto lists_host = [&](const Node& node) {
      return std::ranges::count(node.config->unconfirmed_hosts, host) != 0;
    };
    edit.refusal = check_earlier_leader_deposable(session, edit.config);
    if (is_confirmed_stopped && std::ranges::any_of(list_nodes(config), lists_host)) return edit;
    BATCHSTORE_RETURN_IF_ERROR(edit.refusal);
    return edit;
  }
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<Node> nodes, find_host_nodes(config, host));
  if (has_host(config, replacement.name))
    return make_invalid_argument("{} already has nodes of this cluster", replacement.name);
  for (const Node& node : nodes) {
    if (!status.get_node(node).is_running()) continue;
    return make_failed_precondition(
        "{} is running on {}; stop the host's nodes first, or use `cluster remove-host`", node.get_name(),
        host);
  }
  TopologyEdit edit{config, std::move(nodes)};
  ++edit.config.address_revision;
  // The confirmation does not cover the host of an earlier replacement that is unfinished.
  for (NodeConfig* node : list_markable_nodes(edit.config)) {
    if (!is_confirmed_stopped && is_on_host(*node, host))
      mark_replaced_node(host, edit.config.address_revision, *node);
  }
  BATCHSTORE_RETURN_IF_ERROR(check_earlier_leader_deposable(session, edit.config));
  rename_host(host, replacement, edit.config);
  BATCHSTORE_RETURN_IF_ERROR(validate_cluster_config(edit.config));
  BATCHSTORE_RETURN_IF_ERROR(record_removed_host(session, host));
  return edit;
}

absl::StatusOr<TopologyEdit> remove_host(ClusterSession& session, const ClusterStatus& status,
                                         const std::string& host, bool allows_data_loss, bool is_plan_only) {
  const ClusterConfig& config = session.get_config();
  const auto is_host_server = [&](const NodeConfig& server) { return is_on_host(server, host); };
  BATCHSTORE_ASSIGN_OR_RETURN(const bool is_recorded, was_host_removed(session, host));
  if (!has_host(config, host) && (is_recorded || std::ranges::any_of(config.servers, is_host_server)))
    return TopologyEdit{config};
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Node> nodes, find_host_nodes(config, host));
  BATCHSTORE_RETURN_IF_ERROR(check_spare_count(status, host));
  if (!allows_data_loss) BATCHSTORE_RETURN_IF_ERROR(check_spare_hosts(status, host, config.limits));
  BATCHSTORE_RETURN_IF_ERROR(check_etcd_majority(config, status, nodes));
  TopologyEdit edit{config, nodes};
  ++edit.config.address_revision;
  BATCHSTORE_RETURN_IF_ERROR(vacate_host(host, edit.config, list_silent_hosts(config, status)));
  for (const Node& node : nodes) {
    if (node.role != NodeRole::kWitness) continue;
    NodeConfig& moved = edit.config.witnesses[node.index];
    moved.unconfirmed_hosts = node.config->unconfirmed_hosts;
    mark_replaced_node(host, edit.config.address_revision, moved);
  }
  BATCHSTORE_RETURN_IF_ERROR(check_earlier_leader_deposable(session, edit.config));
  std::vector<Node> servers = nodes;
  std::erase_if(servers, [](const Node& node) { return node.role != NodeRole::kServer; });
  if (is_plan_only) {
    BATCHSTORE_RETURN_IF_ERROR(check_positions_released(status, servers));
  } else {
    edit.drained_servers = std::move(servers);
  }
  BATCHSTORE_RETURN_IF_ERROR(record_removed_host(session, host));
  return edit;
}

}  // namespace batchstore
