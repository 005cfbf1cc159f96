// A handle keeps a catalog entry from a history that a cold copy has replaced.
#include <gmock/gmock.h>

#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

using OutdatedHandle = SnapshotScenario;

TEST_F(OutdatedHandle, WritesNothingAcrossARestoreOfALowerGeneration) {
  start_cluster({});
  create_source({.row_count = 4, .dimension = 1});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  create_snapshot("saved");
  source_.incarnation = 1000;
  intercept_frames(MessageType::kWriteRequest, FrameAction::kHold);
  const PendingCall put = start_put(ids_, 2);
  wait_for_interception();
  restore_snapshot("saved");
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(put), ErrorCode::kStaleHandle);
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

TEST_F(OutdatedHandle, WritesOnlyAfterItHasAdoptedTheLowerIncarnation) {
  start_cluster({});
  create_source({.row_count = 4, .dimension = 1});
  source_.incarnation = 1000;
  const PendingCall put = start_put(ids_, 1);
  run_for(1s);
  ASSERT_TRUE(put->has_value());
  EXPECT_EQ((*put)->code, ErrorCode::kStaleHandle);
  EXPECT_THAT((*put)->message, testing::HasSubstr("earlier copy"));
  refresh_source();
  EXPECT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  EXPECT_THAT(read_values(source_), testing::Each(2));
}

}  // namespace
}  // namespace batchstore::simulation
