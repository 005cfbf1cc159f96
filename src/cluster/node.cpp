#include "cluster/node.h"

#include <array>
#include <set>

#include "cluster/local/port_reservation.h"
#include "cluster/plan/host_list.h"
#include "common/errors.h"
#include "config/config_validation.h"

namespace batchstore {

const char* get_role_name(NodeRole role) {
  constexpr std::array kNames = {"server", "coordinator", "gateway", "etcd", "witness"};
  return kNames.at(static_cast<size_t>(role));
}

std::string get_host(const NodeConfig& node) { return parse_node_address(node.address).value().host; }

bool is_on_host(const NodeConfig& node, const std::string& host) {
  return normalize_host(get_host(node)) == normalize_host(host);
}

std::vector<Node> list_nodes(const ClusterConfig& config, NodeRole role) {
  const std::vector<NodeConfig>* configs = &config.servers;
  if (role == NodeRole::kCoordinator) configs = &config.coordinators;
  if (role == NodeRole::kGateway) configs = &config.gateways;
  if (role == NodeRole::kEtcd) configs = &config.etcd.members;
  if (role == NodeRole::kWitness) configs = &config.witnesses;
  std::vector<Node> nodes;
  for (uint32_t index = 0; index < configs->size(); ++index)
    nodes.push_back({role, index, &(*configs)[index]});
  return nodes;
}

std::vector<Node> list_nodes(const ClusterConfig& config) {
  std::vector<Node> nodes;
  for (const NodeRole role :
       {NodeRole::kServer, NodeRole::kCoordinator, NodeRole::kGateway, NodeRole::kWitness, NodeRole::kEtcd}) {
    const std::vector<Node> role_nodes = list_nodes(config, role);
    nodes.insert(nodes.end(), role_nodes.begin(), role_nodes.end());
  }
  return nodes;
}

std::vector<Node> list_deployed_nodes(const ClusterConfig& config) {
  std::vector<Node> nodes = list_nodes(config);
  std::erase_if(nodes, [](const Node& node) { return node.config->is_removed; });
  return nodes;
}

std::array<std::vector<Node>, 2> split_off_coordinators(const std::vector<Node>& nodes) {
  std::array<std::vector<Node>, 2> parts;
  for (const Node& node : nodes) parts[node.role == NodeRole::kCoordinator ? 0 : 1].push_back(node);
  return parts;
}

std::vector<std::string> list_hosts(const ClusterConfig& config) {
  std::set<std::string> hosts;
  for (const Node& node : list_deployed_nodes(config)) hosts.insert(get_host(*node.config));
  return {hosts.begin(), hosts.end()};
}

bool is_local_cluster(const ClusterConfig& config) {
  return list_hosts(config) == std::vector<std::string>{kLoopbackHost};
}

absl::StatusOr<std::vector<Node>> find_host_nodes(const ClusterConfig& config, std::string_view host) {
  std::vector<Node> nodes = list_deployed_nodes(config);
  std::erase_if(nodes, [&](const Node& node) { return !is_on_host(*node.config, std::string(host)); });
  if (!nodes.empty()) return nodes;
  return make_invalid_argument("the cluster has no host '{}'; its first host is '{}'", host,
                               list_hosts(config).front());
}

absl::StatusOr<Node> find_node(const ClusterConfig& config, std::string_view name) {
  for (const Node& node : list_nodes(config)) {
    if (node.get_name() != name) continue;
    if (node.config->is_removed)
      return make_invalid_argument("node '{}' has been removed from the cluster", name);
    return node;
  }
  return make_invalid_argument("the cluster has no node named '{}'; names look like '{}' or '{}'", name,
                               config.servers.front().name, config.coordinators.front().name);
}

absl::StatusOr<Node> find_node(const ClusterConfig& config, std::string_view name, NodeRole role) {
  BATCHSTORE_ASSIGN_OR_RETURN(const Node node, find_node(config, name));
  if (node.role == role) return node;
  return make_invalid_argument("node '{}' has the role {}, not {}", name, get_role_name(node.role),
                               get_role_name(role));
}

uint32_t choose_io_thread_count(const ClusterConfig& config, const NodeConfig& coordinator,
                                uint32_t core_count) {
  constexpr size_t kMaxThreadCount = 4;
  constexpr size_t kMaxGatewaysWithoutThreads = 16;
  constexpr uint64_t kMaxTokenRateWithoutThreads = 10'000'000;  // See journal/planner-threads.md.
  const std::vector<Node> nodes = find_host_nodes(config, get_host(coordinator)).value();
  const uint64_t token_rate = uint64_t{config.get_read_budget(config.get_pool_id(coordinator.group))} *
                              std::ranges::count(config.servers, coordinator.group, &NodeConfig::group);
  const bool has_few_gateways =
      !config.gateways.empty() && config.gateways.size() <= kMaxGatewaysWithoutThreads;
  if (has_few_gateways && token_rate <= kMaxTokenRateWithoutThreads) return 0;
  if (list_hosts(config).size() == 1 || core_count <= nodes.size()) return 0;
  const size_t free_core_count =
      (core_count - nodes.size()) / std::ranges::count(nodes, NodeRole::kCoordinator, &Node::role);
  // A single thread would only move the bottleneck.
  return free_core_count < 2 ? 0 : static_cast<uint32_t>(std::min(free_core_count, kMaxThreadCount));
}

std::string get_etcd_key_prefix(const ClusterConfig& config) {
  return "/batchstore/" + config.cluster_id + "/";
}

std::vector<ServerId> list_initial_members(const ClusterConfig& config, GroupId group,
                                           uint32_t position_count) {
  std::vector<ServerId> members;
  for (ServerId id = 0; id < config.servers.size() && members.size() < position_count; ++id) {
    if (config.servers[id].group == group) members.push_back(id);
  }
  return members;
}

}  // namespace batchstore
