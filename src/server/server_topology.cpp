#include "server/server_topology.h"

#include <spdlog/spdlog.h>

#include "protocol/leader_messages.h"

namespace batchstore {

ServerTopology::ServerTopology(const ServerEnvironment& environment)
    : tracker_(narrow_config(environment.config, environment.config.servers[environment.id].group),
               environment.layout, nullptr) {}

ServerEnvironment ServerTopology::rebind_environment(ServerEnvironment environment) const {
  auto& [config, layout, id, runtime, network, files, on_token, on_stopped, core_count] = environment;
  return {tracker_.get_config(), layout,    id, runtime, network, files, std::move(on_token),
          std::move(on_stopped), core_count};
}

bool ServerTopology::handle_topology(ConnectionId connection, const Topology& topology) {
  const absl::Status status = tracker_.merge_nodes(topology);
  if (status.ok()) {
    senders_[connection] = {topology.get_read_budget(), topology.address_revision};
  } else if (std::exchange(last_refusal_, status) != status) {
    spdlog::error("refusing a coordinator with another cluster file: {}", std::string(status.message()));
  }
  return status.ok();
}

Topology ServerTopology::describe_coordinators(GroupId group) const {
  Topology topology{.sender_group = group, .address_revision = tracker_.get_config().address_revision};
  for (const NodeConfig& node : tracker_.get_config().coordinators) {
    if (node.group == group) topology.coordinators.push_back({node.name, node.address, node.group});
  }
  return topology;
}

bool ServerTopology::admit_frame(ConnectionId connection, Bytes frame, uint32_t stored_revision) {
  if (!requires_node_role(get_message_type(frame))) return true;
  const auto sender = senders_.find(connection);
  if (sender == senders_.end()) return true;
  if (sender->second.address_revision < std::max(leader_revision_, stored_revision)) return false;
  if (LeaderProbe probe; decode_message(frame, probe) && probe.stamp.term == 0)
    return true;  // From a standby.
  tracker_.set_read_budget(sender->second.read_budget);
  leader_revision_ = sender->second.address_revision;
  return true;
}

}  // namespace batchstore
