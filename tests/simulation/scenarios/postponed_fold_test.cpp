// A replica that retains many deltas folds them at once, but must not repeat a fold that awaits a repair.
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

class PostponedFold : public CatalogScenario, public ::testing::WithParamInterface<uint32_t> {};

TEST_P(PostponedFold, IsRepeatedAtMostOncePerLagTimeout) {
  constexpr int64_t kWrittenRowCount = 20;
  ClusterOptions options{.code = "replica3", .layout_server_count = 3, .read_budget = GetParam()};
  options.limits.retained_delta_bytes = 128U << 10U;  // The written rows take a fifth of it.
  start_cluster(options);
  ServerNode& server = cluster_->servers[0];
  const std::vector<int64_t> ids = make_id_range(0, kWrittenRowCount);
  server.crash();
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->world.events.run_until([&] { return get_eviction_count() == 1; }, kCallTimeout));
  run_for(2s);
  intercept_frames(MessageType::kTransferRequest, FrameAction::kHold, server.get_name());
  server.start();
  wait_for_interception();
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  run_for(300ms);
  const uint64_t token_count = server.get_status().maintenance_tokens;
  run_for(500ms);
  ASSERT_GT(server.get_status().retained_delta_bytes, options.limits.retained_delta_bytes / 8);
  EXPECT_LE(server.get_status().maintenance_tokens - token_count,
            kWrittenRowCount * (500ms / options.timing.lag_timeout + 1));
}

INSTANTIATE_TEST_SUITE_P(ReadBudgets, PostponedFold, ::testing::Values(100'000, 0));

}  // namespace
}  // namespace batchstore::simulation
