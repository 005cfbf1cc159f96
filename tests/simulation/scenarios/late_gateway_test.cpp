// Gateways whose round trips exceed the clients' probe timeout.
#include "simulation/scenarios/gateway_scenario.h"

namespace batchstore::simulation {
namespace {

class LateGateway : public GatewayScenario {
 protected:
  void set_delay(const std::string& host, Duration delay) {
    cluster_->world.links.get_host(host).extra_delay = delay;
  }

  // Each client runs `count` consecutive lookups. Returns the highest latency.
  Duration measure_slowest_lookup(int count) {
    Duration slowest{};
    for (size_t client = 0; client < cluster_->clients.size(); ++client) {
      for (int index = 0; index < count; ++index) {
        const Duration start_time = cluster_->world.events.get_time();
        EXPECT_EQ(wait_for_call(start_read({kRow}, client)), ErrorCode::kOk);
        slowest = std::max(slowest, cluster_->world.events.get_time() - start_time);
        run_for(20ms);
      }
    }
    return slowest;
  }
};

TEST_F(LateGateway, ClientsDoNotAlternateBetweenTwoSlowGateways) {
  start_gateways(2, 4);
  set_delay("gateway0", 400ms);
  set_delay("gateway1", 300ms);
  EXPECT_LT(measure_slowest_lookup(10) / 1ms, 2000);
}

// A gradual increase lets the clients' timeouts adapt. The parameter is each gateway's final delay in ms.
class GrowingGatewayDelay : public LateGateway, public testing::WithParamInterface<std::pair<int, int>> {};
INSTANTIATE_TEST_SUITE_P(Delays, GrowingGatewayDelay,
                         testing::Values(std::pair{220, 150}, std::pair{480, 400}, std::pair{700, 400},
                                         std::pair{700, 600}, std::pair{1200, 900}));

TEST_P(GrowingGatewayDelay, EveryLookupSucceeds) {
  constexpr size_t kClientCount = 8;  // So that both rankings occur.
  constexpr int kStepCount = 12;
  start_gateways(2, kClientCount, /*read_budget=*/500);
  run_load(1s, 10ms);
  for (int step = 1; step <= kStepCount; ++step) {
    set_delay("gateway0", GetParam().first * step / kStepCount * 1ms);
    set_delay("gateway1", GetParam().second * step / kStepCount * 1ms);
    std::vector<PendingCall> calls(kClientCount);
    for (size_t client = 0; client < kClientCount; ++client) calls[client] = start_read({kRow}, client);
    for (const PendingCall& call : calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  }
}

TEST_F(LateGateway, ClientsReturnOnlyAfterTheDelayHasEnded) {
  start_gateways(2, 4);
  const size_t client_count = count_clients("gateway0");
  ASSERT_GT(client_count, 0);
  set_delay("gateway0", 400ms);
  run_load(1s);
  EXPECT_LT(run_load(5s) / 1ms, 50);
  set_delay("gateway0", {});
  run_load(3s);
  EXPECT_EQ(count_clients("gateway0"), client_count);
}

TEST_F(LateGateway, ClientsLeaveASlowGatewayThatIsNeverOverdue) {
  start_gateways(2, 4);
  const size_t client_count = count_clients("gateway0");
  ASSERT_GT(client_count, 0);
  for (Duration delay = 1ms; delay <= 40ms; delay += 1ms) {
    set_delay("gateway0", delay);
    run_load(200ms);
  }
  run_load(3s);
  EXPECT_LT(run_load(5s) / 1ms, 50);
  set_delay("gateway0", {});
  run_load(3s);
  EXPECT_EQ(count_clients("gateway0"), client_count);
}

TEST_F(LateGateway, ClientsDoNotReturnToAGatewayThatKeepsLosingAGroup) {
  start_gateways(2, 4);
  const size_t client_count = count_clients("gateway0");
  ASSERT_GT(client_count, 0);
  const auto get_unserved_groups = [&] { return cluster_->gateways[0].get_status().unserved_groups; };
  for (int count = 0; count < 3; ++count) {
    separate_hosts("gateway0", cluster_->find_leader(0)->get_name());
    for (int step = 0; step < 100 && get_unserved_groups().empty(); ++step) run_load(50ms);
    ASSERT_FALSE(get_unserved_groups().empty());
    cluster_->world.links.heal_partitions();
    run_load(1s);
    ASSERT_TRUE(get_unserved_groups().empty());
    EXPECT_EQ(count_clients("gateway0"), 0);
  }
  run_load(3s);
  EXPECT_EQ(count_clients("gateway0"), client_count);
}

TEST_F(LateGateway, ATimeoutDoesNotReportALeaderThatWasNeverContacted) {
  start_gateways(1, 3);
  set_hook([](const FrameInfo& info) {
    return get_message_type(info.frame) == MessageType::kReadRequest ? FrameAction::kHold
                                                                     : FrameAction::kDeliver;
  });
  set_delay("gateway0", 10ms);
  const PendingCall read = start_read({kRow}, 2, 100ms);
  run_for(50ms);
  cluster_->gateways[0].crash();
  EXPECT_EQ(wait_for_call(read), ErrorCode::kTimeout) << (*read)->message;
  EXPECT_EQ(coordinator_frame_count_, 0);
  set_delay("gateway0", {});
  set_hook({});
}

}  // namespace
}  // namespace batchstore::simulation
