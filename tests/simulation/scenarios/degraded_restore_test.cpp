// Restores while a server is unreachable, or a group or a client has no leader.
#include <gtest/gtest-spi.h>

#include "client/catalog/view_lifetime.h"
#include "placement/placement.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class DegradedRestore : public SnapshotScenario {
 protected:
  // The snapshot has the value 1 in every row, and the table has 2.
  TableSpec create_changed_source() {
    create_source({.row_count = 60, .dimension = 1});
    EXPECT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    TableSpec snapshot = create_snapshot("first");
    EXPECT_EQ(put_value(ids_, 2), ErrorCode::kOk);
    return snapshot;
  }

  void crash_servers() {
    for (const ServerId server : kFailedServers) cluster_->servers[server].crash();
  }
  void wait_for_unreachable_member() {
    wait_until([&] { return !cluster_->get_view(0).get_positions(MemberState::kUnreachable).empty(); });
  }
  void restart_servers() {
    for (const ServerId server : kFailedServers) cluster_->servers[server].start();
    wait_until([&] { return cluster_->get_view(0).get_positions(MemberState::kInSync).size() == 7; });
  }
  void expect_value(float value) { EXPECT_EQ(read_values(source_), std::vector<float>(ids_.size(), value)); }
  // Also decodes the rows from the restarted servers.
  void expect_value_after_restart(float value) {
    restart_servers();
    expect_value(value);
    ASSERT_EQ(put_value(ids_, 9), ErrorCode::kOk);
    for (ServerId server = 4; server < 7; ++server) cluster_->servers[server].crash();
    expect_value(9);
  }

  static constexpr std::array<ServerId, 3> kFailedServers = {0, 1, 3};  // The leader can evict only two.
};

TEST_F(DegradedRestore, AnUnreachableServerMissesTwoRestoresAndTheDropsOfTheirSnapshots) {
  start_cluster({});
  const TableSpec first = create_changed_source();
  const TableSpec second = create_snapshot("second");
  run_for(5s);  // The servers fold the deltas.
  ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  crash_servers();  // Those commits are not stable yet.
  wait_for_unreachable_member();
  restore_snapshot("second");
  expect_value(2);
  drop_table(second);
  restore_snapshot("first");
  drop_table(first);
  expect_value(1);
  expect_value_after_restart(1);
}

TEST_F(DegradedRestore, DiscardsTheRollForwardsThatWaitForAnUnreachableServer) {
  start_cluster({});
  create_changed_source();
  intercept_frames(MessageType::kCommitRequest, FrameAction::kHold);
  start_put(ids_, 3);
  wait_for_interception();
  run_for(20ms);
  crash_servers();
  cluster_->find_leader(0)->crash();
  wait_for_unreachable_member();
  cluster_->set_frame_hook(nullptr);
  run_for(2s);
  ASSERT_TRUE(cluster_->find_leader(0)->get_status().has_closed_rows);
  restore_snapshot("first");
  expect_value(1);
  expect_value_after_restart(1);
}

class WriteWithoutView : public DegradedRestore {
 protected:
  void SetUp() override {
    start_cluster({});
    create_changed_source();
  }

  PendingCall start_put_without_view() {
    run_for(2s);  // The writer's view expires.
    intercept_frames(MessageType::kViewRequest, FrameAction::kHold, "client1");
    return start_put(ids_, 3);
  }
};

TEST_F(WriteWithoutView, IsCancelledByALaterRestore) {
  const PendingCall write = start_put_without_view();
  run_for(client::kMaxViewDelay);  // As Client::restore_snapshots does.
  restore_snapshot("first");
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kCancelled);
  expect_value(1);
  EXPECT_EQ(put_value(ids_, 4), ErrorCode::kOk);
}

TEST_F(WriteWithoutView, FollowsARestoreThatItsClientKnew) {
  restore_snapshot("first");
  ASSERT_EQ(put_value(ids_, 4), ErrorCode::kOk);
  const PendingCall write = start_put_without_view();
  run_for(1s);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
}

// The parameter says whether the write is called before the restore of its own table or after it.
class WriteDuringAnotherRestore : public WriteWithoutView, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsCalledFirst, WriteDuringAnotherRestore, testing::Bool());

TEST_P(WriteDuringAnotherRestore, IsOrderedByTheRestoreOfItsOwnTable) {
  const TableSpec written_table = std::exchange(source_, table_->spec);
  create_snapshot("other");
  source_ = written_table;
  if (!GetParam()) restore_snapshot("first");
  const PendingCall write = start_put_without_view();
  run_for(1s);
  if (GetParam()) restore_snapshot("first");
  source_ = table_->spec;
  restore_snapshot("other");
  source_ = written_table;
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(write), GetParam() ? ErrorCode::kCancelled : ErrorCode::kOk);
  expect_value(GetParam() ? 1 : 3);
}

// Expected to fail. See the README's known issues.
TEST_F(WriteWithoutView, FollowsARestoreAfterAllCoordinatorsRestart) {
  restore_snapshot("first");
  const PendingCall write = start_put_without_view();
  run_for(1s);
  for (auto& coordinator : cluster_->coordinators) coordinator.crash();
  for (auto& coordinator : cluster_->coordinators) coordinator.start();
  cluster_->set_frame_hook(nullptr);
  const ErrorCode code = wait_for_call(write);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "");
}

// The leader overstates the restore's age by more than the time from the write's call to the restore.
TEST_F(WriteWithoutView, IsCancelledByALaterRestoreAfterALongWaitForAFastLeaderClock) {
  for (auto& coordinator : cluster_->coordinators) {
    coordinator.crash();
    coordinator.set_fixed_clock({.drift_ppm = 50'000});
    coordinator.start();
  }
  run_for(5s);
  const PendingCall write = start_put_without_view();
  run_for(client::kMaxViewDelay * 10 / 9);  // As Client::restore_snapshots does.
  restore_snapshot("first");
  run_for(16s);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kCancelled);
  expect_value(1);
}

// Expected to fail. See the README's known issues.
TEST_F(WriteWithoutView, FollowsARestoreAfterALongWait) {
  run_for(2s);  // The writer's view expires.
  intercept_frames(MessageType::kViewRequest, FrameAction::kHold, "client1");
  restore_snapshot("first");
  const PendingCall write = start_put(ids_, 3);
  run_for(18s);
  cluster_->set_frame_hook(nullptr);
  const ErrorCode code = wait_for_call(write);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(code, ErrorCode::kCancelled), "");
}

// The parameter says whether the write is called before the restore or after it.
class WriteAwaitingATakeover : public WriteWithoutView, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsCalledFirst, WriteAwaitingATakeover, testing::Bool());

TEST_P(WriteAwaitingATakeover, IsOrderedByItsCall) {
  if (!GetParam()) restore_snapshot("first");
  const PendingCall write = start_put_without_view();
  run_for(1s);
  if (GetParam()) restore_snapshot("first");
  cluster_->find_leader(0)->crash();
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(write), GetParam() ? ErrorCode::kCancelled : ErrorCode::kOk);
  expect_value(GetParam() ? 1 : 3);
}

// Expected to fail. See the README's known issues.
TEST_F(DegradedRestore, OtherGroupsAcceptWritesWhileOneHasNoLeader) {
  start_cluster({.layout_server_count = 14, .coordinators_per_group = 1});
  create_changed_source();
  const Placement placement(source_, cluster_->layout->get_parameters());
  std::erase_if(ids_, [&](int64_t id) { return placement.locate_row(id).group != 0; });
  cluster_->find_leader(1)->crash();
  cluster_->clients[0].start_restore(source_, "first", kCallTimeout, [](const Status&) {});
  run_for(3s);
  const ErrorCode code = put_value(ids_, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "");
}

}  // namespace
}  // namespace batchstore::simulation
