// Lookups that overlap a restore.
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class RestoreLookup : public SnapshotScenario, public testing::WithParamInterface<uint32_t> {};

TEST_P(RestoreLookup, ReturnsRowsFromOneSide) {
  start_cluster({.layout_server_count = 7 * GetParam()});
  create_source({.row_count = 600, .dimension = 1});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  create_snapshot("checkpoint");
  for (int restore_count = 0; restore_count < 3; ++restore_count) {
    ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
    const PendingCall restore = std::make_shared<std::optional<Status>>();
    cluster_->clients[0].start_restore(source_, "checkpoint", kCallTimeout,
                                       [restore](const Status& status) { *restore = status; });
    for (float previous_value = 2; !restore->has_value();) {
      const auto [min_value, max_value] = std::ranges::minmax(read_values(source_));
      ASSERT_EQ(min_value, max_value);
      ASSERT_LE(max_value, previous_value);
      previous_value = max_value;
    }
    ASSERT_EQ(wait_for_call(restore), ErrorCode::kOk);
    EXPECT_EQ(read_values(source_), std::vector<float>(ids_.size(), 1));
  }
}

INSTANTIATE_TEST_SUITE_P(GroupCounts, RestoreLookup, testing::Values(1, 3));

}  // namespace
}  // namespace batchstore::simulation
