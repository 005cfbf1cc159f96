// The state of every node and group, derived from the nodes' replies and each leader's view.
#pragma once

#include "cluster/plan/fault_tolerance.h"
#include "cluster/status/admin_client.h"
#include "config/cluster_layout.h"

namespace batchstore {

// kUnknown is a node that the caller cannot query: an etcd member without etcd's client key, or a node at its
// client limit without the node secret.
enum class NodeState : uint8_t { kDown, kInSync, kCatchingUp, kSpare, kLeader, kStandby, kUp, kUnknown };

const char* get_state_name(NodeState state);

struct NodeStatus {
  Node node;
  NodeReply reply;
  NodeState state = NodeState::kDown;
  std::optional<Position> position;
  bool is_drained = false;
  bool has_other_file = false;  // A standby whose topology differs from its leader's.
  std::optional<pid_t> pid;     // Known only for a node that was started from a cluster directory.

  // The node has no wire version in common with this release.
  bool is_incompatible() const {
    return absl::IsFailedPrecondition(reply.status()) && node.role != NodeRole::kEtcd;
  }
  bool is_running() const {
    return reply.ok() || is_at_client_limit(reply) || is_incompatible() ||
           absl::IsPermissionDenied(reply.status());
  }
  const ServerStatus* get_server_status() const {
    return reply.ok() ? std::get_if<ServerStatus>(&*reply) : nullptr;
  }
  // The coordinator still runs in a group that has been removed since.
  bool has_other_group() const {
    return get_coordinator_status() != nullptr && get_coordinator_status()->group != node.config->group;
  }
  const GatewayStatus* get_gateway_status() const {
    return reply.ok() ? std::get_if<GatewayStatus>(&*reply) : nullptr;
  }
  const CoordinatorStatus* get_coordinator_status() const {
    return reply.ok() ? std::get_if<CoordinatorStatus>(&*reply) : nullptr;
  }
};

// Uneven load leaves some servers' tokens unused. deploy/prometheus/alerts.yml has the same threshold.
inline constexpr uint32_t kLimitingTokenUsePercent = 75;

struct GroupStatus {
  std::shared_ptr<const Layout> layout;
  bool is_removed = false;  // Then it has no members, and no check applies to it.
  std::optional<Node> leader;
  CoordinatorStatus leader_status;  // Default values without a leader.
  std::vector<ServerId> members;    // By position. Without a leader, the initial members.
  uint32_t in_sync_count = 0;
  uint32_t current_batch_size = 0;  // t minus the positions not in sync or slow; 0 while reads are refused.
  GroupTolerance tolerance;
  std::string metadata_error;  // Why the group does not serve, if etcd's content or old stores are the cause.
  // A table with a row that the readable servers cannot decode without the symbols that they report as
  // missing.
  std::optional<std::string> unreadable_table;

  bool is_token_limited() const { return leader_status.token_use_percent >= kLimitingTokenUsePercent; }
  bool is_serving() const { return leader_status.can_commit_every_row(); }
  bool accepts_all_writes() const { return leader_status.accepts_all_writes(); }
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;  // In the order of list_nodes, so a server's index is its ServerId.
  std::vector<GroupStatus> groups;
  EtcdHealth etcd;  // What the coordinators report.

  const NodeStatus& get_node(const Node& node) const;
  // Returns the lowest group that has not been removed.
  GroupId get_first_group() const;
};

// `replies` follows the order of list_nodes.
ClusterStatus derive_cluster_status(const ClusterConfig& config, const PoolLayouts& layouts,
                                    std::vector<NodeReply> replies);

// Fails if a coordinator has more servers than `config`, or a later address revision.
absl::Status check_file_current(const ClusterConfig& config, const ClusterStatus& status);

// These omit an expansion that no coordinator of the earlier groups has in its file yet.
size_t count_known_servers(const ClusterConfig& config, const ClusterStatus& status);
GroupId count_known_groups(const ClusterConfig& config, const ClusterStatus& status);

// Returns Unavailable, with the cause, unless the group accepts reads and writes.
absl::Status check_group_serving(const ClusterStatus& status, GroupId group);

// Returns Unavailable unless the node replies and, if it is a server that is not drained, has caught up. A
// gateway must reach every leader.
absl::Status check_node_ready(const NodeStatus& node);

// Checks that every group serves and that each of `nodes` is ready.
absl::Status check_cluster_ready(const ClusterStatus& status, const std::vector<Node>& nodes);

// Checks that every group serves, and that etcd accepts the writes that table changes and takeovers need.
absl::Status check_cluster_serving(const ClusterStatus& status);

// Returns a warning with its remedy for each pool in which a group is_token_limited.
std::vector<std::string> list_token_warnings(const ClusterConfig& config, const ClusterStatus& status);

// Returns whether no etcd member answers this command, or, if it cannot ask any, no coordinator.
bool is_etcd_down(const ClusterStatus& status);

}  // namespace batchstore
