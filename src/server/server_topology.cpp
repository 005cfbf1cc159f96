#include "server/server_topology.h"

#include <spdlog/spdlog.h>

#include "protocol/leader_messages.h"

namespace batchstore {

ServerEnvironment ServerTopology::rebind_environment(ServerEnvironment environment) const {
  auto& [config, layout, id, runtime, network, files, on_token, on_stopped] = environment;
  return {tracker_.get_config(), layout, id, runtime, network, files, std::move(on_token),
          std::move(on_stopped)};
}

bool ServerTopology::handle_topology(ConnectionId connection, const Topology& topology) {
  const absl::Status status = tracker_.merge_nodes(topology);
  if (status.ok()) {
    read_budgets_[connection] = topology.read_budget;
  } else if (std::exchange(last_refusal_, status) != status) {
    spdlog::error("refusing a coordinator with another cluster file: {}", std::string(status.message()));
  }
  return status.ok();
}

void ServerTopology::adopt_read_budget(ConnectionId connection, Bytes frame) {
  if (!requires_node_role(get_message_type(frame))) return;
  if (LeaderProbe probe; decode_message(frame, probe) && probe.stamp.term == 0) return;  // From a standby.
  if (const auto entry = read_budgets_.find(connection); entry != read_budgets_.end())
    tracker_.set_read_budget(entry->second);
}

}  // namespace batchstore
