// Servers and gateways that answer their probes, but are slow at their work, and loads that slow all of them.
#include "simulation/cluster/cpu_starvation.h"
#include "simulation/scenarios/gateway_scenario.h"

namespace batchstore::simulation {
namespace {

class ServerHealth : public Scenario {
 protected:
  void TearDown() override {
    if (starvation_) starvation_->restore_servers();
    Scenario::TearDown();
  }

  // Starts writes as measure_slowest_write does, and returns the number of views meanwhile.
  Epoch count_views(Duration duration) {
    const Epoch epoch = cluster_->get_view(0).epoch;
    measure_slowest_write(20ms, duration);
    return cluster_->get_view(0).epoch - epoch;
  }

  void start_pauses(ServerId server, double share, Duration max_pause) {
    if (!starvation_) starvation_ = std::make_unique<CpuStarvation>(*cluster_, /*seed=*/1);
    starvation_->start_pauses(cluster_->servers[server], share, max_pause);
  }

  Position find_second_primary() const {
    const RowLocation location = Placement(table_->spec, cluster_->layout->get_parameters()).locate_row(kRow);
    PositionSet in_sync = get_holders(kRow);
    in_sync.erase(get_plain_server(kRow));
    return *find_primary(*cluster_->layout, location.pattern, location.slot, in_sync);
  }

  // Returns the server, which is neither of kRow's first two primaries.
  ServerId hold_prepares_of_one_holder() {
    PositionSet holders = get_holders(kRow);
    holders.erase(get_plain_server(kRow));
    holders.erase(find_second_primary());
    const auto server = static_cast<ServerId>(*holders.begin());
    cluster_->set_frame_hook([name = cluster_->servers[server].get_name()](const FrameInfo& info) {
      const bool is_held = info.destination == name && get_message_type(info.frame) == MessageType::kPrepare;
      return is_held ? FrameAction::kHold : FrameAction::kDeliver;
    });
    return server;
  }

  void expect_only_eviction(ServerId server) {
    const PositionSet in_sync = cluster_->get_view(0).get_positions(MemberState::kInSync);
    EXPECT_FALSE(in_sync.contains(server));
    EXPECT_EQ(in_sync.size(), cluster_->servers.size() - 1);
    EXPECT_EQ(get_eviction_count(), 1);
  }

  std::unique_ptr<CpuStarvation> starvation_;
};

TEST_F(ServerHealth, AHolderThatSeveralPrimariesAwaitIsEvicted) {
  start_cluster({});
  const ServerId server = hold_prepares_of_one_holder();
  EXPECT_LT(measure_slowest_write(20ms, 1s), 2s);
  expect_only_eviction(server);
  EXPECT_TRUE(cluster_->get_view(0).get_lagging_positions().empty());
}

TEST_F(ServerHealth, AHolderThatOnePrimaryAwaitsIsEvictedOnceItsSuccessorWaitsToo) {
  start_cluster({});
  const ServerId server = hold_prepares_of_one_holder();
  const PendingCall write = start_write(WriteKind::kAdd, {kRow}, 0, 2500ms);
  run_for(1s);
  EXPECT_TRUE(cluster_->get_view(0).members[get_plain_server(kRow)].is_lagging);
  EXPECT_EQ(get_eviction_count(), 0);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  expect_only_eviction(server);
}

TEST_F(ServerHealth, SlowLinksBetweenAllServersChangeNoView) {
  start_cluster({.code = "replica3", .layout_server_count = 7});
  cluster_->world.links.set_delay_hook([](const Host& source, const Host& destination) -> Duration {
    return source.name.starts_with("server") && destination.name.starts_with("server") ? 300ms : 0ms;
  });
  EXPECT_EQ(count_views(10s), 0);
  cluster_->world.links.set_delay_hook(nullptr);
}

TEST_F(ServerHealth, SlowReadsOnAllDisksChangeNoView) {
  start_cluster({.limits = {.symbol_cache_bytes = 0}});
  count_views(4s);
  run_for(20s);
  restart_cluster_after_power_loss();
  run_for(5s);
  for (ServerNode& server : cluster_->servers)
    server.get_disk().get_behavior() = {.read_job_delay = 600ms, .cache_miss_probability = 1};
  const Epoch epoch = cluster_->get_view(0).epoch;
  EXPECT_GT(measure_slowest_write(20ms, 4s), 600ms);
  EXPECT_EQ(cluster_->get_view(0).epoch, epoch);
  for (ServerNode& server : cluster_->servers) server.get_disk().get_behavior() = {};
}

TEST_F(ServerHealth, AClientWithASlowLinkChangesNoView) {
  start_cluster({});
  cluster_->world.links.get_host("client0").extra_delay = 400ms;
  EXPECT_EQ(count_views(10s), 0);
  EXPECT_TRUE(cluster_->find_leader(0)->get_status().slow.empty());
  cluster_->world.links.get_host("client0").extra_delay = {};
}

TEST_F(ServerHealth, RarePausesOfAllServersCauseFewViews) {
  start_cluster({.code = "simplex7,simplex7"});
  Random random(1);
  for (Duration time{}; time < 30s; time += 200ms) {
    ServerNode& server = cluster_->servers[time / 200ms % cluster_->servers.size()];
    cluster_->world.events.schedule_after(time, [&server] { server.pause(); });
    cluster_->world.events.schedule_after(time + random.draw_log_duration(1ms, 600ms),
                                          [&server] { server.resume(); });
  }
  EXPECT_LE(count_views(30s), 10);
  EXPECT_EQ(get_eviction_count(), 0);
  run_for(1s);
}

// The pauses grow beyond the limit of the lag timeout.
TEST_F(ServerHealth, LongPausesOfAllServersCauseFewViews) {
  start_cluster({.code = "simplex7,simplex7"});
  Random random(1);
  const auto pause_each_server = [&](Duration max_pause) {
    for (ServerNode& server : cluster_->servers) {
      const Duration start_time = random.draw_duration({}, max_pause);
      cluster_->world.events.schedule_after(start_time, [&server] { server.pause(); });
      cluster_->world.events.schedule_after(start_time + random.draw_duration({}, max_pause),
                                            [&server] { server.resume(); });
    }
    run_for(2 * max_pause);
  };
  for (Duration pause = 50ms; pause < 3s; pause = pause * 3 / 2) pause_each_server(pause);
  const Epoch epoch = cluster_->get_view(0).epoch;
  for (int count = 0; count < 5; ++count) pause_each_server(3s);
  EXPECT_LE(cluster_->get_view(0).epoch - epoch, 2);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(ServerHealth, ASpareReplacesAServerThatKeepsReturningBriefly) {
  start_cluster({.spares_per_group = 1, .timing = {.replacement_delay = 10s}});
  for (int count = 0; count < 10; ++count) {
    cluster_->servers[0].crash();
    run_for(4s);
    cluster_->servers[0].start();
    run_for(500ms);
    EXPECT_TRUE(count >= 2 || cluster_->get_view(0).members[0].server == 0);
  }
  EXPECT_NE(cluster_->get_view(0).members[0].server, 0);
  EXPECT_EQ(cluster_->get_view(0).members[0].state, MemberState::kInSync);
}

TEST_F(ServerHealth, AStarvedServerThatCommitsCanSkipIsOnlyDemoted) {
  start_cluster({.code = "simplex15"});
  start_pauses(0, 0.9, 600ms);
  count_views(2s);
  EXPECT_LT(measure_slowest_write(20ms, 10s), 50ms);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(ServerHealth, AStarvedServerThatCommitsAwaitStaysOutForLongerEachTime) {
  start_cluster({});
  start_pauses(0, 0.9, 600ms);
  EXPECT_LT(measure_slowest_write(20ms, 30s), 400ms);
  EXPECT_GT(get_eviction_count(), 0);
  EXPECT_LE(get_eviction_count(), 6);
}

class GatewayHealthScenario : public GatewayScenario {
 protected:
  // Pauses the gateways for 80 ms of every 100, each at another time.
  void starve_gateways(size_t count, Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      for (size_t index = 0; index < count; ++index) {
        Node& gateway = cluster_->gateways[index];
        const Duration start_time = time + static_cast<int64_t>(index) * 50ms;
        cluster_->world.events.schedule_after(start_time, [&gateway] { gateway.pause(); });
        cluster_->world.events.schedule_after(start_time + 80ms, [&gateway] { gateway.resume(); });
      }
    }
  }
};

TEST_F(GatewayHealthScenario, ClientsLeaveAStarvedGatewayWithinTwoSeconds) {
  start_gateways(2, 16);
  const size_t client_count = count_clients("gateway0");
  ASSERT_GT(client_count, 0);
  starve_gateways(1, 12s);
  run_load(2s);
  EXPECT_LT(run_load(9s) / 1ms, 20);
  run_load(5s);
  EXPECT_EQ(count_clients("gateway0"), client_count);
}

TEST_F(GatewayHealthScenario, ClientsStayIfAllGatewaysAreStarved) {
  start_gateways(2, 16);
  starve_gateways(2, 10s);
  run_load(2s);
  const uint64_t move_count = get_probe_count("client.changed_gateway");
  run_load(9s);
  EXPECT_LE(get_probe_count("client.changed_gateway") - move_count, 4);
  EXPECT_EQ(coordinator_frame_count_, 0);
}

TEST_F(GatewayHealthScenario, ASlowLeaderMovesNoClient) {
  start_gateways(2, 4);
  const uint64_t move_count = get_probe_count("client.changed_gateway");
  cluster_->world.links.set_delay_hook([](const Host& source, const Host& destination) -> Duration {
    return source.name.starts_with("coordinator") && destination.name.starts_with("gateway") ? 30ms : 0ms;
  });
  EXPECT_GT(run_load(5s) / 1ms, 30);
  EXPECT_EQ(get_probe_count("client.changed_gateway"), move_count);
  cluster_->world.links.set_delay_hook(nullptr);
}

}  // namespace
}  // namespace batchstore::simulation
