#include "cluster/maintenance/expansion.h"

#include <algorithm>
#include <map>

#include "cluster/maintenance/blocking_store.h"
#include "cluster/plan/cluster_creation.h"
#include "common/errors.h"

namespace batchstore {
namespace {

absl::StatusOr<std::vector<Host>> subtract_existing_servers(const ClusterConfig& config,
                                                            std::vector<Host> hosts) {
  for (const NodeConfig& server : config.servers) {
    if (server.is_removed) continue;
    const auto host = std::ranges::find(hosts, get_host(server), &Host::name);
    if (host == hosts.end() || host->server_count == 0) {
      return make_invalid_argument(
          "{} on host {} would be removed; list the existing servers as well as the new ones, or first run "
          "`cluster remove-host` or `replace-host`",
          server.name, get_host(server));
    }
    if (host->rack != server.rack)
      return make_invalid_argument("host {} is in rack '{}', not '{}'", host->name, server.rack, host->rack);
    if (host->zone != server.zone)
      return make_invalid_argument("host {} is in zone '{}', not '{}'", host->name, server.zone, host->zone);
    --host->server_count;
  }
  return hosts;
}

// A group that has had a leader relies on its servers' disks.
absl::Status check_groups_unused(const ClusterConfig& config, GroupId first_group) {
  BlockingStore store;
  BATCHSTORE_RETURN_IF_ERROR(store.open(config, ReadConsistency::kLinearizable));
  for (GroupId group = first_group; group < config.group_count; ++group) {
    BATCHSTORE_ASSIGN_OR_RETURN(const MetadataEntry view, store.read_key(get_view_key(group)));
    if (view.revision == 0) continue;
    return make_failed_precondition(
        "the added group {} has started; finish its expansion, and move a wrong host with `cluster "
        "replace-host`",
        group);
  }
  return absl::OkStatus();
}

// Keeps the first `server_count` servers and `group_count` groups.
absl::Status undo_expansion(size_t server_count, GroupId group_count, const std::vector<Host>& hosts,
                            ClusterConfig& config) {
  BATCHSTORE_RETURN_IF_ERROR(check_groups_unused(config, group_count));
  const std::span added_servers = std::span(config.servers).subspan(server_count);
  std::erase_if(config.gateways, [&](const NodeConfig& gateway) {
    const std::string host = get_host(gateway);
    return std::ranges::count(hosts, host, &Host::name) == 0 &&
           std::ranges::count(added_servers, host, get_host) != 0;
  });
  config.servers.resize(server_count);
  config.group_count = group_count;
  config.group_pools.resize(std::min<size_t>(config.group_pools.size(), group_count));
  while (config.count_pools() > 1 && std::ranges::count(config.group_pools, config.count_pools() - 1) == 0)
    config.other_pools.pop_back();
  std::erase_if(config.coordinators, [&](const NodeConfig& node) { return node.group >= group_count; });
  return absl::OkStatus();
}

void append_missing_nodes(const ClusterConfig& previous, NodeRole role, const ClusterConfig& config,
                          std::vector<Node>& missing_nodes) {
  for (const Node& node : list_nodes(previous, role)) {
    if (node.config->is_removed) continue;
    const absl::StatusOr<Node> kept = find_node(config, node.get_name());
    if (!kept.ok() || kept->config->address != node.config->address) missing_nodes.push_back(node);
  }
}

// Returns all servers after the expansion.
std::vector<Host> list_target_hosts(const ClusterConfig& config, const ExpansionOptions& options) {
  if (!options.hosts.empty()) return options.hosts;
  std::vector<Host> hosts = describe_hosts(config);
  if (options.pool.server_count == 0) return hosts;
  const absl::StatusOr<PoolId> pool = find_pool(config, options.pool.name);
  hosts.front().server_count +=
      options.pool.server_count - (pool.ok() ? count_pool_servers(config, *pool) : 0);
  return hosts;
}

absl::StatusOr<PoolId> find_or_append_pool(const ExpansionOptions& options, uint32_t added_count,
                                           ClusterConfig& config) {
  PoolRequest request = options.pool;
  const absl::StatusOr<PoolId> pool = find_pool(config, request.name);
  if (!pool.ok() && !options.may_create_pool)
    return make_invalid_argument("{}; to add a pool, also give --code", std::string(pool.status().message()));
  const uint32_t server_count = added_count + (pool.ok() ? count_pool_servers(config, *pool) : 0);
  if (request.server_count != 0 && request.server_count != server_count) {
    return make_invalid_argument("the host list gives pool '{}' {} servers, not {}", request.name,
                                 server_count, request.server_count);
  }
  if (pool.ok()) {
    BATCHSTORE_RETURN_IF_ERROR(check_pool_request(request, config.get_pool(*pool)));
    return *pool;
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const auto first_layout, make_cluster_layout(config));
  config.initial_group_count = get_active_group_count(config, first_layout->get_parameters(), 0);
  request.server_count = server_count;
  return append_pool(request, config.get_read_budget(find_pool(config, "").value()), config);
}

// Returns the spares with which `added_count` servers form further groups. They come from the groups that
// have the most.
std::vector<Node> select_spares(const ClusterConfig& config, const ClusterStatus& status, PoolId pool,
                                uint32_t position_count, uint32_t added_count, uint32_t kept_spare_count) {
  std::map<GroupId, std::vector<Node>> spares;
  uint32_t server_count = added_count;
  for (const NodeStatus& node : status.nodes) {
    const GroupId group = node.node.config->group;
    if (node.state != NodeState::kSpare || node.is_drained || node.node.index >= config.servers.size() ||
        config.get_pool_id(group) != pool || !status.groups[group].is_serving())
      continue;
    spares[group].push_back(node.node);
    ++server_count;
  }
  const uint32_t group_count = (server_count - std::min(server_count, kept_spare_count)) / position_count;
  std::vector<Node> selected;
  while (added_count + selected.size() < size_t{group_count} * position_count) {
    std::vector<Node>& candidates =
        std::ranges::max_element(spares, {}, [](const auto& entry) { return entry.second.size(); })->second;
    selected.push_back(candidates.back());
    candidates.pop_back();
  }
  return selected;
}

// Removes `spares` from their groups, and adds them to `hosts`.
std::vector<ServerId> release_spares(const std::vector<Node>& spares, std::vector<Host>& hosts,
                                     TopologyEdit& edit) {
  std::vector<ServerId> ids;
  for (const Node& spare : spares) ids.push_back(spare.index);
  for (const Host& host : release_servers(ids, edit.config))
    std::ranges::find(hosts, host.name, &Host::name)->server_count += host.server_count;
  edit.drained_servers = spares;
  edit.stopped_nodes.insert(edit.stopped_nodes.end(), spares.begin(), spares.end());
  return ids;
}

}  // namespace

absl::StatusOr<TopologyEdit> expand_cluster(const ClusterConfig& config, const ClusterStatus& status,
                                            const ExpansionOptions& options, PortReservation& ports) {
  std::vector<Host> hosts = list_target_hosts(config, options);
  const bool is_local = is_local_cluster(config);
  if (is_local && (hosts.size() > 1 || !options.gateways.hosts.empty()))
    return make_invalid_argument("the cluster's nodes listen on {}, so other hosts cannot join it",
                                 kLoopbackHost);
  TopologyEdit edit{config};
  const size_t known_count = count_known_servers(config, status);
  if (!subtract_existing_servers(config, hosts).ok() && known_count < config.servers.size()) {
    BATCHSTORE_RETURN_IF_ERROR(
        undo_expansion(known_count, count_known_groups(config, status), hosts, edit.config));
    for (const NodeRole role : {NodeRole::kServer, NodeRole::kCoordinator})
      append_missing_nodes(config, role, edit.config, edit.stopped_nodes);
    hosts = list_target_hosts(edit.config, options);
  }
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<Host> added_hosts, subtract_existing_servers(edit.config, hosts));
  TopologyOptions topology = infer_topology_options(config);
  topology.gateways = options.gateways;
  const uint32_t added_count = count_servers(added_hosts);
  BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool, find_or_append_pool(options, added_count, edit.config));
  const size_t server_count = count_servers(describe_hosts(edit.config));
  if (!topology.gateways.count &&
      config.gateways.size() == choose_gateway_count(count_servers(describe_hosts(config))))
    topology.gateways.count = choose_gateway_count(server_count + added_count);
  const PoolConfig pool_config = edit.config.get_pool(pool);
  BATCHSTORE_ASSIGN_OR_RETURN(const auto layout,
                              make_layout(pool_config.code, pool_config.layout_server_count));
  const uint32_t position_count = layout->get_parameters().position_count;
  std::vector<ServerId> spares;
  if (options.kept_spare_count) {
    spares = release_spares(
        select_spares(edit.config, status, pool, position_count, added_count, *options.kept_spare_count),
        added_hosts, edit);
  }
  if (is_local) {
    const size_t placed_count = added_count + spares.size();
    const size_t node_count = placed_count + placed_count / position_count * topology.coordinators_per_group +
                              topology.gateways.count.value_or(0);
    topology.port_count = static_cast<int>(2 * node_count + 1);
    BATCHSTORE_ASSIGN_OR_RETURN(topology.first_port, ports.reserve_port_range(topology.port_count));
  }
  const auto first_server = static_cast<ServerId>(edit.config.servers.size());
  BATCHSTORE_RETURN_IF_ERROR(place_groups(added_hosts, pool, topology, edit.config));
  inherit_disks(spares, first_server, edit.config);
  BATCHSTORE_RETURN_IF_ERROR(place_shared_nodes(added_hosts, topology, edit.config));
  append_missing_nodes(config, NodeRole::kGateway, edit.config, edit.stopped_nodes);
  return edit;
}

}  // namespace batchstore
