// A uniform reference to the servers, coordinators, gateways, witnesses and etcd members of a configuration.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <string_view>

#include "config/cluster_config.h"

namespace batchstore {

// Beside the cluster file: the default directory of the coordinators' log stamps.
inline constexpr const char* kStateDirectoryName = "state";

// Valid as long as the ClusterConfig that it came from.
struct Node {
  NodeRole role = NodeRole::kServer;
  uint32_t index = 0;  // Among the nodes of its role.
  const NodeConfig* config = nullptr;

  const std::string& get_name() const { return config->name; }
};

// Also the subcommand that runs a node of this role.
const char* get_role_name(NodeRole role);

// Returns the host part of the node's address. Nodes with equal hosts count as one machine.
std::string get_host(const NodeConfig& node);
// Accepts any spelling of `host`.
bool is_on_host(const NodeConfig& node, const std::string& host);

std::vector<Node> list_nodes(const ClusterConfig& config, NodeRole role);
// Returns the servers, then the coordinators, the gateways, the witnesses and the etcd members.
std::vector<Node> list_nodes(const ClusterConfig& config);
// Omits the removed servers.
std::vector<Node> list_deployed_nodes(const ClusterConfig& config);
// Returns the coordinators among `nodes`, and the others.
std::array<std::vector<Node>, 2> split_off_coordinators(const std::vector<Node>& nodes);
// Returns the distinct hosts of the deployed nodes, sorted.
std::vector<std::string> list_hosts(const ClusterConfig& config);

// Returns whether all nodes are on 127.0.0.1, as `cluster up` places them.
bool is_local_cluster(const ClusterConfig& config);

// Fails if the host has no node.
absl::StatusOr<std::vector<Node>> find_host_nodes(const ClusterConfig& config, std::string_view host);
absl::StatusOr<Node> find_node(const ClusterConfig& config, std::string_view name);
// Fails if the node has another role.
absl::StatusOr<Node> find_node(const ClusterConfig& config, std::string_view name, NodeRole role);

// Returns the socket threads that suit `coordinator` on a host with `core_count` cores: up to 4 of those that
// the host's nodes leave free. A cluster on one host gets none, because its clients need them.
// Neither does one with 1 to 16 gateways, unless the group has over 10 million tokens per second: its leader
// is far from a full core, and each packet would wake two threads.
uint32_t choose_io_thread_count(const ClusterConfig& config, const NodeConfig& coordinator,
                                uint32_t core_count);

std::string get_etcd_key_prefix(const ClusterConfig& config);

// Returns the servers that hold the group's positions in a new cluster.
std::vector<ServerId> list_initial_members(const ClusterConfig& config, GroupId group,
                                           uint32_t position_count);

}  // namespace batchstore
