// Traps: a server that returns with its data stays a spare, or displaces one that is better than it.
#include <gmock/gmock.h>

#include "simulation/scenarios/repair_blocker.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

constexpr ServerId kFirstSpare = 7;

class ReturningServer : public SnapshotScenario {
 protected:
  void SetUp() override {
    start_cluster({.spares_per_group = 2, .timing = {.replacement_delay = 3s}});
    create_source({.row_count = 3000, .dimension = 4});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    run_for(20s);  // The folds become durable.
  }

  Member get_member() const { return cluster_->get_view(0).members[0]; }

  // The spare's rebuild lasts until the next frame hook.
  void replace_server() {
    cluster_->servers[0].crash();
    cluster_->set_frame_hook(make_repair_blocker(cluster_->servers[kFirstSpare]));
    wait_until([&] { return get_member().server == kFirstSpare; });
    run_for(1s);
  }

  void expect_rebuild_by_spare() {
    run_for(5s);
    EXPECT_EQ(get_member().server, kFirstSpare);
    cluster_->set_frame_hook(nullptr);
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
    EXPECT_EQ(get_member().server, kFirstSpare);
  }
};

TEST_F(ReturningServer, GetsItsPositionBackAndFetchesOnlyWhatItMissed) {
  replace_server();
  ASSERT_EQ(put_value({0, 1, 2}, 2), ErrorCode::kOk);
  cluster_->servers[0].start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(2s));
  EXPECT_EQ(get_member().server, 0);
  EXPECT_EQ(get_member().replacement_epoch, 0);
  EXPECT_LE(cluster_->servers[0].get_status().symbols_repaired, 3);
  for (const ServerId id : {1, 2, 3}) cluster_->servers[id].crash();
  ids_ = {0, 1, 2};
  EXPECT_THAT(read_values(source_), testing::Each(2));
}

TEST_F(ReturningServer, GetsItBackFromASecondSpareUnderANewLeader) {
  replace_server();
  cluster_->servers[kFirstSpare].crash();
  cluster_->set_frame_hook(make_repair_blocker(cluster_->servers[kFirstSpare + 1]));
  wait_until([&] { return get_member().server == kFirstSpare + 1; });
  cluster_->find_leader(0)->crash();
  cluster_->servers[0].start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_EQ(get_member().server, 0);
}

TEST_F(ReturningServer, StaysASpareWithAnEmptyDisk) {
  replace_server();
  cluster_->servers[0].get_disk().wipe();
  cluster_->servers[0].start();
  expect_rebuild_by_spare();
}

TEST_F(ReturningServer, StaysASpareWithAnOldDisk) {
  SimulatedDisk& disk = cluster_->servers[0].get_disk();
  const DiskSnapshot old_copy = disk.take_snapshot();
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  replace_server();
  disk.restore_snapshot(old_copy);
  cluster_->servers[0].start();
  expect_rebuild_by_spare();
}

TEST_F(ReturningServer, StaysASpareWhileItIsDrained) {
  replace_server();
  cluster_->request_drain(0, true);
  run_for(1s);
  cluster_->servers[0].start();
  expect_rebuild_by_spare();
}

TEST_F(ReturningServer, DisplacesNoSpareThatHasBeenInSync) {
  replace_server();
  expect_rebuild_by_spare();
  cluster_->servers[kFirstSpare].crash();
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  cluster_->set_frame_hook(make_repair_blocker(cluster_->servers[kFirstSpare]));
  cluster_->servers[kFirstSpare].start();
  cluster_->servers[0].start();
  expect_rebuild_by_spare();
}

TEST_F(ReturningServer, DisplacesASpareOnlyOnceWithoutCatchingUp) {
  replace_server();
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  intercept_frames(MessageType::kTransferRequest, FrameAction::kReset);
  cluster_->servers[0].start();
  wait_until([&] { return get_member().server == 0; });
  run_for(2s);
  replace_server();
  cluster_->servers[0].start();
  expect_rebuild_by_spare();
}

TEST_F(ReturningServer, DisplacesASpareOnlyOnceIfItFailsBeforeItStoresTheView) {
  replace_server();
  cluster_->servers[0].start();
  wait_until([&] { return get_member().server == 0; });
  cluster_->servers[0].lose_power();
  replace_server();
  cluster_->servers[0].start();
  expect_rebuild_by_spare();
}

}  // namespace
}  // namespace batchstore::simulation
