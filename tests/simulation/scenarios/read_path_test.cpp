// Disjoint recovery sets, reads under constant updates, and reads that reach a deposed leader.
#include "protocol/leader_messages.h"
#include "simulation/cluster/plan_frames.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class RepeatedRow : public Scenario {
 protected:
  // Reads kRow `count` times in one lookup, and expects one plan with `count` disjoint sets in one round.
  void expect_disjoint_sets(size_t count) {
    std::vector<PlanReply> plans;
    cluster_->set_frame_hook([&](const FrameInfo& info) {
      if (info.destination == "client0")
        std::ranges::move(decode_plans(info.frame), std::back_inserter(plans));
      return FrameAction::kDeliver;
    });
    EXPECT_EQ(wait_for_call(start_read(std::vector(count, kRow))), ErrorCode::kOk);
    cluster_->set_frame_hook(nullptr);
    ASSERT_EQ(plans.size(), 1);
    EXPECT_EQ(plans[0].set_sizes.size(), count);
    PositionSet positions;
    for (const Grant& grant : plans[0].grants) {
      EXPECT_EQ(grant.round_offset, 0);
      positions.insert(grant.position);
    }
    EXPECT_EQ(positions.size(), plans[0].grants.size());
  }

  void SetUp() override {
    start_cluster({.code = "simplex15,simplex15", .read_budget = 500},
                  {.cache_bytes = 0, .deduplicate = false});
    write_row(WriteKind::kPut, kRow);
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  }
};

TEST_F(RepeatedRow, SixtyFourRepeatsUseDisjointSetsInOneRound) { expect_disjoint_sets(64); }

TEST_F(RepeatedRow, FortyRepeatsUseDisjointSetsWithTwentyFourHoldersDown) {
  size_t down_count = 0;
  for (const Position holder : get_holders(kRow)) {
    if (down_count++ < 24) cluster_->servers[holder].crash();
  }
  run_for(1s);
  expect_disjoint_sets(40);
}

using StripeUnderConstantUpdates = Scenario;

TEST_F(StripeUnderConstantUpdates, CodedReadsNeedNoRetry) {
  start_cluster({.code = "simplex15"});
  write_row(WriteKind::kPut, kRow);
  cluster_->servers[get_plain_server(kRow)].crash();
  run_for(1s);
  const std::vector<int64_t> neighbors = list_stripe_neighbors(kRow);
  std::vector<PendingCall> puts(neighbors.size(), std::make_shared<std::optional<Status>>(Status{}));
  // Longer than delta_retention, so that folds run during the reads.
  for (const Duration end_time = cluster_->world.events.get_time() + 3s;
       cluster_->world.events.get_time() < end_time;) {
    for (size_t index = 0; index < puts.size(); ++index) {
      if (puts[index]->has_value()) puts[index] = start_write(WriteKind::kPut, {neighbors[index]}, 1);
    }
    ASSERT_EQ(wait_for_call(start_read({kRow}, 0, /*timeout=*/5ms)), ErrorCode::kOk);
  }
  for (const PendingCall& put : puts) EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
  EXPECT_GT(table_->get_row(neighbors.front()).put_count, 1000);
  EXPECT_EQ(cluster_->clients[0].get_core().get_statistics().decode_failures, 0);
}

TEST_F(StripeUnderConstantUpdates, ReadThatOutlastsItsSnapshotIsNotTorn) {
  start_cluster({.timing = {.delta_retention = 10ms}});
  write_row(WriteKind::kPut, kRow);
  cluster_->servers[get_plain_server(kRow)].crash();
  run_for(1s);
  // One server of the recovery set answers at once, and the other only after it has folded newer versions.
  size_t frame_count = 0;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const bool is_held = info.source == "client0" &&
                         get_message_type(info.frame) != MessageType::kViewRequest && ++frame_count > 2;
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const PendingCall read = start_read({kRow});
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, list_stripe_neighbors(kRow), 1)), ErrorCode::kOk);
  run_for(500ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(read), ErrorCode::kOk);
  EXPECT_EQ(cluster_->clients[0].get_core().get_statistics().decode_failures, 1);
}

using ReusedTableId = Scenario;

TEST_F(ReusedTableId, IsNotReadThroughTheEarlierTablesHandle) {
  start_cluster({});
  std::set<ReplyCode> codes;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    for (const PlanReply& plan : decode_plans(info.frame)) codes.insert(plan.code);
    return FrameAction::kDeliver;
  });
  Buffer storage;
  const PlanRequestBatch request = make_request_batch(
      {.request_id = 1, .tables = {{table_->spec.id, table_->spec.creation_id + 1}}}, storage);
  for (const NodeConfig& node : cluster_->config.coordinators)
    cluster_->message_client.send(node.address, request);
  run_for(100ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(codes, std::set{ReplyCode::kUnknownTable});
}

using PipelinedLookups = Scenario;

TEST_F(PipelinedLookups, ReceiveEachChangeOnce) {
  start_cluster({}, ClientOptions{});
  write_row(WriteKind::kPut, kRow, 1);
  size_t change_count = 0;
  uint64_t change_log_id = 0;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    for (const PlanReply& plan : decode_plans(info.frame)) {
      change_log_id = plan.change_log_id;
      if (info.destination == "operator") change_count += plan.changes.size();
    }
    return FrameAction::kDeliver;
  });
  read_row(kRow);
  Buffer storage;
  PlanRequestBatch request = make_request_batch(
      {.request_id = 1, .tables = {{table_->spec.id}}, .change_log_id = change_log_id, .cache_cursor = 1},
      storage);
  for (; request.first_request_id <= 3; ++request.first_request_id) {
    write_row(WriteKind::kPut, kRow, 1);
    for (const NodeConfig& node : cluster_->config.coordinators)
      cluster_->message_client.send(node.address, request);
    run_for(20ms);
  }
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(change_count, 3);
}

class DeposedLeader : public Scenario {
 protected:
  // Client 0 caches the row, and can reach no coordinator but the leader, which can reach only client 0.
  void SetUp() override {
    start_cluster({}, ClientOptions{});
    write_row(WriteKind::kPut, kRow);
    read_row(kRow);
    read_row(kRow);

    ASSERT_GT(cluster_->clients[0].get_core().get_statistics().cache_hits, 0);
    leader_ = cluster_->find_leader(0);
    Links& links = cluster_->world.links;
    links.isolate_host(leader_->get_name());
    for (const CoordinatorNode& coordinator : cluster_->coordinators)
      links.block_link("client0", coordinator.get_name());
    links.unblock_link("client0", leader_->get_name());
    links.unblock_link(leader_->get_name(), "client0");
  }

  void expect_no_stale_read() {
    ASSERT_TRUE(leader_->get_status().is_leader);
    EXPECT_EQ(wait_for_call(start_read({kRow}, 0, /*timeout=*/1s)), ErrorCode::kUnavailable);
    cluster_->world.links.heal_partitions();
    EXPECT_EQ(read_row(kRow).put, 2);
  }

  CoordinatorNode* leader_ = nullptr;
};

TEST_F(DeposedLeader, CausesNoStaleReadWhenPartitioned) {
  write_row(WriteKind::kPut, kRow, 1);
  expect_no_stale_read();
}

TEST_F(DeposedLeader, CannotFenceAServerAgain) {
  Fence old_fence{cluster_->config.cluster_id, cluster_->get_view(0), cluster_->get_catalog()};
  old_fence.new_sessions.insert(0);
  write_row(WriteKind::kPut, kRow, 1);
  cluster_->message_client.send(cluster_->config.servers[0].address, old_fence);
  intercept_frames(MessageType::kFenceReply, FrameAction::kDeliver, "operator");
  run_for(1s);
  EXPECT_EQ(intercepted_count_, 0);
  EXPECT_GT(get_probe_count("server.old_fence_refused"), 0);
}

TEST_F(DeposedLeader, LeavesNoServerThatPreparesInItsTerm) {
  const Epoch old_epoch = cluster_->get_view(0).epoch;
  write_row(WriteKind::kPut, kRow, 1);
  const Epoch new_epoch = cluster_->get_view(0).epoch;
  std::vector<bool> durable_flags;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    PrepareReply reply;
    if (info.destination == "operator" && decode_message(info.frame, reply))
      durable_flags.push_back(reply.answer.is_durable);
    return FrameAction::kDeliver;
  });
  for (const Epoch epoch : {old_epoch, new_epoch}) {
    const Buffer unit = encode_with_hash(DeltaUnit{.sequence = 1, .epoch = epoch});
    cluster_->message_client.send(cluster_->config.servers[0].address,
                                  Prepare{.applied_index = make_stamp(new_epoch + 1, 0), .units = {unit}});
    run_for(100ms);
  }
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(durable_flags, (std::vector{false, true}));
}

TEST_F(DeposedLeader, CausesNoStaleReadAfterAPause) {
  leader_->pause();
  write_row(WriteKind::kPut, kRow, 1);
  leader_->resume();
  expect_no_stale_read();
}

using PlanningTime = Scenario;

TEST_F(PlanningTime, OnlyARoundThatHasHadPlansDelaysARequest) {
  constexpr Duration kRoundDuration = 50ms;
  start_cluster({.read_budget = 20});
  run_for(1s);                                             // Fills the token buckets.
  for (int count = 0; count < 3; ++count) read_row(kRow);  // The leader learns that the client is alone.
  Runtime& leader_runtime = cluster_->find_leader(0)->get_process()->get_runtime();
  for (const Duration offset : {1ms, 10ms, 30ms}) {
    const int64_t round = leader_runtime.get_time() / kRoundDuration + 3;
    run_for(round * kRoundDuration + offset - leader_runtime.get_time());
    read_row(kRow);
    EXPECT_LT(leader_runtime.get_time(), round * kRoundDuration + offset + 5ms);
    read_row(kRow + 1);
    EXPECT_EQ(leader_runtime.get_time() / kRoundDuration, round + 1);
  }
}

}  // namespace
}  // namespace batchstore::simulation
