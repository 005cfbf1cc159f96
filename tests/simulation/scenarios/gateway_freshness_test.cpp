// The rules that keep lookups through a gateway fresh. Client 0 has a cache.
#include "simulation/scenarios/gateway_scenario.h"

namespace batchstore::simulation {
namespace {

class GatewayFreshness : public GatewayScenario {
 protected:
  void start_with_cached_row(uint32_t gateway_count = 1, const Limits& limits = {}) {
    start_gateways(gateway_count, 3, /*read_budget=*/0, limits);
    row_ = find_row(0);
    other_row_ = find_row(0, row_ + 1);
    update_row();
    read_row(row_);
  }

  // Returns the number of the put, which is the value.
  uint64_t update_row() {
    write_row(WriteKind::kPut, row_, 1);
    return ++put_count_;
  }
  uint64_t get_last_value() { return table_->get_row(row_).operations.back().value.put; }
  uint64_t get_hit_count() { return cluster_->clients[0].get_core().get_statistics().cache_hits; }

  // Afterwards the gateway of client 0 follows a deposed leader whose lease has not run out on its clock.
  // Returns the value that the successor has committed.
  uint64_t depose_leader() {
    CoordinatorNode& leader = *cluster_->find_leader(0);
    separate_hosts(get_standby(0).get_name(), routes_["client0"]);
    separate_hosts(get_standby(0).get_name(), "client0");
    leader.pause_with_clock();
    for (const ServerNode& server : cluster_->servers) separate_hosts(server.get_name(), leader.get_name());
    run_for(1s);
    const uint64_t value = update_row();
    leader.resume();
    run_for(5ms);
    EXPECT_TRUE(leader.get_status().accepts_reads);
    return value;
  }

  uint64_t put_count_ = 0;
  int64_t row_ = 0;
  int64_t other_row_ = 0;
};

TEST_F(GatewayFreshness, ALookupDoesNotJoinAnEqualRequestInFlight) {
  start_with_cached_row();
  intercept_frames(MessageType::kPlanBatch, FrameAction::kHold, cluster_->find_leader(0)->get_name());
  const PendingCall earlier_call = start_read({row_}, 1);
  wait_for_interception();
  const uint64_t value = update_row();
  const PendingCall call = start_read({row_}, 2);
  run_for(2ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(earlier_call), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  auto operations = table_->get_row(row_).operations;
  std::ranges::sort(operations, {}, [](const auto& operation) { return operation.start; });
  std::erase_if(operations,
                [](const auto& operation) { return operation.kind != history::OperationKind::kRead; });
  EXPECT_EQ(operations.back().value.put, value);
  EXPECT_NE(operations[operations.size() - 2].value.put, value);
}

TEST_F(GatewayFreshness, AViewRequestDoesNotJoinOneInFlight) {
  start_with_cached_row();
  std::vector<ViewReply> replies;
  cluster_->message_client.on_reply = [&](Bytes frame) {
    if (ViewReply reply; decode_message(frame, reply)) replies.push_back(reply);
  };
  cluster_->message_client.send("gateway0:1", ViewRequest{});
  wait_until([&] { return !replies.empty(); });
  intercept_frames(MessageType::kViewReply, FrameAction::kHold, cluster_->find_leader(0)->get_name());
  cluster_->message_client.send("gateway0:1", ViewRequest{.request_id = 1});
  wait_for_interception();
  update_row();
  cluster_->message_client.send("gateway0:1", ViewRequest{.request_id = 2});
  run_for(2ms);
  cluster_->set_frame_hook(nullptr);
  wait_until([&] { return replies.back().request_id == 2; });
  EXPECT_GT(replies.back().commit_index, replies.front().commit_index);
}

TEST_F(GatewayFreshness, ADeposedLeadersPlanIsRevokedWithItsConnection) {
  start_with_cached_row();
  const uint64_t value = depose_leader();
  const PendingCall call = start_read({row_, other_row_});
  run_for(20ms);
  EXPECT_FALSE(call->has_value());
  cluster_->world.links.heal_partitions();
  run_load(1s);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  EXPECT_EQ(get_last_value(), value);
  EXPECT_GT(get_probe_count("gateway.revoked_plan"), 0);
}

TEST_F(GatewayFreshness, ADeposedLeadersPlanIsRevokedWithTheGateway) {
  start_with_cached_row(/*gateway_count=*/2);
  GatewayNode& gateway = cluster_->gateways[routes_["client0"] == "gateway0" ? 0 : 1];
  const uint64_t value = depose_leader();
  const PendingCall call = start_read({row_, other_row_});
  run_for(20ms);
  EXPECT_FALSE(call->has_value());
  gateway.crash();
  run_load(1s);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  EXPECT_EQ(get_last_value(), value);
  EXPECT_GT(get_probe_count("client.plan_revoked"), 0);
}

// More rows are written than the leader remembers exactly.
TEST_F(GatewayFreshness, ACacheGetsNoListOfManyChangesAndKeepsOnlyItsUnchangedRows) {
  start_with_cached_row(1, {.remembered_changes = 256});
  std::vector<int64_t> ids{other_row_};
  while (ids.size() < 40) ids.push_back(find_row(0, ids.back() + 1));
  ASSERT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk);
  size_t listed_count = 0;
  set_hook([&](const FrameInfo& info) {
    if (PlanBatch batch; info.destination == "client0" && decode_message(info.frame, batch))
      listed_count += batch.changes.size();
    return FrameAction::kDeliver;
  });
  const uint64_t value = update_row();
  int64_t id = ids.back();
  for (int batch = 0; batch < 8; ++batch) {
    for (int count = 0; count < 50; ++count) write_row(WriteKind::kPut, id = find_row(0, id + 1), 1);
    const uint64_t hit_count = get_hit_count();
    ASSERT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk);
    // The forgotten changes occupy 7% of the hash slots.
    EXPECT_GE(get_hit_count() - hit_count, get_probe_count("leader.changes_forgotten") == 0 ? 40 : 32);
  }
  EXPECT_GT(get_probe_count("leader.changes_forgotten"), 0);
  EXPECT_EQ(listed_count, 0);
  EXPECT_EQ(read_row(row_).put, value);
  set_hook(nullptr);
}

TEST_F(GatewayFreshness, ARestoreEmptiesTheCaches) {
  start_with_cached_row();
  const uint64_t restored_value = put_count_;
  ASSERT_TRUE(cluster_
                  ->run_call<Result<TableSpec>>(
                      [&](TableCallback on_complete) {
                        cluster_->clients[1].start_snapshot(table_->spec, "earlier", kCallTimeout,
                                                            std::move(on_complete));
                      },
                      kCallTimeout)
                  .ok());
  update_row();
  ASSERT_NE(read_row(row_).put, restored_value);
  ASSERT_TRUE(cluster_
                  ->run_call<Status>(
                      [&](StatusCallback on_complete) {
                        cluster_->clients[1].start_restore(table_->spec, "earlier", kCallTimeout,
                                                           std::move(on_complete));
                      },
                      kCallTimeout)
                  .ok());
  read_row(other_row_);  // Advances the cache's cursor.
  EXPECT_EQ(read_row(row_).put, restored_value);
  cluster_->tables.clear();  // A history has no restores.
}

TEST_F(GatewayFreshness, ALaggingCacheDoesNotSurviveATakeover) {
  start_with_cached_row();
  const uint64_t value = update_row();
  run_for(500ms);
  read_row(row_, 2);  // The gateway has now seen every change.
  cluster_->find_leader(0)->crash();
  read_row(other_row_, 2);
  read_row(other_row_);
  EXPECT_EQ(read_row(row_).put, value);
}

TEST_F(GatewayFreshness, ACurrentCacheSurvivesATakeover) {
  start_with_cached_row();
  run_for(500ms);  // A successor lists the commits that are not yet stable as changes.
  cluster_->find_leader(0)->crash();
  write_row(WriteKind::kPut, other_row_, 1);
  read_row(other_row_, 2);
  read_row(other_row_);
  const uint64_t hit_count = get_hit_count();
  read_row(row_);
  EXPECT_EQ(get_hit_count(), hit_count + 1);
}

TEST_F(GatewayFreshness, ALaggingCacheSurvivesARestartOfTheGateway) {
  start_with_cached_row();
  read_row(other_row_);
  const uint64_t value = update_row();
  cluster_->gateways[0].crash();
  cluster_->gateways[0].start();
  run_for(100ms);
  read_row(row_, 2);
  // A lookup of the other group lets the client return to the gateway, and leaves this group's cursor.
  for (int count = 0; count < 20; ++count, run_for(100ms)) read_row(find_row(1));
  const uint64_t hit_count = get_hit_count();
  EXPECT_EQ(read_row(row_).put, value);
  read_row(other_row_);
  EXPECT_EQ(routes_["client0"], "gateway0");
  EXPECT_EQ(get_hit_count(), hit_count + 1);
}

}  // namespace
}  // namespace batchstore::simulation
