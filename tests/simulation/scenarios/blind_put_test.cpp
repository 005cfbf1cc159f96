// A put on replicas reads no old value, so its delta has no base version that recovery could use.
#include "protocol/replication_messages.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class BlindPut : public SnapshotScenario {
 protected:
  void SetUp() override {
    start_cluster({.code = "replica3", .layout_server_count = 3, .read_budget = 5000});
    enable_blind_puts();
  }

  // Settles the epoch, and makes a later commit stable.
  void enable_blind_puts() {
    run_for(1500ms);
    write_row(WriteKind::kPut, 999);
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  }

  uint64_t count_tokens_of_write(WriteKind kind, int64_t id) {
    const ServerNode& primary = cluster_->servers[get_plain_server(id)];
    const auto count_tokens = [&] {
      return primary.get_status().maintenance_tokens - primary.get_status().symbols_scrubbed;
    };
    const uint64_t token_count = count_tokens();
    write_row(kind, id);
    return count_tokens() - token_count;
  }

  // Returns once all holders have synced a blind put of kRow that has not committed.
  PendingCall start_uncommitted_put() {
    const uint64_t blind_count = get_probe_count("primary.blind_put");
    intercept_frames(MessageType::kCommitRequest, FrameAction::kHold);
    PendingCall put = start_write(WriteKind::kPut, {kRow});
    wait_for_interception();
    EXPECT_EQ(get_probe_count("primary.blind_put"), blind_count + 1);
    return put;
  }
};

TEST_F(BlindPut, TakesNoTokenAndAnAddTakesOne) {
  EXPECT_EQ(count_tokens_of_write(WriteKind::kPut, 1), 0);
  EXPECT_EQ(count_tokens_of_write(WriteKind::kAdd, 2), 1);
}

TEST_F(BlindPut, WaitsUntilNoDeltaOfAnEarlierEpochCanCommit) {
  cluster_->find_leader(0)->crash();
  write_row(WriteKind::kPut, 1);
  EXPECT_EQ(get_probe_count("primary.blind_put"), 0);
  enable_blind_puts();
  write_row(WriteKind::kPut, 2);
  EXPECT_EQ(get_probe_count("primary.blind_put"), 1);
}

TEST_F(BlindPut, IsNotBuiltOnACommitThatIsNotStable) {
  write_row(WriteKind::kAdd, kRow);
  // The rows of a large write displace kRow from the primary's recent records.
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, make_id_range(10, 990))), ErrorCode::kOk);
  write_row(WriteKind::kPut, kRow);
  EXPECT_EQ(get_probe_count("primary.blind_put"), 0);
}

TEST_F(BlindPut, IsRolledForwardOnceByTheNextLeader) {
  const PendingCall put = start_uncommitted_put();
  cluster_->find_leader(0)->crash();
  cluster_->set_frame_hook(nullptr);
  write_row(WriteKind::kAdd, kRow, 1);
  EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
  EXPECT_EQ(get_probe_count("recovery.delta_rolled_forward"), 1);
  EXPECT_EQ(read_row(kRow).adds.size(), 1);
}

TEST_F(BlindPut, IsNotAppliedAgainByARetryAfterItsFold) {
  bool has_lost_reply = false;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const MessageType type = get_message_type(info.frame);
    if (type == MessageType::kWriteReply && !std::exchange(has_lost_reply, true)) return FrameAction::kReset;
    const bool is_retry = has_lost_reply && info.source == "client0" && type == MessageType::kWriteRequest;
    return is_retry ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const PendingCall put = start_write(WriteKind::kPut, {kRow});
  wait_until([&] { return has_lost_reply; });
  write_row(WriteKind::kAdd, kRow, 1);
  // The rows of a large write displace kRow from the primary's recent records.
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, make_id_range(10, 990), 1)), ErrorCode::kOk);
  EXPECT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  EXPECT_FALSE(put->has_value());
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
  EXPECT_GE(get_probe_count("primary.blind_put"), 2);
  EXPECT_EQ(read_row(kRow, 1).adds.size(), 1);
}

TEST_F(BlindPut, SurvivesAPowerLossAfterItsAcknowledgement) {
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, make_id_range(0, 900))), ErrorCode::kOk);
  EXPECT_EQ(get_probe_count("primary.blind_put"), 900);
  restart_cluster_after_power_loss();
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 900), 1)), ErrorCode::kOk);
  EXPECT_NE(read_row(kRow), history::RowValue{});
}

TEST_F(BlindPut, NeedsHoldersThatRefuseThePreparesOfSettledEpochs) {
  const Epoch old_epoch = cluster_->get_view(0).epoch;
  cluster_->servers[2].crash();
  cluster_->servers[2].start();
  wait_until([&] { return cluster_->get_view(0).epoch > old_epoch; });
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  run_for(3s);
  ASSERT_LE(cluster_->get_view(0).term, old_epoch);
  const Epoch epoch = cluster_->get_view(0).epoch;
  const Buffer unit = encode_with_hash(DeltaUnit{.sequence = 1, .epoch = old_epoch});
  cluster_->message_client.send(cluster_->config.servers[0].address,
                                Prepare{.applied_index = make_stamp(epoch + 1, 0), .units = {unit}});
  run_for(100ms);
  EXPECT_EQ(get_probe_count("server.settled_prepare_refused"), 1);
}

TEST_F(BlindPut, LeavesASnapshotAndIsUndoneByItsRestore) {
  create_source({.row_count = 600, .dimension = 1});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("saved");
  enable_blind_puts();
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  ASSERT_GT(get_probe_count("primary.blind_put"), 100);
  for (int pass = 0; pass < 2; ++pass) {  // Before and after the folds.
    EXPECT_EQ(read_values(snapshot), std::vector<float>(600, 1));
    EXPECT_EQ(read_values(source_), std::vector<float>(600, 2));
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  }
  restore_snapshot("saved");
  refresh_source();
  EXPECT_EQ(read_values(source_), std::vector<float>(600, 1));
}

}  // namespace
}  // namespace batchstore::simulation
