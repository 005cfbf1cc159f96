// Acknowledged writes that only some holders know of, while the holders fail and return in turn.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class UnreachableHolder : public Scenario {
 protected:
  // Fills holders_ with the primary of kRow, and then its other holders in order of position.
  void start_with_layout(const ClusterOptions& options) {
    start_cluster(options);
    holders_ = {get_plain_server(kRow)};
    for (const Position position : get_holders(kRow)) {
      if (position != holders_.front()) holders_.push_back(position);
    }
  }

  ServerNode& get_holder(size_t index) { return cluster_->servers[holders_[index]]; }

  void wait_for_state(size_t index, MemberState state) {
    wait_until([&] { return cluster_->get_view(0).members[holders_[index]].state == state; });
  }

  std::vector<ServerId> holders_;
};

TEST_F(UnreachableHolder, LearnsOfACommitThatBecameStableWithoutIt) {
  start_with_layout({});
  write_row(WriteKind::kPut, kRow);
  for (const size_t index : {1, 2, 3}) get_holder(index).crash();
  wait_for_state(3, MemberState::kUnreachable);
  run_for(1s);
  intercept_frames(MessageType::kDigestReply, FrameAction::kHold);  // Keeps these two catching up.
  for (const size_t index : {1, 2}) get_holder(index).start();
  wait_for_state(2, MemberState::kCatchingUp);
  get_holder(0).crash();
  wait_for_state(0, MemberState::kUnreachable);
  get_holder(3).start();
  EXPECT_EQ(read_row(kRow).put, 1);
}

TEST_F(UnreachableHolder, IsNotEvictedWhileOnlyFailedHoldersHaveAPendingDelta) {
  start_with_layout({});
  for (const size_t index : {1, 2}) get_holder(index).crash();
  wait_for_state(2, MemberState::kOut);
  run_for(1s);
  write_row(WriteKind::kPut, kRow);
  get_holder(0).crash();
  cluster_->find_leader(0)->crash();
  // Holder 3 alone has the delta, as pending, and cannot pass it on.
  intercept_frames(MessageType::kPrepare, FrameAction::kReset);
  for (const size_t index : {1, 2}) get_holder(index).start();
  wait_until([&] { return get_probe_count("catch_up.finished") >= 2; });
  get_holder(3).crash();
  cluster_->set_frame_hook(nullptr);
  run_for(5s);
  EXPECT_EQ(wait_for_call(start_read({kRow}, 0, /*timeout=*/1s)), ErrorCode::kUnavailable);
}

// The parameter tells whether the member still counts as restarted.
class UnreachableHolders : public UnreachableHolder, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, UnreachableHolders, testing::Bool());

TEST_P(UnreachableHolders, KeepReadsFromAMemberThatCouldLackAPendingDelta) {
  start_with_layout({.code = "replica3", .layout_server_count = 7});
  get_holder(2).crash();
  wait_for_state(2, MemberState::kOut);
  get_holder(2).start();
  wait_for_state(2, MemberState::kCatchingUp);
  cluster_->world.metadata.is_available = false;  // Delays the promotion.
  wait_until([&] { return get_probe_count("catch_up.finished") == 1; });
  if (!GetParam()) run_for(2 * cluster_->config.timing.get_settle_timeout());
  write_row(WriteKind::kPut, kRow);
  for (const size_t index : {0, 1}) get_holder(index).crash();
  cluster_->find_leader(0)->crash();
  cluster_->world.metadata.is_available = true;
  EXPECT_EQ(wait_for_call(start_read({kRow}, 0, /*timeout=*/5s)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_probe_count("membership.promotion_awaits_holder") == 0, GetParam());
}

TEST_F(UnreachableHolder, IsReplacedOnlyByAMemberThatHasEveryCommit) {
  start_with_layout({.code = "replica3"});
  get_holder(2).crash();
  wait_for_state(2, MemberState::kOut);
  get_holder(2).start();
  wait_for_state(2, MemberState::kCatchingUp);
  cluster_->world.metadata.is_available = false;  // Delays the promotion.
  wait_until([&] { return get_probe_count("catch_up.finished") == 1; });
  // Holders 0 and 1 hear of the commit. Holder 2 has the delta only as pending.
  write_row(WriteKind::kPut, kRow);
  intercept_frames(MessageType::kHeartbeat, FrameAction::kReset, get_holder(2).get_name());
  run_for(60ms);
  cluster_->find_leader(0)->crash();
  intercept_frames(MessageType::kReadRequest, FrameAction::kReset);  // Keeps it from repairing the symbol.
  cluster_->world.metadata.is_available = true;
  run_for(5s);
  ASSERT_EQ(cluster_->get_view(0).members[holders_[2]].state, MemberState::kInSync);
  EXPECT_EQ(get_holder(2).get_status().pending_repairs + get_holder(2).get_status().retained_delta_bytes, 0);
  EXPECT_EQ(get_holder(2).get_status().symbol_count, 1);
}

TEST_F(UnreachableHolder, KeepsAnAbortedWriteFromCommittingInTheNextView) {
  start_with_layout({.code = "replica3", .layout_server_count = 7});
  get_holder(2).crash();
  wait_for_state(2, MemberState::kOut);
  write_row(WriteKind::kPut, kRow);
  get_holder(1).crash();
  cluster_->clients[0].start_write(*table_, WriteKind::kPut, {kRow}, /*timeout=*/100ms, [](const Status&) {});
  wait_for_state(1, MemberState::kUnreachable);
  // Every active holder has answered the Prepare, but that is only the primary.
  cluster_->request_drain(holders_[2], true);
  run_for(1s);
  EXPECT_EQ(read_row(kRow).put, 1);
  get_holder(0).crash();
  get_holder(0).get_disk().wipe();
  get_holder(1).start();
  cluster_->request_drain(holders_[2], false);
  EXPECT_EQ(read_row(kRow).put, 1);
}

}  // namespace
}  // namespace batchstore::simulation
