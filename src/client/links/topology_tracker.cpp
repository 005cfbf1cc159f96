#include "client/links/topology_tracker.h"

#include <algorithm>

#include "common/errors.h"

namespace batchstore::client {
namespace {

// Returns the pools and groups that `topology` describes. Its nodes have only their groups.
absl::StatusOr<ClusterConfig> read_groups(const Topology& topology) {
  if (topology.group_count == 0 || topology.group_count > kMaxGroupCount)
    return make_invalid_argument("it has {} groups", topology.group_count);
  ClusterConfig config{.group_count = topology.group_count, .group_pools = topology.group_pools};
  config.removed_groups = topology.removed_groups;
  config.set_pools(topology.list_pools());
  BATCHSTORE_RETURN_IF_ERROR(check_group_pools(config));
  for (const auto* nodes : {&topology.servers, &topology.coordinators}) {
    std::vector<bool> has_node(topology.group_count);
    for (const GroupId group : topology.removed_groups) has_node[group] = true;
    for (const TopologyNode& node : *nodes) {
      if (node.group >= topology.group_count)
        return make_invalid_argument("{} is in group {} of {}", node.name, node.group, topology.group_count);
      has_node[node.group] = true;
    }
    if (std::count(has_node.begin(), has_node.end(), false) != 0)
      return make_invalid_argument("one of {} groups has no server or coordinator", topology.group_count);
  }
  for (const TopologyNode& server : topology.servers) config.servers.push_back({.group = server.group});
  return config;
}

void merge_node(const TopologyNode& node, size_t index, bool decides_address,
                std::vector<NodeConfig>& nodes) {
  const NodeConfig config{.name = node.name, .address = node.address, .group = node.group};
  if (index == nodes.size()) {
    nodes.push_back(config);
  } else if (decides_address) {
    nodes[index] = config;
  }
}

}  // namespace

TopologyTracker::TopologyTracker(ClusterConfig config, std::shared_ptr<const Layout> layout,
                                 Callback on_change)
    : config_(std::move(config)), on_change_(std::move(on_change)) {
  if (layout) {
    layouts_ =
        config_.count_pools() == 1 ? PoolLayouts{std::move(layout)} : make_pool_layouts(config_).value();
    return;
  }
  config_.other_pools.clear();
  config_.servers.clear();
  config_.gateways.clear();
  config_.group_count = 0;
  config_.removed_groups.clear();
}

absl::Status TopologyTracker::merge_topology(const Topology& topology) {
  BATCHSTORE_RETURN_IF_ERROR(merge_nodes(topology));
  // A coordinator that has missed `set-read-budget` learns only its own pool's budget from etcd.
  config_.set_read_budget(config_.get_pool_id(topology.sender_group), topology.get_read_budget());
  config_.limits.queued_reads = std::max(topology.queued_reads, 1U);
  config_.limits.datagram_bytes = std::min(max_datagram_bytes_, topology.datagram_bytes);
  on_change_();
  return absl::OkStatus();
}

void TopologyTracker::merge_coordinator_addresses(const Topology& topology) {
  if (topology.address_revision < config_.address_revision) return;
  bool has_changed = false;
  for (const TopologyNode& node : topology.coordinators) {
    const auto known = std::ranges::find(config_.coordinators, node.name, &NodeConfig::name);
    if (known != config_.coordinators.end() && known->group == node.group)
      has_changed |= std::exchange(known->address, node.address) != node.address;
  }
  if (has_changed) on_change_();
}

absl::Status TopologyTracker::check_same_cluster(const ClusterConfig& received) const {
  for (PoolId pool = 0; pool < std::min<size_t>(layouts_.size(), received.count_pools()); ++pool) {
    const PoolConfig known = config_.get_pool(pool);
    const PoolConfig other = received.get_pool(pool);
    if (other.code == known.code && other.layout_server_count == known.layout_server_count) continue;
    return make_failed_precondition("it runs code {} on {} servers, not {} on {}", other.code,
                                    other.layout_server_count, known.code, known.layout_server_count);
  }
  for (GroupId group = 0; group < std::min(config_.group_count, received.group_count); ++group) {
    if (received.get_pool_id(group) == config_.get_pool_id(group)) continue;
    return make_failed_precondition("it has group {} in pool {}, not {}", group, received.get_pool_id(group),
                                    config_.get_pool_id(group));
  }
  const auto [known, other] =
      std::ranges::mismatch(config_.servers, received.servers, {}, &NodeConfig::group, &NodeConfig::group);
  if (known == config_.servers.end() || other == received.servers.end()) return absl::OkStatus();
  return make_failed_precondition("it has {} in group {}, not {}", known->name, other->group, known->group);
}

void TopologyTracker::merge_pools(const ClusterConfig& received) {
  std::vector<PoolConfig> pools = config_.list_pools();
  pools.resize(layouts_.size());
  while (pools.size() < received.count_pools()) pools.push_back(received.get_pool(pools.size()));
  config_.set_pools(std::move(pools));
  if (received.group_count > config_.group_count) config_.group_pools = received.group_pools;
  config_.group_count = std::max(config_.group_count, received.group_count);
  // Each file has the removals of all earlier ones.
  if (received.removed_groups.size() > config_.removed_groups.size())
    config_.removed_groups = received.removed_groups;
}

absl::Status TopologyTracker::merge_nodes(const Topology& topology) {
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig received, read_groups(topology));
  BATCHSTORE_RETURN_IF_ERROR(check_same_cluster(received));
  BATCHSTORE_ASSIGN_OR_RETURN(const PoolLayouts layouts, make_pool_layouts(received));
  // While a new file is being distributed, coordinators differ. The latest revision decides the addresses,
  // and within one revision each coordinator decides those of its own group.
  const auto decides_address = [&, revision = config_.address_revision](const TopologyNode& node) {
    return topology.address_revision > revision ||
           (topology.address_revision == revision && node.group == topology.sender_group);
  };
  config_.address_revision =
      std::max(layouts_.empty() ? 0 : config_.address_revision, topology.address_revision);
  if (layouts_.empty()) {
    config_.coordinators.clear();
    first_hash_ = topology.hash;
  }
  merge_pools(received);
  while (layouts_.size() < layouts.size()) layouts_.push_back(layouts[layouts_.size()]);
  for (size_t server = 0; server < topology.servers.size(); ++server) {
    merge_node(topology.servers[server], server, decides_address(topology.servers[server]), config_.servers);
  }
  std::vector<NodeConfig>& coordinators = config_.coordinators;
  for (const TopologyNode& node : topology.coordinators) {
    const auto is_same = [&](const NodeConfig& known) {
      return known.name == node.name && known.group == node.group;
    };
    merge_node(node, std::ranges::find_if(coordinators, is_same) - coordinators.begin(),
               decides_address(node), coordinators);
  }
  std::vector<NodeConfig>& gateways = config_.gateways;
  for (const TopologyNode& node : topology.gateways) {
    merge_node(node, std::ranges::find(gateways, node.name, &NodeConfig::name) - gateways.begin(),
               topology.address_revision == config_.address_revision, gateways);
  }
  return absl::OkStatus();
}

}  // namespace batchstore::client
