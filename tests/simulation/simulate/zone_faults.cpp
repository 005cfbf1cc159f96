// The faults of FaultInjector that strike the nodes of one zone at once.
#include "simulation/simulate/fault_injector.h"

namespace batchstore::simulation {

// A zone is survivable if its members can be evicted, and a majority remains. A takeover beside servers that
// have recently restarted also needs more than w + f holders of each row; see docs/known-issues.md.
std::vector<ServerId> FaultInjector::list_survivable_zone_servers(GroupId group,
                                                                  bool has_restarted_servers) const {
  std::vector<ServerId> servers;
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) {
    const NodeConfig& server = cluster_.config.servers[id];
    if (server.group == group && !server.zone.empty() && server.zone == faulty_zone_) servers.push_back(id);
  }
  const GroupView view = cluster_.get_view(group);
  PositionSet positions;
  for (size_t position = 0; position < view.members.size(); ++position) {
    if (std::ranges::binary_search(servers, view.members[position].server)) positions.insert(position);
  }
  const Layout& layout = cluster_.get_group_layout(group);
  const uint32_t limit =
      layout.get_parameters().fault_limit +
      (can_fail_metadata_ || !has_restarted_servers
           ? 0
           : compute_max_skip_limit(layout.get_parameters(), cluster_.config.limits.skipped_holder_percent));
  if (2 * positions.size() >= view.members.size() || layout.compute_residual_distance(positions) <= limit)
    return {};
  return servers;
}

void FaultInjector::fail_zone() {
  std::vector<Node*> nodes;
  if (is_unlimited()) {
    nodes = cluster_.list_zone_nodes(random_.draw_element(cluster_.config.servers).zone);
  } else {
    for (const ServerId id : faulty_servers_) nodes.push_back(&cluster_.servers[id]);
    for (const size_t index : faulty_coordinators_) nodes.push_back(&cluster_.coordinators[index]);
    for (size_t index = 0; index < faulty_witness_count_; ++index)
      nodes.push_back(&cluster_.witnesses[index]);
  }
  switch (random_.draw_index(3)) {
    case 0:
      schedule_undo("cut the power of a zone", [nodes] { std::ranges::for_each(nodes, &Node::start); });
      std::ranges::for_each(nodes, &Node::lose_power);
      return;
    case 1:
      schedule_undo("pause a zone", [nodes] { std::ranges::for_each(nodes, &Node::resume); });
      std::ranges::for_each(nodes, &Node::pause);
      return;
    default:
      return isolate_nodes(nodes);
  }
}

void FaultInjector::isolate_nodes(const std::vector<Node*>& nodes) {
  std::vector<std::pair<std::string, std::string>> links;
  for (const std::string& host : list_hosts()) {
    if (std::ranges::count(nodes, host, &Node::get_name) != 0) continue;
    for (const Node* node : nodes) {
      links.emplace_back(node->get_name(), host);
      links.emplace_back(host, node->get_name());
    }
  }
  block_links("isolate a zone", std::move(links));
}

}  // namespace batchstore::simulation
