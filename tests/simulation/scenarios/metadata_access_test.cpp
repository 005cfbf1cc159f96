// Takeovers and lists while etcd is slow, or unreachable for the leader.
#include "metadata/metadata_format.h"
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

using MetadataAccess = CatalogScenario;

TEST_F(MetadataAccess, ALeaderWithoutEtcdIsReplacedAlthoughNoViewIsDue) {
  start_cluster({.layout_server_count = 14});
  run_for(5s);
  for (const GroupId group : {0, 1}) {
    cluster_->world.links.block_link(cluster_->find_leader(group)->get_name(), kMetadataHost);
    EXPECT_EQ(create_table(std::to_string(group)).get_status().message, "");
  }
}

TEST_F(MetadataAccess, AViewThatOvertakesAStandbysReadIsNoRollback) {
  start_cluster({});
  write_row(WriteKind::kPut, kRow);
  auto& leader = *cluster_->find_leader(0);
  auto& standby = cluster_->coordinators[&leader == &cluster_->coordinators[0] ? 1 : 0];
  const Host* const metadata_host = &cluster_->world.links.get_host(kMetadataHost);
  const Host* const standby_host = &cluster_->world.links.get_host(standby.get_name());
  cluster_->world.links.set_delay_hook([=](const Host& source, const Host& destination) {
    return &source == standby_host && &destination == metadata_host ? 450ms : 0ms;
  });
  leader.pause();
  run_for(300ms);
  leader.resume();
  run_for(400ms);  // etcd has read the view, and its reply is on the way.
  EXPECT_EQ(create_table("new").get_status().message, "");
  EXPECT_FALSE(
      cluster_->world.events.run_until([&] { return !standby.get_status().metadata_error.empty(); }, 2s))
      << standby.get_status().metadata_error;
  cluster_->world.links.set_delay_hook(nullptr);
}

TEST_F(MetadataAccess, AListDoesNotWaitForTheTimeoutOfEtcd) {
  start_cluster({});
  cluster_->world.metadata.is_available = false;
  for (int round = 0; round < 20; ++round) {
    const Duration start_time = cluster_->world.events.get_time();
    EXPECT_EQ(run_command(ListTables{})->tables.size(), 1U);
    EXPECT_LT(cluster_->world.events.get_time() - start_time, 300ms);
    run_for(300ms);
  }
  cluster_->world.metadata.is_available = true;
}

TEST_F(MetadataAccess, ACachedListDoesNotShowThatANewTableIsMissing) {
  start_cluster({.layout_server_count = 14, .coordinators_per_group = 1});
  cluster_->world.links.block_link(cluster_->find_leader(1)->get_name(), kMetadataHost);
  cluster_->clients[0].start_creation("new", {.row_count = 1000, .dimension = 16}, kCallTimeout,
                                      [](const Result<TableSpec>&) {});
  run_for(1s);
  table_ = &cluster_->add_table(cluster_->get_catalog().tables.back());
  std::vector<PendingCall> reads(16);
  for (PendingCall& read : reads) {
    cluster_->add_client({.cache_bytes = 0});
    read = start_read({0, 1, 2, 3, 4, 5, 6, 7}, cluster_->clients.size() - 1);
  }
  run_for(2s);
  cluster_->world.links.heal_partitions();
  for (const PendingCall& read : reads) EXPECT_EQ(wait_for_call(read), ErrorCode::kOk);
}

TEST_F(MetadataAccess, AStandbyLeadsAfterASwapWhoseReplyWasLost) {
  start_cluster({});
  for (int round = 0; round < 20; ++round) {
    run_for(20s);
    CoordinatorNode& leader = *cluster_->find_leader(0);
    const Epoch epoch = cluster_->get_view(0).epoch;
    cluster_->world.metadata.error_probability = 0.3;
    leader.crash();
    wait_until([&] { return cluster_->find_leader(0) != nullptr; });
    cluster_->world.metadata.error_probability = 0;
    EXPECT_EQ(cluster_->get_view(0).term, epoch + 1);
    leader.start();
  }
}

TEST_F(MetadataAccess, AStandbyThatReachesMostlySparesDeposesNoLeader) {
  start_cluster({.spares_per_group = 4});
  run_for(5s);
  const CoordinatorNode& leader = *cluster_->find_leader(0);
  const CoordinatorNode& standby = cluster_->coordinators[&leader == &cluster_->coordinators.front() ? 1 : 0];
  for (ServerId id = 0; id < cluster_->servers.size(); ++id)
    cluster_->world.links.block_link((id < 7 ? standby : leader).get_name(),
                                     cluster_->servers[id].get_name());
  const Epoch term = cluster_->get_view(0).term;
  run_for(10s);
  EXPECT_EQ(cluster_->get_view(0).term, term);
}

}  // namespace
}  // namespace batchstore::simulation
