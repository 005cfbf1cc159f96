#include <fmt/format.h>

#include <deque>
#include <set>

#include "cluster/maintenance/etcd_readiness.h"
#include "cluster/maintenance/maintenance.h"
#include "common/errors.h"

namespace batchstore {
namespace {

// A layout with f = 0 still serves every row without one server, unless its distance is 1.
uint32_t get_restart_limit(const LayoutParameters& parameters) {
  return std::min(std::max(parameters.fault_limit, 1U), parameters.distance - 1);
}

// Skips the nodes that are down, since they read the configuration and executable anew when they start.
std::deque<Node> order_restarts(const ClusterStatus& status, const std::vector<Node>& nodes) {
  const bool has_stopped_etcd_member = std::ranges::any_of(status.nodes, [](const NodeStatus& node) {
    return node.node.role == NodeRole::kEtcd && node.state == NodeState::kDown;
  });
  std::deque<Node> queue;
  for (const Node& node : nodes) {
    if (node.config->is_removed) continue;
    if (status.get_node(node).state == NodeState::kDown) {
      fmt::print(stderr, "skipping {}, which is down\n", node.get_name());
    } else if (node.role == NodeRole::kEtcd && has_stopped_etcd_member) {
      fmt::print(stderr, "skipping {}, which etcd's quorum may need while another member is down\n",
                 node.get_name());
    } else {
      queue.push_back(node);
    }
  }
  std::ranges::stable_sort(queue, {}, [&](const Node& node) {
    // A removed group completes its pool's operations until the next group has the new file.
    return std::tuple(node.role != NodeRole::kEtcd, node.role, status.get_node(node).has_other_group(),
                      status.get_node(node).state == NodeState::kLeader, node.config->group);
  });
  return queue;
}

// Only a restart of its coordinators may repair a group, so they require no more service than it had at
// first.
absl::Status check_service_kept(const ClusterStatus& initial_status, const ClusterStatus& status,
                                NodeRole role) {
  for (GroupId group = 0; group < status.groups.size(); ++group) {
    const GroupStatus& initial = initial_status.groups[group];
    const bool has_lost_reads =
        initial.leader_status.accepts_reads && !status.groups[group].leader_status.accepts_reads;
    if (role != NodeRole::kCoordinator || initial.is_serving() || has_lost_reads)
      BATCHSTORE_RETURN_IF_ERROR(check_group_serving(status, group));
  }
  return absl::OkStatus();
}

// Servers that are down or drained do not return by themselves, so waiting for them is futile.
absl::Status check_restart_possible(const ClusterStatus& status, const std::set<GroupId>& groups) {
  for (const GroupId group : groups) {
    const uint32_t limit = get_restart_limit(status.groups[group].layout->get_parameters());
    const auto absent_count = std::ranges::count_if(status.groups[group].members, [&](ServerId server) {
      return status.nodes[server].state == NodeState::kDown || status.nodes[server].is_drained;
    });
    if (absent_count < limit) continue;
    return make_failed_precondition(
        "group {} has {} positions down or drained, so a restart would exceed the limit of {}", group,
        absent_count, limit);
  }
  return absl::OkStatus();
}

// Returns how many nodes like `next` may be restarted now.
absl::StatusOr<uint32_t> count_allowed_restarts(const ClusterStatus& status,
                                                const LayoutParameters& parameters, const Node& next) {
  for (const NodeStatus& node : status.nodes) {
    // Another etcd member that is down may leave no quorum.
    if (next.role == NodeRole::kEtcd && node.node.role == NodeRole::kEtcd) {
      BATCHSTORE_RETURN_IF_ERROR(check_node_ready(node));
    }
  }
  if (has_group(next.role) && status.groups[next.config->group].leader) {
    BATCHSTORE_RETURN_IF_ERROR(
        add_error_context(next.get_name() + " could not serve after a restart", check_etcd_writable(status)));
  }
  if (next.role != NodeRole::kServer) return 1;
  const uint32_t missing_count = parameters.position_count - status.groups[next.config->group].in_sync_count;
  if (missing_count < get_restart_limit(parameters)) return get_restart_limit(parameters) - missing_count;
  return absl::UnavailableError(
      fmt::format("restarting {} would exceed the limit of {} servers out of sync in group {}",
                  next.get_name(), get_restart_limit(parameters), next.config->group));
}

absl::Status restart_processes(ClusterSession& session, RemoteHosts& hosts, const std::vector<Node>& nodes,
                               const RestartOptions& options) {
  std::vector<Node> local_nodes;
  std::vector<Node> remote_nodes;
  for (const Node& node : nodes)
    (session.get_supervisor().has_started(node) ? local_nodes : remote_nodes).push_back(node);
  BATCHSTORE_RETURN_IF_ERROR(hosts.control_units("restart", remote_nodes));
  if (hosts.select_reachable_nodes(remote_nodes).size() != remote_nodes.size())
    return make_failed_precondition("cannot restart {}, because ssh failed", remote_nodes.front().get_name());
  if (local_nodes.empty()) return absl::OkStatus();
  BATCHSTORE_RETURN_IF_ERROR(session.stop_nodes(local_nodes));
  return session.start_nodes(local_nodes, options.timeout);
}

absl::StatusOr<std::vector<Node>> take_next_batch(ClusterSession& session, const RestartOptions& options,
                                                  const ClusterStatus& initial_status,
                                                  std::deque<Node>& queue) {
  const Node first = queue.front();
  size_t batch_size = 0;
  BATCHSTORE_RETURN_IF_ERROR(session.wait_for_status(options.timeout, [&](const ClusterStatus& status) {
    BATCHSTORE_RETURN_IF_ERROR(check_service_kept(initial_status, status, first.role));
    const absl::StatusOr<uint32_t> count =
        count_allowed_restarts(status, session.get_parameters(first.config->group), first);
    batch_size = std::min(count.value_or(0), options.max_parallel_servers);
    return count.status();
  }));
  std::vector<Node> batch;
  while (batch.size() < batch_size && !queue.empty() && queue.front().role == first.role &&
         queue.front().config->group == first.config->group) {
    batch.push_back(queue.front());
    queue.pop_front();
  }
  return batch;
}

}  // namespace

absl::Status restart_nodes_concurrently(ClusterSession& session, RemoteHosts& hosts,
                                        const RestartOptions& options) {
  BATCHSTORE_RETURN_IF_ERROR(restart_processes(session, hosts, options.nodes, options));
  return session.wait_for_status(options.timeout, [&](const ClusterStatus& status) {
    for (const Node& node : options.nodes) {
      if (status.get_node(node).state == NodeState::kDown) return check_node_ready(status.get_node(node));
    }
    return absl::OkStatus();
  });
}

absl::Status restart_nodes(ClusterSession& session, RemoteHosts& hosts, const RestartOptions& options) {
  std::set<GroupId> groups;  // Of the pools whose servers restart.
  const ClusterConfig& config = session.get_config();
  for (const Node& node : options.nodes) {
    if (node.role != NodeRole::kServer || groups.contains(node.config->group)) continue;
    const std::vector<GroupId> pool_groups = config.list_groups(config.get_pool_id(node.config->group));
    groups.insert(pool_groups.begin(), pool_groups.end());
  }
  // A pool with a lower limit than the highest restarts fewer servers at a time.
  const auto get_limit = [](const auto& layout) { return get_restart_limit(layout->get_parameters()); };
  const auto& layout = *std::ranges::max_element(session.get_layouts(), {}, get_limit);
  if (options.max_parallel_servers > get_limit(layout)) {
    return make_invalid_argument("code {} allows at most {} servers of a group to restart at a time, not {}",
                                 layout->get_parameters().spec, get_limit(layout),
                                 options.max_parallel_servers);
  }
  const ClusterStatus initial_status = session.query_status();
  for (const NodeStatus& node : initial_status.nodes) {
    if (!node.is_incompatible()) continue;
    return make_failed_precondition("{}: {}. No node was restarted; use `cluster deploy`",
                                    node.node.get_name(), std::string(node.reply.status().message()));
  }
  BATCHSTORE_RETURN_IF_ERROR(check_restart_possible(initial_status, groups));
  std::deque<Node> queue = order_restarts(initial_status, options.nodes);
  if (queue.empty()) return make_failed_precondition("none of the nodes is running");
  // The etcd members restart first, which clears no alarm.
  if (queue.front().role == NodeRole::kEtcd) {
    BATCHSTORE_RETURN_IF_ERROR(session.wait_for_status(options.timeout, [](const ClusterStatus& status) {
      return add_error_context("no node was restarted", check_etcd_writable(status));
    }));
  }
  const size_t total_count = queue.size();
  while (!queue.empty()) {
    BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Node> batch,
                                take_next_batch(session, options, initial_status, queue));
    BATCHSTORE_RETURN_IF_ERROR(restart_processes(session, hosts, batch, options));
    BATCHSTORE_RETURN_IF_ERROR(session.wait_for_status(options.timeout, [&](const ClusterStatus& status) {
      for (const Node& node : batch) BATCHSTORE_RETURN_IF_ERROR(check_node_ready(status.get_node(node)));
      return check_service_kept(initial_status, status, batch.front().role);
    }));
    std::vector<std::string> names;
    for (const Node& node : batch) names.push_back(node.get_name());
    fmt::print(stderr, "[{}/{}] restarted {}\n", total_count - queue.size(), total_count,
               fmt::join(names, " "));
  }
  return absl::OkStatus();
}

}  // namespace batchstore
