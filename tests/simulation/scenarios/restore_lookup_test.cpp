// Lookups that overlap a restore.
#include <gmock/gmock.h>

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

TEST_P(RestoreLookup, ReturnsRowsFromOneSideOfOverlappingRestores) {
  start_cluster({.code = "simplex15", .layout_server_count = 15 * GetParam()});
  create_source({.row_count = 600, .dimension = 1});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  cluster_->servers[3].crash();  // Its group switches last.
  std::vector<PendingCall> calls;
  const auto add_call = [&] {
    return [call = calls.emplace_back(std::make_shared<std::optional<Status>>())](const Status& status) {
      *call = status;
    };
  };
  std::vector<std::vector<float>> results(100, std::vector<float>(ids_.size()));
  for (size_t index = 0; index < results.size(); ++index, run_for(5ms)) {
    if (index % 25 == 0) cluster_->clients[0].start_restore(source_, "checkpoint", kCallTimeout, add_call());
    get_core().get_rows(source_, ids_, std::as_writable_bytes(std::span(results[index])), {}, get_deadline(),
                        add_call());
  }
  for (const PendingCall& call : calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  for (const std::vector<float>& values : results)
    ASSERT_EQ(std::ranges::min(values), std::ranges::max(values));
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

  Status run_lookup(Duration timeout) {
    std::vector<float> values(ids_.size());
    const auto start_lookup = [&](StatusCallback on_complete) {
      get_core().get_rows(source_, ids_, std::as_writable_bytes(std::span(values)), {}, get_deadline(timeout),
                          std::move(on_complete));
    };
    return cluster_->run_call<Status>(start_lookup, 2 * timeout);
  }

  void TearDown() override {
    cluster_->world.metadata.is_available = true;
    run_for(5s);
    SnapshotScenario::TearDown();
  }
};

TEST_F(HalfSwitchedRestore, TimesOutEveryLookupOfBothGroups) {
  for (const Duration timeout : {20s, 2s}) {
    const Status status = run_lookup(timeout);
    EXPECT_EQ(status.code, ErrorCode::kTimeout);
    EXPECT_THAT(status.message, testing::HasSubstr("restore"));
  }
  cluster_->world.metadata.is_available = true;
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

TEST_F(HalfSwitchedRestore, DelaysNoLookupOfOneGroup) {
  ids_ = {0};
  EXPECT_EQ(run_lookup(200ms).message, "");
  ids_ = {1};
  EXPECT_EQ(run_lookup(200ms).message, "");
}

}  // namespace
}  // namespace batchstore::simulation
