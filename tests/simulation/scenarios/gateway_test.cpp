// What gateways merge, how clients choose them, and what their faults and a takeover cost.
#include <gmock/gmock.h>

#include "simulation/cluster/plan_frames.h"
#include "simulation/scenarios/gateway_scenario.h"

namespace batchstore::simulation {
namespace {

using Gateways = GatewayScenario;

TEST_F(Gateways, SendALeaderOneMessagePerTick) {
  start_gateways(2, 20, /*read_budget=*/500);
  const Duration tick(cluster_->gateways[0].get_status().tick_nanoseconds);
  const auto count_messages = [&](Duration interval) {
    const CoordinatorStatus initial = cluster_->find_leader(0)->get_status();
    run_load(1s, interval);
    const CoordinatorStatus status = cluster_->find_leader(0)->get_status();
    EXPECT_EQ(status.plan_requests - initial.plan_requests, 20 * (1s / interval));
    EXPECT_LE(status.plan_request_batches - initial.plan_request_batches, 2 * (1s / tick + 2));
    return status.plan_request_batches + status.plan_batches + status.term_probes -
           (initial.plan_request_batches + initial.plan_batches + initial.term_probes);
  };
  EXPECT_LE(count_messages(10ms), count_messages(40ms) * 3 / 2);
  EXPECT_EQ(coordinator_frame_count_, 0);
}

TEST_F(Gateways, WithALongTickGetNoSeparateWatermark) {
  start_gateways(32, 2, /*read_budget=*/5000);
  const CoordinatorStatus initial = cluster_->find_leader(0)->get_status();
  run_load(1s, 1ms);
  const CoordinatorStatus status = cluster_->find_leader(0)->get_status();
  EXPECT_LT(status.plan_batches - initial.plan_batches,
            (status.plan_request_batches - initial.plan_request_batches) * 11 / 10);
}

TEST_F(Gateways, DoNotDelayALookupAfterAnIdleTick) {
  start_gateways(1, 2, /*read_budget=*/500);
  for (int count = 0; count < 10; ++count, run_for(23ms))
    EXPECT_EQ(wait_for_call(start_read({kRow}, 1, /*timeout=*/5ms)), ErrorCode::kOk);
}

TEST_F(Gateways, ReturnThePlansOfALookupTogether) {
  start_gateways(1, 2, /*read_budget=*/500);
  run_for(100ms);
  cluster_->world.links.get_host(cluster_->find_leader(1)->get_name()).extra_delay = 2ms;
  std::vector<Duration> arrival_times;
  set_hook([&](const FrameInfo& info) {
    if (info.destination == "client1" && !decode_plans(info.frame).empty())
      arrival_times.push_back(cluster_->world.events.get_time());
    return FrameAction::kDeliver;
  });
  // The simulator delays each frame by itself, whereas a gateway reads the frames of one write together.
  cluster_->gateways[0].pause();
  const PendingCall call = start_read({find_row(0), find_row(1)}, 1);
  run_for(1ms);
  cluster_->gateways[0].resume();
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  set_hook(nullptr);
  ASSERT_EQ(arrival_times.size(), 2);
  EXPECT_LT(arrival_times[1] - arrival_times[0], 500us);
}

TEST_F(Gateways, DoNotHoldAGroupForAnothersLateLeader) {
  start_gateways(1, 2, /*read_budget=*/500);
  CoordinatorNode& leader = *cluster_->find_leader(1);
  leader.pause();
  const PendingCall late_call = start_read({find_row(1)}, 1);
  EXPECT_EQ(wait_for_call(start_read({find_row(0)}, 1, /*timeout=*/30ms)), ErrorCode::kOk);
  EXPECT_FALSE(late_call->has_value());
  leader.resume();
  EXPECT_EQ(wait_for_call(late_call), ErrorCode::kOk);
}

TEST_F(Gateways, SpareAStartingReaderMostCoordinators) {
  start_cluster({.layout_server_count = 56, .gateway_count = 2});
  std::set<std::string> coordinators;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (info.source == "client1" && info.destination.starts_with("coordinator"))
      coordinators.emplace(info.destination);
    return FrameAction::kDeliver;
  });
  cluster_->clients[1].restart_with_config({.coordinators = cluster_->config.coordinators});
  ASSERT_EQ(run_command(ListTables{}, 1).get_status().message, "");
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, make_id_range(0, 200), 1)), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 200), 1)), ErrorCode::kOk);
  cluster_->set_frame_hook(nullptr);
  EXPECT_LE(coordinators.size(), 6);  // Of 16: the first search, and those of one group for the catalog.
}

// By random choice alone, the expected variance is 2.9.
TEST_F(Gateways, ShareFewClientsEvenly) {
  constexpr int kGatewayCount = 32;
  constexpr int kMeanClientCount = 3;
  start_gateways(kGatewayCount, size_t{kGatewayCount} * kMeanClientCount);
  run_load(100ms);
  std::map<std::string, int> client_counts;
  for (const auto& [client, gateway] : routes_) ++client_counts[gateway];
  double variance = 0;
  for (const GatewayNode& gateway : cluster_->gateways) {
    const int excess_count = client_counts[gateway.get_name()] - kMeanClientCount;
    EXPECT_LE(excess_count, 2) << gateway.get_name();
    variance += static_cast<double>(excess_count * excess_count) / kGatewayCount;
  }
  EXPECT_LT(variance, 1.5);
}

TEST_F(Gateways, AreDiscoveredOnlineAndPreferredOnTheClientsHost) {
  start_gateways(0, 12);
  ClusterConfig config = cluster_->config;
  for (const std::string name : {"gateway0", "gateway1", "gateway2", "client3"})
    config.gateways.push_back({.name = name, .address = name + ":2"});
  const NodeContext context{cluster_->world, config, cluster_->layout, cluster_->monitor};
  std::deque<GatewayNode> gateways;
  for (uint32_t index = 0; index < config.gateways.size(); ++index)
    gateways.emplace_back(context, index).start();
  for (CoordinatorNode& coordinator : cluster_->coordinators) {
    coordinator.restart_with_config(config);
    run_load(1s);
  }
  EXPECT_EQ(count_clients("coordinator"), 0);
  EXPECT_EQ(routes_["client3"], "client3");
}

TEST_F(Gateways, PassOnTheServersOfANewConfiguration) {
  start_gateways(1, 3);
  ClusterConfig config = cluster_->config;
  config.servers.push_back({.name = "spare", .address = "spare:1", .group = 0});
  for (CoordinatorNode& coordinator : cluster_->coordinators) {
    coordinator.restart_with_config(config);
    run_load(1s);
  }
  bool has_received_spare = false;
  set_hook([&](const FrameInfo& info) {
    if (Topology topology; info.destination == "client2" && decode_message(info.frame, topology))
      has_received_spare = topology.servers.back().name == "spare";
    return FrameAction::kDeliver;
  });
  cluster_->clients[2].restart_with_config(cluster_->config);
  read_row(find_row(0), 2);
  set_hook(nullptr);
  EXPECT_TRUE(has_received_spare);
}

TEST_F(Gateways, RefuseMessagesOtherThanLookups) {
  start_gateways(1, 2);
  std::string cause;
  cluster_->message_client.on_reply = [&](Bytes frame) {
    EXPECT_TRUE(
        dispatch_message<ProtocolError>(frame, [&](const ProtocolError& error) { cause = error.cause; }));
  };
  cluster_->message_client.send("gateway0:1", DrainRequest{.server = 0});
  run_for(1s);
  EXPECT_THAT(cause, testing::HasSubstr("unexpected frame"));
  EXPECT_THAT(cluster_->get_view(0).drained, testing::IsEmpty());
}

TEST_F(Gateways, ConfineAMalformedRequestToItsSender) {
  start_gateways(1, 2);
  std::vector<PlanReply> plans;
  cluster_->message_client.on_reply = [&](Bytes frame) { plans = decode_plans(frame); };
  cluster_->message_client.send("gateway0:1", PlanRequestBatch{.requests = {EncodedPlanRequest{}}});
  EXPECT_LT(run_load(100ms, 1ms), 10ms);
  ASSERT_EQ(plans.size(), 1);
  EXPECT_EQ(plans[0].code, ReplyCode::kInvalidArgument);
  EXPECT_EQ(cluster_->gateways[0].get_status().resent_requests, 0);
}

TEST_F(Gateways, BoundTheRequestsThatTheyHold) {
  start_gateways(1, 2);
  CoordinatorNode& leader = *cluster_->find_leader(0);
  leader.pause();
  const Buffer body(kMaxPlanBatchBytes);
  for (uint64_t id = 1; id <= 30; ++id, run_for(1ms))
    cluster_->message_client.send("gateway0:1",
                                  PlanRequestBatch{.first_request_id = id, .requests = {{.body = body}}});
  const GatewayStatus status = cluster_->gateways[0].get_status();
  EXPECT_LE(status.queued_requests, 16);
  EXPECT_GE(status.dropped_requests, 12);
  leader.resume();
}

enum class Fault : uint8_t { kCrash, kPowerLoss, kPause, kIsolation };

class GatewayFault : public GatewayScenario, public testing::WithParamInterface<Fault> {
 protected:
  static constexpr size_t kClientCount = 40;

  void SetUp() override {
    start_gateways(4, kClientCount);
    initial_routes_ = routes_;
  }

  void inject_fault(GatewayNode& gateway) {
    if (GetParam() == Fault::kCrash) gateway.crash();
    if (GetParam() == Fault::kPowerLoss) gateway.lose_power();
    if (GetParam() == Fault::kPause) gateway.pause();
    if (GetParam() == Fault::kIsolation) cluster_->world.links.isolate_host(gateway.get_name());
  }

  void expect_return() {
    std::ranges::for_each(cluster_->gateways, &Node::resume);
    std::ranges::for_each(cluster_->gateways, &Node::start);
    cluster_->world.links.heal_partitions();
    EXPECT_LT(run_load(7s, 100ms), 50ms);
    EXPECT_EQ(routes_, initial_routes_);
  }

  std::map<std::string, std::string> initial_routes_;
};

TEST_P(GatewayFault, OfOneSpreadsItsClientsOverTheOthers) {
  ASSERT_GE(count_clients("gateway0"), 4);
  inject_fault(cluster_->gateways[0]);
  EXPECT_LT(run_load(1s), GetParam() == Fault::kCrash ? 30ms : 150ms);
  std::set<std::string> substitutes;
  for (const auto& [client, gateway] : initial_routes_) {
    if (gateway == "gateway0") {
      substitutes.insert(routes_[client]);
    } else {
      EXPECT_EQ(routes_[client], gateway);
    }
  }
  EXPECT_THAT(substitutes, testing::ElementsAre("gateway1", "gateway2", "gateway3"));
  expect_return();
  EXPECT_EQ(coordinator_frame_count_, 0);
}

TEST_P(GatewayFault, OfAllSendsTheClientsToTheLeaders) {
  for (GatewayNode& gateway : cluster_->gateways) inject_fault(gateway);
  EXPECT_LT(run_load(1s), GetParam() == Fault::kCrash ? 30ms : 550ms);
  EXPECT_EQ(count_clients("coordinator"), kClientCount);
  write_row(WriteKind::kPut, kRow, 2);
  expect_return();
}

INSTANTIATE_TEST_SUITE_P(, GatewayFault,
                         testing::Values(Fault::kCrash, Fault::kPowerLoss, Fault::kPause, Fault::kIsolation));

TEST_F(Gateways, ThatStallBrieflyKeepTheirClients) {
  start_gateways(2, 20);
  std::ranges::for_each(cluster_->gateways, &Node::pause);
  cluster_->world.events.schedule_after(250ms,
                                        [&] { std::ranges::for_each(cluster_->gateways, &Node::resume); });
  EXPECT_LT(run_load(1s), 270ms);
  EXPECT_EQ(coordinator_frame_count_, 0);
}

TEST_F(Gateways, AreNotAbandonedOnASlowNetwork) {
  start_gateways(2, 6);
  for (const Duration delay : {10ms, 25ms, 50ms}) {
    cluster_->world.links.set_delay_hook([delay](const Host& source, const Host& destination) {
      return source.name.starts_with("client") || destination.name.starts_with("client") ? delay : Duration{};
    });
    run_load(2s);
  }
  const uint64_t change_count = get_probe_count("client.changed_gateway");
  run_load(3s, 500ms);
  EXPECT_EQ(get_probe_count("client.changed_gateway"), change_count);
  EXPECT_EQ(coordinator_frame_count_, 0);
}

TEST_F(Gateways, ThatWereSlowBeforeTheyFailedAreBypassedInTime) {
  start_gateways(2, 4);
  for (const Node& gateway : cluster_->gateways)
    cluster_->world.links.get_host(gateway.get_name()).extra_delay = 100ms;
  run_load(10s, 500ms);
  ASSERT_EQ(count_clients("gateway"), 4);
  std::ranges::for_each(cluster_->gateways, &Node::lose_power);
  EXPECT_LT(run_load(1s, 500ms), 2100ms);
}

TEST_F(Gateways, ThatCannotReachALeaderAreLeftOrBypassed) {
  start_gateways(2, 12);
  const auto separate_from_group = [&](const std::string& gateway) {
    for (const std::string coordinator : {"coordinator2", "coordinator3"})
      separate_hosts(gateway, coordinator);
  };
  separate_from_group("gateway0");
  EXPECT_LT(run_load(2s), 900ms);
  EXPECT_THAT(cluster_->gateways[0].get_status().unserved_groups, testing::ElementsAre(1));
  EXPECT_EQ(count_clients("gateway1"), 12);
  separate_from_group("gateway1");
  EXPECT_LT(run_load(2s), 900ms);
  read_row(find_row(0), 2);
  EXPECT_THAT(routes_["client2"], testing::StartsWith("gateway"));
  read_row(find_row(1), 2);
  EXPECT_EQ(routes_["client2"], cluster_->find_leader(1)->get_name());
}

TEST_F(Gateways, NameTheCoordinatorsOfAGroupWithoutLeader) {
  start_gateways(1, 2);
  for (const size_t index : {2, 3}) cluster_->coordinators[index].crash();
  const PendingCall call = start_read({find_row(1)}, 1, /*timeout=*/2s);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kUnavailable);
  EXPECT_THAT((*call)->message, testing::HasSubstr("no recent reply from a leader of group 1"));
}

TEST_F(Gateways, ThatStillHoldTheRequestsOfAGroupWithoutMajorityHideNoOutage) {
  start_gateways(1, 3);
  for (ServerId id = 7; id < 11; ++id) cluster_->servers[id].lose_power();
  // They would confirm the leader until its lease expires.
  std::ranges::for_each(cluster_->witnesses, &Node::lose_power);
  for (int count = 0; count < 5; ++count)
    EXPECT_EQ(wait_for_call(start_read({find_row(1)}, 2, /*timeout=*/400ms)), ErrorCode::kUnavailable)
        << count;
}

using GatewayTakeover = GatewayScenario;

TEST_F(GatewayTakeover, IsHiddenFromTheClients) {
  start_gateways(2, 20);
  cluster_->find_leader(0)->lose_power();
  EXPECT_LT(run_load(1s), 300ms);
  write_row(WriteKind::kPut, find_row(0), 2);
  EXPECT_EQ(coordinator_frame_count_, 0);
  for (const GatewayNode& gateway : cluster_->gateways) {
    EXPECT_GT(gateway.get_status().resent_requests, 0);
    EXPECT_EQ(gateway.get_status().dropped_requests, 0);
  }
}

TEST_F(GatewayTakeover, DoesNotSlowTheNextFailover) {
  start_gateways(2, 20);
  cluster_->find_leader(0)->lose_power();
  run_load(100ms);
  cluster_->gateways[0].pause();
  EXPECT_LT(run_load(500ms), 150ms);
  cluster_->gateways[0].resume();
}

TEST_F(GatewayTakeover, DropsTheRequestsOfCallsThatTimedOut) {
  start_gateways(1, 2, /*read_budget=*/500);
  cluster_->find_leader(0)->lose_power();
  const PendingCall expired_call = start_read({find_row(0)}, 1, /*timeout=*/50ms);
  read_row(find_row(0), 1);
  EXPECT_FALSE((*expired_call)->ok());
  EXPECT_EQ(cluster_->find_leader(0)->get_status().plan_requests, 1);
}

TEST_F(GatewayTakeover, ReleasesTheBacklogAsTheSuccessorPlansIt) {
  start_gateways(1, 40);
  const std::string successor = get_standby(0).get_name();
  std::vector<size_t> request_counts;
  set_hook([&](const FrameInfo& info) {
    if (PlanRequestBatch batch; info.destination == successor && decode_message(info.frame, batch))
      request_counts.push_back(batch.requests.size());
    return FrameAction::kDeliver;
  });
  cluster_->find_leader(0)->lose_power();
  run_load(100ms, 5ms);
  set_hook(nullptr);
  ASSERT_GE(request_counts.size(), 3);
  EXPECT_LT(request_counts[0], 800 / 3);
  EXPECT_GT(request_counts[1], request_counts[0]);
}

}  // namespace
}  // namespace batchstore::simulation
