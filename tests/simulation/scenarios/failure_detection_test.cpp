// Leaders and members that are slow rather than dead.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class RepeatedTakeover : public Scenario {
 protected:
  // Applies `fault` to the leader, and ends it once a successor accepts writes. Returns how long that took.
  Duration measure_takeover(void (Node::*fault)()) {
    CoordinatorNode* leader = cluster_->find_leader(0);
    const Duration start_time = cluster_->world.events.get_time();
    (leader->*fault)();
    wait_until([&] {
      const CoordinatorNode* successor = cluster_->find_leader(0);
      return successor != nullptr && successor != leader && successor->get_status().accepts_writes;
    });
    const Duration duration = cluster_->world.events.get_time() - start_time;
    leader->resume();
    leader->start();
    run_for(300ms);
    return duration;
  }
};

TEST_F(RepeatedTakeover, RequiresALongerSilenceEachTimeUntilTheBackoffDecays) {
  start_cluster({});
  EXPECT_LT(measure_takeover(&Node::pause), 600ms);
  EXPECT_LT(measure_takeover(&Node::pause), 1s);
  for (int count = 0; count < 3; ++count) {
    const Duration duration = measure_takeover(&Node::pause);
    EXPECT_GT(duration, 900ms);
    EXPECT_LT(duration, 1s);
  }
  run_for(30s);
  EXPECT_LT(measure_takeover(&Node::pause), 600ms);
}

TEST_F(RepeatedTakeover, StopsWhileEveryLeaderStallsBriefly) {
  start_cluster({});
  std::set<Epoch> terms{cluster_->get_view(0).term};
  for (int count = 0; count < 8; ++count) {
    CoordinatorNode* leader = cluster_->find_leader(0);
    ASSERT_NE(leader, nullptr);
    leader->pause();
    run_for(900ms);
    leader->resume();
    run_for(200ms);
    terms.insert(cluster_->get_view(0).term);
  }
  EXPECT_EQ(terms.size(), 3);
}

TEST_F(RepeatedTakeover, HasNoBackoffIfTheLeaderCrashed) {
  start_cluster({});
  for (int count = 0; count < 3; ++count) measure_takeover(&Node::pause);
  for (int count = 0; count < 3; ++count) EXPECT_LT(measure_takeover(&Node::crash), 600ms);
}

using CpuOverload = Scenario;

TEST_F(CpuOverload, MembersThatAreLateInTurnExtendTheEvictionTimeoutTemporarily) {
  start_cluster({});
  const auto pause_server = [&](ServerId server, Duration duration) {
    cluster_->servers[server].pause();
    run_for(duration);
    cluster_->servers[server].resume();
  };
  for (ServerId server = 0; server < 4; ++server) pause_server(server, 230ms);
  pause_server(4, 600ms);
  EXPECT_EQ(get_eviction_count(), 0);
  run_for(3s);
  pause_server(4, 600ms);
  EXPECT_EQ(get_eviction_count(), 1);
}

TEST_F(CpuOverload, EvictsNoneOfManyMembersThatRecoverOneAfterAnother) {
  start_cluster({.code = "simplex7,simplex7"});
  for (ServerId id = 0; id < 20; ++id) {
    cluster_->servers[id].pause();
    cluster_->world.events.schedule_after(200ms + id * 25ms, [this, id] { cluster_->servers[id].resume(); });
  }
  run_for(2s);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(CpuOverload, ReplacesALeaderWithGrowingPausesOnlyWhenItStops) {
  start_cluster({});
  CoordinatorNode& leader = *cluster_->find_leader(0);
  const Epoch term = cluster_->get_view(0).term;
  for (const Duration pause : {130ms, 250ms, 350ms, 350ms}) {
    leader.pause();
    run_for(pause);
    leader.resume();
    run_for(200ms);
  }
  EXPECT_EQ(cluster_->get_view(0).term, term);
  run_for(10s);
  leader.pause();
  run_for(300ms);
  EXPECT_GT(cluster_->get_view(0).term, term);
  leader.resume();
}

using Congestion = Scenario;

// As with packet loss, each connection stalls for a retransmission timeout, and then runs briefly.
TEST_F(Congestion, ReplacesNoLeaderWhoseConnectionsStallInTurn) {
  start_cluster({.code = "simplex15"});
  const std::string leader = cluster_->find_leader(0)->get_name();
  const Epoch term = cluster_->get_view(0).term;
  Links& links = cluster_->world.links;
  for (const ServerNode& server : cluster_->servers) links.block_link(leader, server.get_name());
  for (size_t step = 0; step < 150; ++step) {
    const std::string server = cluster_->servers[step % cluster_->servers.size()].get_name();
    links.unblock_link(leader, server);
    run_for(30ms);
    links.block_link(leader, server);
  }
  links.heal_partitions();
  run_for(1s);
  EXPECT_EQ(cluster_->get_view(0).term, term);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(Congestion, DoesNotHideALeaderThatReachesOnlyAMinority) {
  start_cluster({.code = "simplex15"});
  const Epoch term = cluster_->get_view(0).term;
  for (ServerId id = 0; id < 8; ++id)
    cluster_->world.links.block_link(cluster_->find_leader(0)->get_name(), cluster_->servers[id].get_name());
  run_for(650ms);
  EXPECT_GT(cluster_->get_view(0).term, term);
}

// The delay stands for a queue of handshakes and Prepares, which heartbeats bypass.
TEST_F(Congestion, BetweenServersEvictsNobodyWhilePreparesArrive) {
  start_cluster({.code = "simplex15"});
  cluster_->world.links.set_delay_hook([](const Host& source, const Host& destination) -> Duration {
    return source.name.starts_with("server") && destination.name.starts_with("server") ? 200ms : 0ms;
  });
  measure_slowest_write(300ms, 5s);
  cluster_->world.links.set_delay_hook(nullptr);
  EXPECT_EQ(get_eviction_count(), 0);
}

class SlowMember : public Scenario {
 protected:
  void set_delay(ServerId server, Duration delay) {
    cluster_->world.links.get_host(cluster_->servers[server].get_name()).extra_delay = delay;
  }

  // Reads 100 rows, and returns the servers that served no symbol for them.
  std::set<ServerId> find_unused_servers() {
    std::vector<uint64_t> counts;
    for (const ServerNode& server : cluster_->servers) counts.push_back(server.get_status().symbols_served);
    for (int64_t id = 0; id < 100; ++id) read_row(id);
    run_for(100ms);  // A hedge can finish before the planned read has arrived.
    std::set<ServerId> unused;
    for (ServerId server = 0; server < counts.size(); ++server) {
      if (cluster_->servers[server].get_status().symbols_served == counts[server]) unused.insert(server);
    }
    return unused;
  }
};

TEST_F(SlowMember, GetsNoReadsUntilItRecovers) {
  start_cluster({});
  const Epoch epoch = cluster_->get_view(0).epoch;
  const ServerId server = get_plain_server(kRow);
  ASSERT_FALSE(find_unused_servers().contains(server));
  set_delay(server, 30ms);
  run_for(1s);
  EXPECT_TRUE(find_unused_servers().contains(server));
  set_delay(server, 0ms);
  run_for(15s);
  EXPECT_FALSE(find_unused_servers().contains(server));
  EXPECT_EQ(cluster_->get_view(0).epoch, epoch);
}

TEST_F(SlowMember, KeepsItsReadsIfAllRoundTripsVaryWidely) {
  start_cluster({.code = "replica3", .layout_server_count = 7});
  for (ServerId server = 0; server < 7; ++server) set_delay(server, server * 7ms);
  run_for(1s);
  EXPECT_EQ(find_unused_servers(), std::set<ServerId>{});
}

TEST_F(SlowMember, LeavesAtMostFPositionsUnused) {
  start_cluster({.code = "replica3", .layout_server_count = 7});
  ASSERT_EQ(cluster_->layout->get_parameters().fault_limit, 1);
  for (const ServerId server : {0, 1}) set_delay(server, 40ms - server * 10ms);
  run_for(1s);
  EXPECT_EQ(find_unused_servers(), std::set<ServerId>{0});
  cluster_->servers[6].crash();
  run_for(1s);
  EXPECT_EQ(find_unused_servers(), std::set<ServerId>{6});
}

}  // namespace
}  // namespace batchstore::simulation
