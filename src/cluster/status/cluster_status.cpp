#include "cluster/status/cluster_status.h"

#include <fmt/format.h>

#include <map>

#include "common/errors.h"
#include "config/cluster_layout.h"
#include "protocol/write_backlog.h"

namespace batchstore {
namespace {

// A deposed leader may not know it yet, so the highest epoch decides.
void find_leaders(const ClusterConfig& config, ClusterStatus& status) {
  const auto is_known_server = [&](const Member& member) { return member.server < config.servers.size(); };
  for (NodeStatus& node : status.nodes) {
    const CoordinatorStatus* reply = node.get_coordinator_status();
    if (reply == nullptr || !reply->is_leader || node.has_other_group()) continue;
    GroupStatus& group = status.groups[node.node.config->group];
    if (reply->view.members.size() != group.layout->get_parameters().position_count) continue;
    if (!std::ranges::all_of(reply->view.members, is_known_server)) {
      node.reply = absl::OutOfRangeError("its view names a server that is not in this cluster.toml");
    } else if (!group.leader || reply->view.epoch > group.leader_status.view.epoch) {
      group.leader = node.node;
      group.leader_status = *reply;
    }
  }
}

void assign_positions(const ClusterConfig& config, ClusterStatus& status) {
  for (const GroupId id : list_remaining_groups(config)) {
    GroupStatus& group = status.groups[id];
    if (!group.leader)
      group.members = list_initial_members(config, id, group.layout->get_parameters().position_count);
    for (const Member& member : group.leader_status.view.members) group.members.push_back(member.server);
    for (size_t position = 0; position < group.members.size(); ++position) {
      status.nodes[group.members[position]].position = static_cast<Position>(position);
    }
    for (const ServerId server : group.leader_status.view.drained) {
      if (server < config.servers.size()) status.nodes[server].is_drained = true;
    }
    for (const ServerId server : group.leader_status.diverged_servers) {
      if (server >= config.servers.size() || !status.nodes[server].reply.ok()) continue;
      status.nodes[server].reply = absl::DataLossError(
          fmt::format("its history has diverged from the group's; {}", kDivergenceAdvice));
    }
  }
}

// The server must agree with the view, which lags behind a restart and does not show repairs.
bool is_in_sync(const ServerStatus* server, Position position, const GroupStatus& group) {
  if (server != nullptr &&
      (!server->is_serving || server->unscanned_buckets != 0 || server->pending_repairs != 0))
    return false;
  return !group.leader || (group.leader_status.view.members[position].state == MemberState::kInSync &&
                           group.leader_status.readable.contains(position));
}

NodeState derive_node_state(const NodeStatus& node, const GroupStatus& group) {
  if (!node.reply.ok() && !is_at_client_limit(node.reply)) return NodeState::kDown;
  if (!has_group(node.node.role)) return NodeState::kUp;
  if (!node.reply.ok() && (node.node.role == NodeRole::kCoordinator || !group.leader))
    return NodeState::kUnknown;
  if (node.node.role == NodeRole::kCoordinator) {
    return group.leader && group.leader->index == node.node.index ? NodeState::kLeader : NodeState::kStandby;
  }
  if (!node.position) return NodeState::kSpare;
  return is_in_sync(node.get_server_status(), *node.position, group) ? NodeState::kInSync
                                                                     : NodeState::kCatchingUp;
}

void summarize_groups(const Limits& limits, ClusterStatus& status) {
  std::vector<NodeConfigs> members;
  for (const GroupStatus& group : status.groups)
    members.emplace_back(group.layout->get_parameters().position_count);
  std::vector<NodeConfigs> coordinators(status.groups.size());
  std::vector<uint32_t> planned_counts(status.groups.size());
  for (const NodeStatus& node : status.nodes) {
    const NodeConfig* config = node.node.config;
    if (node.state == NodeState::kInSync && node.position) {
      members[config->group].at(*node.position) = config;
      ++status.groups[config->group].in_sync_count;
      const PositionSet& slow = status.groups[config->group].leader_status.slow;
      if (!slow.contains(*node.position)) ++planned_counts[config->group];
    }
    if (node.get_coordinator_status() != nullptr && !node.has_other_file)
      coordinators[config->group].push_back(config);
  }
  for (GroupId id = 0; id < status.groups.size(); ++id) {
    GroupStatus& group = status.groups[id];
    if (group.is_removed) continue;
    if (group.leader_status.accepts_reads) {
      group.current_batch_size = get_current_batch_size(group.layout->get_parameters(), planned_counts[id]);
    }
    group.tolerance = compute_group_tolerance(*group.layout, limits, members[id], coordinators[id]);
  }
}

std::optional<std::string> find_unreadable_table(const Layout& layout, const ClusterStatus& status,
                                                 const GroupStatus& group) {
  const PositionSet& readable = group.leader_status.readable;
  std::map<std::tuple<std::string, StripeId, Pattern>, PositionSet> missing_positions;
  for (Position position = 0; position < group.members.size(); ++position) {
    const ServerStatus* server = status.nodes[group.members[position]].get_server_status();
    if (server == nullptr || !readable.contains(position)) continue;
    for (const MissingSymbol& symbol : server->missing_symbols) {
      if (symbol.pattern < layout.get_parameters().pattern_count)
        missing_positions[{symbol.table_name, symbol.stripe, symbol.pattern}].insert(position);
    }
  }
  for (const auto& [key, positions] : missing_positions) {
    const auto& [table_name, stripe, pattern] = key;
    if (!can_decode_stripe(layout, pattern, readable - positions)) return table_name;
  }
  return std::nullopt;
}

void summarize_metadata(ClusterStatus& status) {
  for (const NodeStatus& node : status.nodes) {
    const CoordinatorStatus* reply = node.get_coordinator_status();
    if (reply == nullptr || node.has_other_group()) continue;
    status.etcd.endpoint_count = std::max(status.etcd.endpoint_count, reply->etcd.endpoint_count);
    status.etcd.add_problems(reply->etcd);
    GroupStatus& group = status.groups[node.node.config->group];
    const bool is_relevant = !group.leader || (reply->is_leader && !group.is_serving());
    if (is_relevant && group.metadata_error.empty()) group.metadata_error = reply->metadata_error;
  }
}

// Returns the number of groups that the first `server_count` servers form.
GroupId count_groups(const ClusterConfig& config, size_t server_count) {
  GroupId group_count = 0;
  for (const NodeConfig& server : std::span(config.servers).first(server_count))
    group_count = std::max(group_count, server.group + 1);
  return group_count;
}

// One coordinator's report is not enough, since its certificates or endpoints may be outdated.
bool is_etcd_unreachable(const ClusterStatus& status) {
  return status.etcd.endpoint_count != 0 && std::ranges::all_of(status.nodes, [](const NodeStatus& node) {
           const CoordinatorStatus* reply = node.get_coordinator_status();
           return reply == nullptr || reply->etcd.failed_endpoints.size() >= reply->etcd.endpoint_count;
         });
}

}  // namespace

const char* get_state_name(NodeState state) {
  constexpr std::array kNames = {"down",   "in_sync", "catching_up", "spare",
                                 "leader", "standby", "up",          "unknown"};
  return kNames.at(static_cast<size_t>(state));
}

const NodeStatus& ClusterStatus::get_node(const Node& node) const {
  return *std::ranges::find(nodes, node.config, [](const NodeStatus& status) { return status.node.config; });
}

GroupId ClusterStatus::get_first_group() const {
  return std::ranges::find(groups, false, &GroupStatus::is_removed) - groups.begin();
}

ClusterStatus derive_cluster_status(const ClusterConfig& config, const PoolLayouts& layouts,
                                    std::vector<NodeReply> replies) {
  ClusterStatus status;
  for (GroupId group = 0; group < config.group_count; ++group)
    status.groups.push_back(
        {.layout = layouts[config.get_pool_id(group)], .is_removed = config.is_group_removed(group)});
  for (const Node& node : list_nodes(config))
    status.nodes.push_back({node, std::move(replies[status.nodes.size()])});
  find_leaders(config, status);
  assign_positions(config, status);
  for (NodeStatus& node : status.nodes) {
    const GroupStatus& group = status.groups[node.node.config->group];
    node.state = derive_node_state(node, group);
    const CoordinatorStatus* reply = node.get_coordinator_status();
    node.has_other_file =
        reply != nullptr && group.leader && reply->topology_hash != group.leader_status.topology_hash;
  }
  summarize_groups(config.limits, status);
  for (GroupStatus& group : status.groups)
    group.unreadable_table = find_unreadable_table(*group.layout, status, group);
  summarize_metadata(status);
  return status;
}

absl::Status check_file_current(const ClusterConfig& config, const ClusterStatus& status) {
  for (const NodeStatus& node : status.nodes) {
    const CoordinatorStatus* reply = node.get_coordinator_status();
    if (reply != nullptr && reply->view.address_revision > config.address_revision) {
      return make_failed_precondition(
          "cluster.toml is outdated: {} has address_revision {}, not {}; use the current directory",
          node.node.get_name(), reply->view.address_revision, config.address_revision);
    }
    if (absl::IsOutOfRange(node.reply.status()) ||
        (reply != nullptr && reply->server_count > config.servers.size())) {
      return make_failed_precondition(
          "cluster.toml is outdated: {} has more than its {} servers; use the current directory",
          node.node.get_name(), config.servers.size());
    }
  }
  return absl::OkStatus();
}

size_t count_known_servers(const ClusterConfig& config, const ClusterStatus& status) {
  size_t lowest_count = config.servers.size();
  for (const NodeStatus& node : status.nodes) {
    if (const auto* reply = node.get_coordinator_status())
      lowest_count = std::min<size_t>(lowest_count, reply->server_count);
  }
  size_t known_count = lowest_count;
  const GroupId group_count = count_groups(config, lowest_count);
  for (const NodeStatus& node : status.nodes) {
    const CoordinatorStatus* reply = node.get_coordinator_status();
    if (reply != nullptr && node.node.config->group < group_count)
      known_count = std::max<size_t>(known_count, reply->server_count);
  }
  return std::min(known_count, config.servers.size());
}

GroupId count_known_groups(const ClusterConfig& config, const ClusterStatus& status) {
  return count_groups(config, count_known_servers(config, status));
}

std::vector<std::string> list_token_warnings(const ClusterConfig& config, const ClusterStatus& status) {
  std::map<PoolId, std::vector<std::string>> limited_groups;
  for (GroupId id = 0; id < status.groups.size(); ++id) {
    const GroupStatus& group = status.groups[id];
    if (!group.is_token_limited()) continue;
    limited_groups[config.get_pool_id(id)].push_back(
        fmt::format("group {} granted {}%", id, group.leader_status.token_use_percent));
  }
  std::vector<std::string> warnings;
  for (const auto& [pool, groups] : limited_groups) {
    warnings.push_back(
        fmt::format("the read budget of {} symbols/s per server limits lookups: {} of its tokens in a recent "
                    "second; if the "
                    "disks sustain more, raise it with `cluster set-read-budget{}`, or else add servers",
                    config.get_read_budget(pool), fmt::join(groups, ", "),
                    config.other_pools.empty() ? "" : " --pool " + config.get_pool(pool).pool_name));
  }
  return warnings;
}

bool is_etcd_down(const ClusterStatus& status) {
  bool has_failed_member = false;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role != NodeRole::kEtcd) continue;
    if (node.state == NodeState::kUp) return false;
    has_failed_member |= node.state == NodeState::kDown;
  }
  return has_failed_member || is_etcd_unreachable(status);
}

absl::Status check_group_serving(const ClusterStatus& status, GroupId group) {
  const GroupStatus& state = status.groups[group];
  if (state.is_serving() || state.is_removed) return absl::OkStatus();
  if (!state.leader) {
    const std::string cause = is_etcd_down(status) ? "etcd is down" : state.metadata_error;
    return absl::UnavailableError(
        fmt::format("group {} has no leader{}{}", group, cause.empty() ? "" : ": ", cause));
  }
  const CoordinatorStatus& leader = state.leader_status;
  if (leader.awaits_witnesses) {
    std::string advice;
    for (const NodeStatus& node : status.nodes) {
      if (node.node.role == NodeRole::kWitness && node.state == NodeState::kDown)
        advice += (advice.empty() ? "; start " : " ") + node.node.get_name();
    }
    return absl::UnavailableError(fmt::format(
        "the new leader of group {} waits for the witnesses{}", group,
        advice.empty()
            ? fmt::format("; it must reach the first {} of cluster.toml", leader.view.witness_count)
            : advice));
  }
  std::string cause = state.metadata_error.empty() ? "" : "; " + state.metadata_error;
  if (!leader.backlogged.empty()) {
    cause += "; " + describe_write_backlog(leader.view, leader.backlogged, [&](ServerId server) {
               return status.nodes[server].node.get_name();
             });
  }
  return absl::UnavailableError(fmt::format(
      "group {} accepts no {} of some or all rows, with {} of {} servers in sync{}", group,
      leader.accepts_reads ? "writes" : "reads", state.in_sync_count, state.members.size(), cause));
}

absl::Status check_node_ready(const NodeStatus& node) {
  if (node.state == NodeState::kDown) {
    return absl::UnavailableError(
        add_error_context(node.node.get_name() + " is down", node.reply.status()).message());
  }
  if (const GatewayStatus* gateway = node.get_gateway_status();
      gateway != nullptr && !gateway->unserved_groups.empty()) {
    return absl::UnavailableError(fmt::format("{} reaches no leader of group {}", node.node.get_name(),
                                              fmt::join(gateway->unserved_groups, ", ")));
  }
  if (node.state != NodeState::kCatchingUp || node.is_drained) return absl::OkStatus();
  return absl::UnavailableError(node.node.get_name() + " is catching up");
}

absl::Status check_cluster_ready(const ClusterStatus& status, const std::vector<Node>& nodes) {
  for (GroupId group = 0; group < status.groups.size(); ++group) {
    BATCHSTORE_RETURN_IF_ERROR(check_group_serving(status, group));
  }
  for (const Node& node : nodes) BATCHSTORE_RETURN_IF_ERROR(check_node_ready(status.get_node(node)));
  return absl::OkStatus();
}

absl::Status check_cluster_serving(const ClusterStatus& status) {
  BATCHSTORE_RETURN_IF_ERROR(check_cluster_ready(status, {}));
  const auto server_count = static_cast<size_t>(std::ranges::count_if(
      status.nodes, [](const NodeStatus& node) { return node.node.role == NodeRole::kServer; }));
  for (GroupId group = 0; group < status.groups.size(); ++group) {
    if (status.groups[group].is_removed) continue;
    if (status.groups[group].leader_status.server_count >=
        server_count + status.groups[group].members.size()) {
      return absl::UnavailableError(
          fmt::format("cluster.toml is outdated: it has {} of the cluster's {} servers, so the state of any "
                      "added group is unknown",
                      server_count, status.groups[group].leader_status.server_count));
    }
    if (const std::optional<std::string>& table = status.groups[group].unreadable_table) {
      return absl::UnavailableError(fmt::format(
          R"(group {} cannot decode some rows of "{}", because too many of their symbols are corrupt or lost)",
          group, *table));
    }
    if (status.groups[group].accepts_all_writes()) continue;
    if (const auto& tables = status.groups[group].leader_status.paused_tables; !tables.empty()) {
      return absl::UnavailableError(fmt::format(
          R"(writes to "{}" wait for an unfinished restore or snapshot)", fmt::join(tables, R"(", ")")));
    }
    return absl::UnavailableError(
        fmt::format("group {} refuses writes, because {} of its servers have a full disk", group,
                    status.groups[group].leader_status.full_disks.size()));
  }
  const EtcdHealth& etcd = status.etcd;
  const bool is_down = is_etcd_unreachable(status) || is_etcd_down(status);
  if (!is_down && etcd.alarms.empty()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("etcd {}, so no table can change and no failed node can be replaced",
                  is_down ? "is down" : fmt::format("has the alarm {}", fmt::join(etcd.alarms, ", "))));
}

}  // namespace batchstore
