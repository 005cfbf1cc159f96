// A coordinator whose host keeps losing power, beside a healthy standby.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

using RestartingLeader = Scenario;

TEST_F(RestartingLeader, IsReplacedByAHealthyStandby) {
  start_cluster({});
  CoordinatorNode& leader = *cluster_->find_leader(0);
  CoordinatorNode& standby = cluster_->coordinators[&leader == &cluster_->coordinators[0] ? 1 : 0];
  const auto restart_leader = [&](int restart_count) {
    for (int count = 0; count < restart_count && !standby.get_status().is_leader; ++count) {
      leader.lose_power();
      run_for(50ms);
      leader.start();
      wait_until([&] { return cluster_->find_leader(0) != nullptr; });
      run_for(50ms);
    }
  };
  // The standby loses the first elections.
  cluster_->world.links.block_link(standby.get_name(), kMetadataHost);
  restart_leader(3);
  ASSERT_EQ(cluster_->find_leader(0), &leader);
  cluster_->world.links.heal_partitions();
  restart_leader(2);
  EXPECT_TRUE(standby.get_status().is_leader);
}

}  // namespace
}  // namespace batchstore::simulation
