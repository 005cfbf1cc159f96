#include "simulation/cluster/simulated_cluster.h"

#include <fmt/core.h>

#include "metadata/catalog_store.h"

namespace batchstore::simulation {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(10);

template <typename Value>
Value read_metadata(const MetadataService& service, const std::string& key) {
  const auto entry = service.entries.find(key);
  return entry == service.entries.end() ? Value{} : decode_metadata<Value>(entry->second).value().value;
}

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, const ClusterOptions& options)
    : world(seed), config(make_config(options)), layout(get_layout(options)), context{world,
                                                                                      config,
                                                                                      layout,
                                                                                      monitor,
                                                                                      options.max_drift_ppm,
                                                                                      options.planners} {
  world.links.set_frame_hook([this](const FrameInfo& info) {
    const FrameAction action = hook_ ? hook_(info) : FrameAction::kDeliver;
    if (action != FrameAction::kDeliver) return action;
    trace_frame(info);
    monitor.check_frame(info);
    return action;
  });
  for (ServerId id = 0; id < config.servers.size(); ++id) servers.emplace_back(context, id).start();
  for (uint32_t index = 0; index < config.coordinators.size(); ++index) {
    coordinators.emplace_back(context, index).start();
  }
  for (uint32_t index = 0; index < config.gateways.size(); ++index)
    gateways.emplace_back(context, index).start();
  for (const NodeConfig& witness : config.witnesses) witnesses.emplace_back(context, witness).start();
}

ClientNode& SimulatedCluster::add_client(const ClientOptions& options) {
  ClientNode& client = clients.emplace_back(context, static_cast<uint32_t>(clients.size()), options);
  client.start();
  return client;
}

ClientNode& SimulatedCluster::add_client_beside(ClientNode& neighbor) {
  ClientNode& client = clients.emplace_back(static_cast<uint32_t>(clients.size()), neighbor);
  client.start();
  return client;
}

CoordinatorNode* SimulatedCluster::find_leader(GroupId group) {
  const Epoch term = get_view(group).term;
  for (size_t index = 0; index < coordinators.size(); ++index) {
    if (config.coordinators[index].group != group) continue;
    const CoordinatorStatus status = coordinators[index].get_status();
    if (status.is_leader && status.view.term == term) return &coordinators[index];
  }
  return nullptr;
}

std::vector<Node*> SimulatedCluster::list_zone_nodes(std::string_view zone) {
  std::vector<Node*> zone_nodes;
  const auto append_nodes = [&](auto& nodes, const std::vector<NodeConfig>& configs) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (configs[index].zone == zone) zone_nodes.push_back(&nodes[index]);
    }
  };
  append_nodes(servers, config.servers);
  append_nodes(coordinators, config.coordinators);
  append_nodes(gateways, config.gateways);
  append_nodes(witnesses, config.witnesses);
  return zone_nodes;
}

std::vector<ServerId> SimulatedCluster::list_servers(GroupId group) const {
  std::vector<ServerId> ids;
  for (ServerId id = 0; id < config.servers.size(); ++id) {
    if (config.servers[id].group == group) ids.push_back(id);
  }
  return ids;
}

PoolId SimulatedCluster::draw_active_pool() {
  if (config.count_pools() == 1) return 0;
  const uint32_t group_count =
      get_active_group_count(config, layout->get_parameters(), get_catalog().group_count);
  return config.get_pool_id(world.events.get_random().draw_index(group_count));
}

GroupView SimulatedCluster::get_view(GroupId group) const {
  return read_metadata<GroupView>(world.metadata, get_view_key(group));
}

Catalog SimulatedCluster::get_catalog() const {
  auto head = read_metadata<CatalogHead>(world.metadata, kCatalogKey);
  complete_catalog(head, read_metadata<CatalogHead>(world.metadata, kCatalogBaseKey).catalog);
  return head.catalog;
}

void SimulatedCluster::request_drain(ServerId server, bool is_drained) {
  for (const NodeConfig& coordinator : config.coordinators) {
    if (coordinator.group != config.servers[server].group) continue;
    message_client.send(coordinator.address, DrainRequest{server, is_drained});
  }
}

ClusterConfig SimulatedCluster::make_config_without_group(GroupId group) const {
  ClusterConfig result = config;
  result.removed_groups = {group};
  ++result.address_revision;
  for (auto* nodes : {&result.servers, &result.coordinators}) {
    for (NodeConfig& node : *nodes) node.is_removed = node.group == group;
  }
  return result;
}

void SimulatedCluster::stop_group(GroupId group) {
  stopped_group_ = group;
  for (size_t index = 0; index < coordinators.size(); ++index) {
    if (config.coordinators[index].group == group) coordinators[index].lose_power();
  }
  for (const ServerId id : list_servers(group)) servers[id].lose_power();
}

void SimulatedCluster::set_frame_hook(FrameHook hook) {
  hook_ = std::move(hook);
  world.links.retry_held_frames();
}

bool SimulatedCluster::wait_until_clear(absl::FunctionRef<std::optional<std::string>()> find_obstacle,
                                        Duration timeout) {
  const Duration deadline = world.events.get_time() + timeout;
  while (!monitor.get_violation()) {
    const std::optional<std::string> obstacle = find_obstacle();
    if (!obstacle) return true;
    if (world.events.get_time() >= deadline) {
      monitor.report_violation(
          fmt::format("after {:.1f} s, {}", std::chrono::duration<double>(timeout).count(), *obstacle));
    }
    world.events.run_for(kPollInterval);
  }
  return false;
}

bool SimulatedCluster::wait_until_in_sync(Duration timeout) {
  return wait_until_clear([&] { return find_obstacle(/*requires_quiescence=*/false); }, timeout);
}

bool SimulatedCluster::wait_until_quiescent(Duration timeout) {
  return wait_until_clear([&] { return find_obstacle(/*requires_quiescence=*/true); }, timeout);
}

std::optional<std::string> SimulatedCluster::find_obstacle(bool requires_quiescence) {
  for (GroupId group = 0; group < config.group_count; ++group) {
    if (group == stopped_group_) continue;
    const CoordinatorNode* leader = find_leader(group);
    if (leader == nullptr) return fmt::format("group {} has no leader", group);
    const CoordinatorStatus group_status = leader->get_status();
    const GroupView view = get_view(group);
    for (size_t position = 0; position < view.members.size(); ++position) {
      const Member& member = view.members[position];
      const ServerStatus status = servers[member.server].get_status();
      const bool is_serving = member.state == MemberState::kInSync && status.epoch == view.epoch &&
                              status.is_serving && group_status.readable.contains(position);
      const bool is_idle =
          status.retained_delta_bytes + status.pending_repairs + status.unscanned_buckets == 0;
      if (is_serving && (is_idle || !requires_quiescence)) continue;
      return fmt::format(
          "server{} has state {} in epoch {}, with epoch = {}, is_serving = {}, retained_delta_bytes = {}, "
          "pending_repairs = {} and unscanned_buckets = {}",
          member.server, static_cast<int>(member.state), view.epoch, status.epoch, status.is_serving,
          status.retained_delta_bytes, status.pending_repairs, status.unscanned_buckets);
    }
    // Under load, backpressure pauses writes for much of the time.
    if (requires_quiescence && !group_status.accepts_writes)
      return fmt::format("{} accepts no writes", leader->get_name());
  }
  return std::nullopt;
}

}  // namespace batchstore::simulation
