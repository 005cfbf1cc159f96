// A whole cluster of production servers, coordinators and clients in one simulated world.
#pragma once

#include <deque>

#include "config/cluster_layout.h"
#include "simulation/cluster/client_node.h"
#include "simulation/cluster/cluster_options.h"
#include "simulation/cluster/message_client.h"
#include "simulation/cluster/trace.h"

namespace batchstore::simulation {

class SimulatedCluster {
 public:
  // Starts all nodes.
  SimulatedCluster(uint64_t seed, const ClusterOptions& options);

  ClientNode& add_client(const ClientOptions& options = {});
  // Adds a client that shares the cache of `neighbor`.
  ClientNode& add_client_beside(ClientNode& neighbor);
  RecordedTable& add_table(const TableSpec& spec) { return tables.emplace_back(RecordedTable{spec}); }

  // Returns the running coordinator that leads the group's stored view, or null.
  CoordinatorNode* find_leader(GroupId group);
  // Returns the zone's servers, coordinators, gateways and witnesses.
  std::vector<Node*> list_zone_nodes(std::string_view zone);
  const Layout& get_group_layout(GroupId group) const { return *layouts[config.get_pool_id(group)]; }
  std::vector<ServerId> list_servers(GroupId group) const;
  // Returns a random pool that can take a table. With one pool, it draws no random number.
  PoolId draw_active_pool();
  // Returns the view in the metadata store.
  GroupView get_view(GroupId group) const;
  Catalog get_catalog() const;
  // Sends a DrainRequest to each coordinator of the server's group, once.
  void request_drain(ServerId server, bool is_drained);
  // Returns the file that the remaining coordinators get when `group` is removed.
  ClusterConfig make_config_without_group(GroupId group) const;
  // Cuts the power of the group's nodes. The waits below then ignore the group.
  void stop_group(GroupId group);
  // Like Links::set_frame_hook, which the cluster uses itself.
  void set_frame_hook(FrameHook hook);

  // Runs until `find_obstacle`, which is polled, returns nullopt. After `timeout`, reports the obstacle as a
  // violation. Returns false, at once, after any violation.
  bool wait_until_clear(absl::FunctionRef<std::optional<std::string>()> find_obstacle, Duration timeout);
  // Waits for a leader that has all members in sync and serving, in every group.
  bool wait_until_in_sync(Duration timeout);
  // Also waits until writes are accepted and no member has a retained delta or a pending repair.
  bool wait_until_quiescent(Duration timeout);

  // Starts a call and returns its result. A call that exceeds `timeout` is a violation.
  template <typename Value>
  Value run_call(absl::FunctionRef<void(absl::AnyInvocable<void(Value)>)> start_call, Duration timeout) {
    const auto result = std::make_shared<std::optional<Value>>();
    world.events.run_for(Duration(1));  // So that the call begins strictly after the previous one ended.
    start_call([result](Value value) { *result = std::move(value); });
    if (world.events.run_until([&] { return result->has_value(); }, timeout)) return **result;
    monitor.report_violation("a call did not complete after its deadline");
    return Status{ErrorCode::kTimeout, "the call did not complete"};
  }

  World world;
  const ClusterConfig config;
  const std::shared_ptr<const Layout> layout;  // Of the first pool.
  const PoolLayouts layouts = make_pool_layouts(config).value();
  SafetyMonitor monitor{config};
  const NodeContext context;
  const TraceScope trace{world.events};
  MessageClient message_client{world};
  std::deque<RecordedTable> tables;
  std::deque<ServerNode> servers;
  std::deque<CoordinatorNode> coordinators;
  std::deque<GatewayNode> gateways;
  std::deque<WitnessNode> witnesses;
  std::deque<ClientNode> clients;

 private:
  std::optional<std::string> find_obstacle(bool requires_quiescence);

  FrameHook hook_;
  std::optional<GroupId> stopped_group_;
};

}  // namespace batchstore::simulation
