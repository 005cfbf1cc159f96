#include "cluster/maintenance/group_removal.h"

#include <algorithm>

#include "cluster/plan/topology.h"
#include "common/errors.h"

namespace batchstore {
namespace {

// Every client file lists the cluster's first coordinators, and some list no others. So those move on to the
// first remaining group.
void release_coordinators(GroupId group, uint32_t coordinators_per_group, ClusterConfig& config) {
  const GroupId first_group = list_remaining_groups(config).front();
  for (size_t index = 0; index < config.coordinators.size(); ++index) {
    NodeConfig& coordinator = config.coordinators[index];
    if (coordinator.group != group) continue;
    if (index < coordinators_per_group) {
      coordinator.group = first_group;
    } else {
      coordinator.is_removed = true;
    }
  }
}

}  // namespace

absl::StatusOr<TopologyEdit> remove_group(const ClusterConfig& config, GroupId group,
                                          std::optional<PoolId> spare_pool, PortReservation& ports) {
  TopologyEdit edit{config};
  if (config.is_group_removed(group)) return edit;
  ++edit.config.address_revision;  // A coordinator that still relies on the group must not take over.
  std::vector<GroupId>& removed_groups = edit.config.removed_groups;
  removed_groups.insert(std::ranges::upper_bound(removed_groups, group), group);
  TopologyOptions topology = infer_topology_options(config);
  release_coordinators(group, topology.coordinators_per_group, edit.config);
  std::vector<ServerId> servers;
  for (const Node& server : list_nodes(config, NodeRole::kServer)) {
    if (server.config->group == group && !server.config->is_removed) servers.push_back(server.index);
  }
  const std::vector<Host> hosts = release_servers(servers, edit.config);
  if (!spare_pool) return edit;
  if (is_local_cluster(config)) {
    topology.port_count = static_cast<int>(2 * servers.size() + 1);
    BATCHSTORE_ASSIGN_OR_RETURN(topology.first_port, ports.reserve_port_range(topology.port_count));
  }
  BATCHSTORE_RETURN_IF_ERROR(place_groups(hosts, *spare_pool, topology, edit.config, 0));
  inherit_disks(servers, config.servers.size(), edit.config);
  return edit;
}

absl::StatusOr<TopologyEdit> remove_spares(const ClusterConfig& config, const ClusterStatus& status,
                                           const std::vector<std::string>& names) {
  TopologyEdit edit{config};
  for (const std::string& name : names) {
    const auto entry = std::ranges::find(edit.config.servers, name, &NodeConfig::name);
    if (entry != edit.config.servers.end() && entry->is_removed) continue;
    BATCHSTORE_ASSIGN_OR_RETURN(const Node server, find_node(config, name, NodeRole::kServer));
    if (!status.groups[server.config->group].leader) return check_group_serving(status, server.config->group);
    if (status.get_node(server).position) {
      return make_failed_precondition(
          "{} holds a position of group {}; first run `cluster replace {}` or `cluster remove-group`", name,
          server.config->group, name);
    }
    entry->is_removed = true;
    edit.drained_servers.push_back(server);
  }
  edit.stopped_nodes = edit.drained_servers;
  return edit;
}

}  // namespace batchstore
