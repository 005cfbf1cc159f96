// A handle that is first used after the source of its table's migration has been dropped.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/migration_scenario.h"

namespace batchstore::simulation {
namespace {

// Expected to fail: no server remembers that the source took no write when the unanswered attempt was sent.
TEST_F(Migration, AWriteToAnExpiredSourceSurvivesALostAttempt) {
  start_pools();
  put_rows(0, 100);
  ASSERT_EQ(wait_for_migration(start_migration()).message, "");
  run_for(kOperationLeaseDuration + 5s);
  ASSERT_EQ(cluster_->get_catalog().find_table(table_->spec.id), nullptr);
  intercept_frames(MessageType::kWriteRequest, FrameAction::kReset);
  const PendingCall write = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  cluster_->set_frame_hook(nullptr);
  const ErrorCode code = wait_for_call(write);
  EXPECT_TRUE(code == ErrorCode::kOk || code == ErrorCode::kOutcomeUnknown);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "ErrorCode::kOk");
}

}  // namespace
}  // namespace batchstore::simulation
