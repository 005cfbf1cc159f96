// Trap: a disk that completes its log syncs, or has none to do, blocks writes or lookups in another way.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class StalledDisk : public SnapshotScenario {
 protected:
  DiskBehavior& get_behavior(ServerId id) { return cluster_->servers[id].get_disk().get_behavior(); }

  void TearDown() override {
    for (ServerNode& server : cluster_->servers) server.get_disk().get_behavior() = {};
    restart_cluster_after_power_loss();
    SnapshotScenario::TearDown();
  }
};

TEST_F(StalledDisk, APrimaryWhoseReadsHangLosesItsRows) {
  start_cluster({});
  write_row(WriteKind::kPut, kRow);
  run_for(20s);
  restart_cluster_after_power_loss();  // Empties the caches.
  run_for(5s);
  get_behavior(get_plain_server(kRow)) = {.read_job_delay = 1h, .cache_miss_probability = 1};
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, {kRow}, 0, 3s)), ErrorCode::kOk);
}

TEST_F(StalledDisk, AServerWhoseSymbolWritesHangIsEvictedOnceItBlocksWrites) {
  start_cluster({.limits = {.retained_delta_bytes = uint64_t{8} << 20U}});
  create_source({.row_count = 1200, .dimension = 4096});
  get_behavior(0).write_job_delay = 1h;
  for (int count = 0; count < 8; ++count, run_for(200ms)) ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  EXPECT_EQ(cluster_->get_view(0).members[0].state, MemberState::kOut);
}

TEST_F(StalledDisk, LongSymbolWritesThatBlockNoWriteEvictNoServer) {
  start_cluster({});
  get_behavior(0).write_job_delay = 20s;
  for (int count = 0; count < 60; ++count, run_for(1s)) write_row(WriteKind::kAdd, kRow);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(StalledDisk, LongSymbolWritesOnCongestedDisksEvictNoServer) {
  start_cluster({.timing = {.lag_timeout = 750ms}, .limits = {.retained_delta_bytes = uint64_t{8} << 20U}});
  create_source({.row_count = 1200, .dimension = 4096});
  for (ServerNode& server : cluster_->servers)
    server.get_disk().get_behavior() = {.min_delay = 100ms, .max_delay = 200ms, .cache_miss_probability = 0};
  get_behavior(0).write_job_delay = 14s;
  for (int count = 0; count < 12; ++count, run_for(1s)) start_put(ids_, 1);
  run_for(10s);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(StalledDisk, AFullDiskWithADamagedStoreBlocksNoWrite) {
  start_cluster({});
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  ServerNode& server = cluster_->servers[0];
  server.crash();
  ASSERT_TRUE(server.get_disk().remove_random_file("checkpoint"));
  server.start();
  get_behavior(0).capacity_bytes = 0;
  for (int count = 0; count < 40; ++count) ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
}

TEST_F(StalledDisk, SlowCheckpointsKeepTheLogWithin128MiB) {
  start_cluster({.code = "replica1", .read_budget = 0});
  create_source({.row_count = 512, .dimension = 16384});
  get_behavior(0).write_job_delay = 300ms;
  const SimulatedDisk& disk = cluster_->servers[0].get_disk();
  uint64_t max_log_bytes = 0;
  for (int count = 1; count <= 5; ++count) {
    const PendingCall put = start_put(ids_, static_cast<float>(count));
    while (!put->has_value()) {
      run_for(1ms);
      max_log_bytes = std::max(max_log_bytes, disk.get_file_bytes("log-"));
    }
    ASSERT_EQ(wait_for_call(put), ErrorCode::kOk);
  }
  EXPECT_LE(max_log_bytes, uint64_t{128} << 20U);
}

class ExhaustedDisks : public StalledDisk, public testing::WithParamInterface<ServerId> {};

TEST_P(ExhaustedDisks, LookupsContinueAfterATakeover) {
  start_cluster({});
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  run_for(20s);  // Compacts the logs.
  for (ServerId id = 0; id < GetParam(); ++id) get_behavior(id).capacity_bytes = 0;
  ASSERT_NE(put_value(ids_, 2), ErrorCode::kOk);
  for (int count = 0; count < 2; ++count) {
    CoordinatorNode& leader = *cluster_->find_leader(0);
    leader.crash();
    leader.start();
    run_for(3s);
    EXPECT_THAT(read_values(source_), testing::Each(testing::AnyOf(1, 2)));
  }
  for (ServerId id = 0; id < GetParam(); ++id) get_behavior(id) = {};
  run_for(2s);
  EXPECT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  restart_cluster_after_power_loss();
  EXPECT_THAT(read_values(source_), testing::Each(3));
}

TEST_P(ExhaustedDisks, RestartedServersServeLookups) {
  start_cluster({});
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  run_for(2s);
  for (ServerId id = 0; id < GetParam(); ++id) get_behavior(id).capacity_bytes = 0;
  for (ServerNode& server : cluster_->servers) server.crash();
  for (ServerNode& server : cluster_->servers) server.start();
  for (int count = 0; count < 2; ++count) {
    run_for(5s);
    EXPECT_THAT(read_values(source_), testing::Each(1));
    CoordinatorNode& leader = *cluster_->find_leader(0);
    leader.crash();
    leader.start();
  }
  for (ServerId id = 0; id < GetParam(); ++id) get_behavior(id) = {};
  run_for(3s);
  EXPECT_EQ(put_value(ids_, 2), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(DiskCounts, ExhaustedDisks, testing::Values(2, 4, 7));

// Expected to fail: the delta may have been acknowledged, and no quorum has the log space to roll it forward.
TEST_F(StalledDisk, ARowWithADurableUndecidedDeltaIsReadableWithoutLogSpace) {
  start_cluster({});
  create_source({.row_count = 600, .dimension = 1024});
  intercept_frames(MessageType::kCommitRequest, FrameAction::kHold);
  start_write(WriteKind::kPut, {kRow}, 0, 100ms);
  wait_for_interception();
  for (ServerNode& server : cluster_->servers) server.get_disk().get_behavior().capacity_bytes = 0;
  start_put(ids_, 1);
  run_for(100ms);
  cluster_->find_leader(0)->crash();
  cluster_->set_frame_hook(nullptr);
  run_for(3s);
  const ErrorCode code = wait_for_call(start_read({kRow}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "ErrorCode::kOk");
}

TEST_F(StalledDisk, ADropFreesDisksWhoseReservesAreExhausted) {
  start_cluster({});
  create_source({.row_count = 3000, .dimension = 4096});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  run_for(20s);
  for (ServerNode& server : cluster_->servers) {
    SimulatedDisk& disk = server.get_disk();
    disk.get_behavior().capacity_bytes = disk.get_allocated_bytes() - (uint64_t{2} << 20U);
  }
  ASSERT_NE(put_value(ids_, 2), ErrorCode::kOk);
  ASSERT_GT(get_probe_count("storage.job_awaits_space"), 0);
  drop_table(source_);
  run_for(3s);
  write_row(WriteKind::kPut, kRow);
}

}  // namespace
}  // namespace batchstore::simulation
