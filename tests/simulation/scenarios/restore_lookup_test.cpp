// Lookups that overlap a restore.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

TEST_P(RestoreLookup, WaitsForAGroupThatMustFirstEvictACrashedServer) {
  start_cluster({.code = "simplex15", .layout_server_count = 15 * GetParam()});
  create_source({.row_count = 600, .dimension = 1});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  cluster_->servers[3].crash();
  const PendingCall restore = std::make_shared<std::optional<Status>>();
  cluster_->clients[0].start_restore(source_, "checkpoint", kCallTimeout,
                                     [restore](const Status& status) { *restore = status; });
  for (; !restore->has_value(); run_for(20ms)) {
    const auto [min_value, max_value] = std::ranges::minmax(read_values(source_));
    ASSERT_EQ(min_value, max_value);
  }
  EXPECT_EQ(wait_for_call(restore), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(GroupCounts, RestoreLookup, testing::Values(1, 3));

// One group has switched to the snapshot, and the other cannot, since etcd is down.
class HalfSwitchedRestore : public SnapshotScenario {
 protected:
  void SetUp() override {
    start_cluster({.layout_server_count = 14});
    create_source({.row_count = 600, .dimension = 1});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    create_snapshot("checkpoint");
    ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
    cluster_->clients[0].start_restore(source_, "checkpoint", kCallTimeout, [](const Status&) {});
    const auto has_switched = [&](GroupId group) {
      return std::ranges::any_of(cluster_->get_view(group).restore_cuts, &RestoreCut::is_final);
    };
    wait_until([&] { return has_switched(0) || has_switched(1); });
    cluster_->world.metadata.is_available = false;
    ASSERT_NE(has_switched(0), has_switched(1));
    run_for(1s);
  }

  void TearDown() override {
    cluster_->world.metadata.is_available = true;
    run_for(5s);
    SnapshotScenario::TearDown();
  }
};

TEST_F(HalfSwitchedRestore, DelaysOnlyTheFirstLookups) {
  EXPECT_THAT(read_values(source_), testing::Each(testing::AnyOf(1, 2)));
  const Duration start_time = cluster_->world.events.get_time();
  EXPECT_THAT(read_values(source_), testing::Each(testing::AnyOf(1, 2)));
  EXPECT_LT(cluster_->world.events.get_time() - start_time, 200ms);
}

// Expected to fail: lookups must continue, and neither group can serve the other's side.
TEST_F(HalfSwitchedRestore, ReturnsRowsFromOneSide) {
  const std::vector<float> values = read_values(source_);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(values, testing::Each(values.front())), "values");
}

}  // namespace
}  // namespace batchstore::simulation
