// Trap: a server that abandons a restore still stores the symbols that it has rolled back.
#include <gmock/gmock.h>

#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

// The parameter is the time in milliseconds from the start of the writes to the eviction.
class AbandonedRestore : public SnapshotScenario, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(EvictionTimes, AbandonedRestore, testing::Values(1100, 1300, 2200));

TEST_P(AbandonedRestore, LeavesNoRolledBackRowInALaterSnapshot) {
  start_cluster({.read_budget = 1000});
  create_source({.row_count = 12000, .dimension = 1});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  std::vector<int64_t> discarded_ids;
  std::vector<int64_t> later_ids;
  for (const int64_t id : ids_) (mix_bits(id) % 2 == 0 ? discarded_ids : later_ids).push_back(id);
  const TableSpec first = create_snapshot("first");
  ASSERT_EQ(put_value(discarded_ids, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  restore_snapshot("first");
  const TableSpec second = create_snapshot("second");
  drop_table(first);
  later_ids.erase(later_ids.begin(), later_ids.end() - 3000);
  std::ranges::reverse(later_ids);
  const PendingCall put = start_put(later_ids, 3);
  run_for(std::chrono::milliseconds(GetParam()));
  cluster_->request_drain(2, true);
  run_for(1s);
  cluster_->request_drain(2, false);
  ASSERT_EQ(wait_for_call(put), ErrorCode::kOk);
  for (const ServerId id : {0, 1, 3}) {
    ASSERT_TRUE(cluster_->wait_until_quiescent(5 * kCallTimeout));
    cluster_->servers[id].crash();
    EXPECT_THAT(read_values(second), testing::Each(1));
    cluster_->servers[id].start();
  }
}

}  // namespace
}  // namespace batchstore::simulation
