#include "cluster/maintenance/expansion.h"

#include <algorithm>

#include "cluster/maintenance/blocking_store.h"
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

}  // namespace

absl::StatusOr<TopologyEdit> expand_cluster(const ClusterConfig& config, const LayoutParameters& parameters,
                                            const ClusterStatus& status, const ExpansionOptions& options,
                                            PortReservation& ports) {
  const std::vector<Host> hosts = options.hosts.empty() ? describe_hosts(config) : options.hosts;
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
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Host> added_hosts,
                              subtract_existing_servers(edit.config, hosts));
  TopologyOptions topology = infer_topology_options(config);
  topology.position_count = parameters.position_count;
  topology.gateways = options.gateways;
  const uint32_t added_count = count_servers(added_hosts);
  if (!topology.gateways.count && config.gateways.size() == choose_gateway_count(config.servers.size()))
    topology.gateways.count = choose_gateway_count(edit.config.servers.size() + added_count);
  if (is_local) {
    const size_t node_count = added_count +
                              added_count / topology.position_count * topology.coordinators_per_group +
                              topology.gateways.count.value_or(0);
    BATCHSTORE_ASSIGN_OR_RETURN(topology.first_port, ports.reserve_port_range(2 * node_count + 1));
    topology.has_reserved_ports = true;
  }
  BATCHSTORE_RETURN_IF_ERROR(place_nodes(added_hosts, topology, edit.config));
  append_missing_nodes(config, NodeRole::kGateway, edit.config, edit.stopped_nodes);
  return edit;
}

}  // namespace batchstore
