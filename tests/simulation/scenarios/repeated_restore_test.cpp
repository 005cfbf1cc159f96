// A server that catches up while a table is restored faster than its peers copy the rows back.
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

using RepeatedRestores = SnapshotScenario;

TEST_F(RepeatedRestores, LetAServerCatchUp) {
  start_cluster({.read_budget = 200});
  create_source({.row_count = 3000, .dimension = 4});
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  cluster_->servers[0].crash();
  run_for(3s);
  for (int count = 0; count < 60; ++count, run_for(1s)) {
    ASSERT_EQ(put_value({0, 1}, 2), ErrorCode::kOk);
    restore_snapshot("checkpoint");
    cluster_->servers[0].start();
  }
  EXPECT_EQ(cluster_->get_view(0).members[0].state, MemberState::kInSync);
  EXPECT_GT(get_probe_count("catch_up.digest_during_restore"), 0);
  EXPECT_TRUE(cluster_->wait_until_in_sync(120s));
}

}  // namespace
}  // namespace batchstore::simulation
