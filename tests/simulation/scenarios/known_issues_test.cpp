// The README's known issues that the simulator can show. Each test expects its promise to fail, so a fix
// fails the test until EXPECT_NONFATAL_FAILURE is removed.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "simulation/cluster/cpu_starvation.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class KnownIssue : public Scenario {
 protected:
  void TearDown() override {
    cluster_->world.metadata.is_available = true;
    Scenario::TearDown();
  }

  static void expect_failure(bool is_promise_kept) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_promise_kept), "is_promise_kept");
  }

  bool can_read() { return wait_for_call(start_read({kRow})) == ErrorCode::kOk; }
  bool can_write() { return wait_for_call(start_write(WriteKind::kPut, {kRow})) == ErrorCode::kOk; }
};

TEST_F(KnownIssue, RestartedServersServeWhileOtherHoldersStayDown) {
  start_cluster({.code = "replica3", .layout_server_count = 5});
  write_row(WriteKind::kPut, kRow);
  PositionSet lost_holders = get_holders(kRow);
  lost_holders.erase(get_plain_server(kRow));
  cluster_->find_leader(0)->crash();
  for (ServerId server = 0; server < cluster_->servers.size(); ++server) {
    cluster_->servers[server].crash();
    if (!lost_holders.contains(server)) cluster_->servers[server].start();
  }
  expect_failure(can_read());
}

TEST_F(KnownIssue, RestartedServersServeWhileEtcdIsDown) {
  start_cluster({});
  cluster_->world.metadata.is_available = false;
  ASSERT_TRUE(can_read());
  for (ServerNode& server : cluster_->servers) {
    server.crash();
    server.start();
    run_for(2s);
  }
  expect_failure(can_read());
}

TEST_F(KnownIssue, ReadsContinueWhileEtcdAndTheLeaderAreDown) {
  start_cluster({});
  cluster_->world.metadata.is_available = false;
  ASSERT_TRUE(can_read());
  cluster_->find_leader(0)->crash();
  expect_failure(can_read());
}

TEST_F(KnownIssue, AServerWithALongRoundTripRejoins) {
  start_cluster({});
  ServerNode& server = cluster_->servers[0];
  server.crash();
  wait_until([&] { return get_eviction_count() == 1; });
  Host& host = cluster_->world.links.get_host(server.get_name());
  host.extra_delay = 200ms;
  server.start();
  run_for(30s);
  expect_failure(cluster_->get_view(0).members[0].state == MemberState::kInSync);
  host.extra_delay = {};
}

TEST_F(KnownIssue, APrimaryWithFrequentShortPausesIsDemoted) {
  start_cluster({});
  const ServerId primary = get_plain_server(kRow);
  for (int count = 0; count < 30; ++count) {
    cluster_->servers[primary].pause();
    const PendingCall write = start_write(WriteKind::kPut, {kRow});
    run_for(80ms);
    cluster_->servers[primary].resume();
    run_for(20ms);
    ASSERT_EQ(wait_for_call(write), ErrorCode::kOk);
  }
  expect_failure(cluster_->get_view(0).members[primary].is_lagging);
}

TEST_F(KnownIssue, LookupsKeepTheirRateWhenTheRoundTripRises) {
  start_cluster({});
  const EventQueue& events = cluster_->world.events;
  Duration slowest{};
  for (int64_t step = 0; step < 2500; ++step, run_for(10ms)) {
    if (step == 500) cluster_->world.links.set_delay_hook([](const Host&, const Host&) { return 30ms; });
    std::vector<int64_t> ids(8);
    std::iota(ids.begin(), ids.end(), step % 100 * 8);
    cluster_->clients[0].start_read(*table_, ids, kCallTimeout,
                                    [&, start_time = events.get_time()](const Status&) {
                                      slowest = std::max(slowest, events.get_time() - start_time);
                                    });
  }
  cluster_->world.links.set_delay_hook(nullptr);
  run_for(2 * kCallTimeout);
  expect_failure(slowest < 1s);
}

TEST_F(KnownIssue, AServerThatLacksCpuTimeIsNotEvicted) {
  start_cluster({});
  CpuStarvation starvation(*cluster_, /*seed=*/1);
  starvation.start_pauses(cluster_->servers[get_plain_server(kRow)], 0.9, 600ms);
  measure_slowest_write(100ms, 10s);
  expect_failure(get_eviction_count() == 0);
  starvation.restore_servers();
  run_for(2s);  // Its last events must not outlive `starvation`.
}

}  // namespace
}  // namespace batchstore::simulation
