// Restores while a server is unreachable, or a group or a client has no leader.
#include <gtest/gtest-spi.h>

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

// The write waits for a view. The parameter says whether it is called before the restore or after it.
class WriteAwaitingAView : public DegradedRestore, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster({});
    create_changed_source();
    run_for(2s);  // The writer's commit index expires.
    intercept_frames(MessageType::kViewRequest, FrameAction::kHold, "client1");
    if (!GetParam()) restore_snapshot("first");
    write_ = start_put(ids_, 3);
    if (GetParam()) restore_snapshot("first");
    run_for(1s);
  }

  void expect_order_of_calls() {
    ASSERT_FALSE(write_->has_value());
    cluster_->set_frame_hook(nullptr);
    EXPECT_EQ(wait_for_call(write_), GetParam() ? ErrorCode::kStaleHandle : ErrorCode::kOk);
    expect_value(GetParam() ? 1 : 3);
  }

  PendingCall write_;
};
INSTANTIATE_TEST_SUITE_P(IsCalledFirst, WriteAwaitingAView, testing::Bool());

TEST_P(WriteAwaitingAView, KeepsItsOrderAfterALongWait) {
  run_for(17s);
  expect_order_of_calls();
}

TEST_P(WriteAwaitingAView, KeepsItsOrderAfterARestoreOfAnotherTable) {
  const TableSpec written_table = std::exchange(source_, table_->spec);
  create_snapshot("other");
  restore_snapshot("other");
  source_ = written_table;
  expect_order_of_calls();
}

TEST_P(WriteAwaitingAView, KeepsItsOrderAfterATakeover) {
  cluster_->find_leader(0)->crash();
  expect_order_of_calls();
}

TEST_P(WriteAwaitingAView, KeepsItsOrderAfterAllCoordinatorsRestartWithFastClocks) {
  for (auto& coordinator : cluster_->coordinators) {
    coordinator.crash();
    coordinator.set_fixed_clock({.drift_ppm = 50'000});
  }
  for (auto& coordinator : cluster_->coordinators) coordinator.start();
  run_for(16s);
  expect_order_of_calls();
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
  refresh_source();
  const ErrorCode code = put_value(ids_, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "");
}

}  // namespace
}  // namespace batchstore::simulation
