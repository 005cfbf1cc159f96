// Trap: an XOR delta applied twice cancels itself, and a retried request must not be applied again.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

using DeltaAppliedTwice = Scenario;
using RetriedRequest = Scenario;

const history::RowValue kOneAdd{0, {0}};

TEST_F(DeltaAppliedTwice, ResentPrepareIsLoggedOnce) {
  start_cluster({});
  intercept_frames(MessageType::kPrepareReply, FrameAction::kReset);
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("server.duplicate_prepare"), 0);
  EXPECT_EQ(read_row(kRow), kOneAdd);
}

TEST_F(DeltaAppliedTwice, LogReplayDoesNotRepeatAFold) {
  start_cluster({});
  write_row(WriteKind::kAdd, kRow);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  for (ServerNode& server : cluster_->servers) {
    server.crash();
    server.start();
  }
  EXPECT_EQ(read_row(kRow), kOneAdd);
}

TEST_F(DeltaAppliedTwice, RollForwardDoesNotRepeatAPreparedDelta) {
  start_cluster({});
  intercept_frames(MessageType::kPrepareReply, FrameAction::kHold);
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  const Epoch epoch = cluster_->get_view(0).epoch;
  cluster_->find_leader(0)->crash();
  wait_until([&] { return cluster_->servers[get_plain_server(kRow)].get_status().epoch > epoch; });
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_EQ(get_probe_count("recovery.delta_rolled_forward"), 1);
  EXPECT_EQ(read_row(kRow), kOneAdd);
}

TEST_F(DeltaAppliedTwice, RollForwardDoesNotRepeatAReplicatedDelta) {
  start_cluster({});
  intercept_frames(MessageType::kCommitRequest, FrameAction::kHold);
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  cluster_->find_leader(0)->crash();
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_EQ(get_probe_count("recovery.delta_rolled_forward"), 1);
  EXPECT_EQ(read_row(kRow), kOneAdd);
}

// The second primary does not hear of the next term, but reads the first attempt's value from its leader.
TEST_F(RetriedRequest, IsNotAppliedToAValueFromALaterTerm) {
  start_cluster({.code = "simplex15"});
  ServerNode& first_primary = cluster_->servers[get_plain_server(kRow)];
  std::string second_primary;
  size_t second_prepare_count = 0;
  bool holds_commit = true;
  bool holds_load = true;
  bool holds_fence = false;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const MessageType type = get_message_type(info.frame);
    if (type == MessageType::kWriteRequest && info.destination != first_primary.get_name() &&
        second_primary.empty())
      second_primary = info.destination;
    intercepted_count_ += type == MessageType::kCommitRequest ? 1 : 0;
    second_prepare_count += type == MessageType::kPrepare && info.source == second_primary ? 1 : 0;
    const bool is_held =
        (holds_commit && type == MessageType::kCommitRequest) ||
        (holds_load && type == MessageType::kPlanRequestBatch && info.source == second_primary) ||
        (holds_fence && type == MessageType::kFence && info.destination == second_primary);
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  wait_until([&] { return get_probe_count("primary.coded_read") > 0; });
  cluster_->find_leader(0)->crash();
  holds_commit = false;
  holds_fence = true;
  wait_until([&] { return get_probe_count("recovery.delta_rolled_forward") > 0; });
  EXPECT_EQ(read_row(kRow, 1), kOneAdd);
  holds_load = false;
  cluster_->world.links.retry_held_frames();
  run_for(100ms);
  EXPECT_GT(get_probe_count("primary.load_from_later_epoch"), 0);
  EXPECT_EQ(second_prepare_count, 0);  // A later takeover could roll such a delta forward.
  cluster_->set_frame_hook(nullptr);
  wait_for_call(add);
  run_for(1s);
  EXPECT_EQ(read_row(kRow), kOneAdd);
}

TEST_F(RetriedRequest, IsDeduplicatedByTheNextPrimary) {
  start_cluster({});
  intercept_frames(MessageType::kWriteReply, FrameAction::kHold);
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  cluster_->servers[get_plain_server(kRow)].crash();
  intercept_frames(MessageType::kWriteReply, FrameAction::kReset,
                   cluster_->servers[get_plain_server(kRow)].get_name());
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("primary.retry_deduplicated"), 0);
  EXPECT_EQ(read_row(kRow), kOneAdd);
}

TEST_F(RetriedRequest, IsDeduplicatedAfterLogTruncationAndRestart) {
  start_cluster({.limits = {.checkpoint_log_bytes = 4096}});
  intercept_frames(MessageType::kWriteReply, FrameAction::kReset, "client0");
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  cluster_->clients[0].pause();
  for (int count = 0; count < 100; ++count, run_for(50ms)) write_row(WriteKind::kAdd, kRow, 1);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  ASSERT_GT(get_probe_count("storage.checkpoint"), 3 * cluster_->servers.size());
  restart_cluster_after_power_loss();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  cluster_->set_frame_hook(nullptr);
  cluster_->clients[0].resume();
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_EQ(read_row(kRow).adds.size(), 101);
}

TEST_F(RetriedRequest, OlderThanTheDeduplicationWindowHasAnUnknownOutcome) {
  start_cluster({.limits = {.deduplication_capacity = 2}});
  intercept_frames(MessageType::kWriteReply, FrameAction::kReset, "client0");
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  cluster_->clients[0].pause();
  for (int count = 0; count < 5; ++count) write_row(WriteKind::kAdd, kRow, 1);
  cluster_->set_frame_hook(nullptr);
  cluster_->clients[0].resume();
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(read_row(kRow).adds.size(), 6);
}

TEST_F(RetriedRequest, IsNotReportedAsRejectedWhileAnEarlierAttemptIsInTransit) {
  start_cluster({}, {}, {.row_count = 1000, .dimension = 16, .unwritten_rows = UnwrittenRows::kError});
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const bool is_first =
        get_message_type(info.frame) == MessageType::kWriteRequest && intercepted_count_++ == 0;
    return is_first ? FrameAction::kHold : FrameAction::kDeliver;
  });
  // The client closes the silent connection, and its second attempt finds the row unwritten.
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {kRow})), ErrorCode::kOutcomeUnknown);
  write_row(WriteKind::kPut, kRow, 1);
  cluster_->set_frame_hook(nullptr);
  run_for(100ms);
  EXPECT_EQ(read_row(kRow), (history::RowValue{1, {0}}));
}

class RejoinedPrimary : public Scenario {
 protected:
  // Starts an add and loses its frame of `lost_type`. Before the client retries, the primary is evicted and
  // returns with an empty disk.
  PendingCall start_add_across_rejoin(MessageType lost_type) {
    start_cluster({});
    intercept_frames(lost_type, FrameAction::kReset, "client0");
    PendingCall add = start_write(WriteKind::kAdd, {kRow});
    wait_for_interception();
    cluster_->clients[0].pause();
    run_for(1s);
    const ServerId primary = get_plain_server(kRow);
    cluster_->servers[primary].crash();
    cluster_->servers[primary].get_disk().wipe();
    wait_until([&] { return cluster_->get_view(0).members[primary].state == MemberState::kOut; });
    cluster_->servers[primary].start();
    EXPECT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    cluster_->set_frame_hook(nullptr);
    cluster_->clients[0].resume();
    return add;
  }

  void expect_one_application(const PendingCall& add) {
    EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
    EXPECT_GT(get_probe_count("history.peer_answered"), 0);
    EXPECT_EQ(read_row(kRow), kOneAdd);
  }
};

TEST_F(RejoinedPrimary, LearnsFromAPeerThatTheWriteWasApplied) {
  expect_one_application(start_add_across_rejoin(MessageType::kWriteReply));
}

TEST_F(RejoinedPrimary, LearnsFromAPeerThatTheWriteWasNotApplied) {
  expect_one_application(start_add_across_rejoin(MessageType::kWriteRequest));
}

TEST_F(RejoinedPrimary, DelaysOnlyTheRetryWhileNoPeerAnswers) {
  const PendingCall add = start_add_across_rejoin(MessageType::kWriteReply);
  intercept_frames(MessageType::kHistoryReply, FrameAction::kReset);
  wait_for_interception();
  write_row(WriteKind::kAdd, kRow, 1);
  run_for(2s);
  EXPECT_FALSE(add->has_value());
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_EQ(read_row(kRow).adds.size(), 2);
}

}  // namespace
}  // namespace batchstore::simulation
