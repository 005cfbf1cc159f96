// Trap: a server that is out gets no views, so only its catalog shows that it has missed a cold copy.
#include <gmock/gmock.h>

#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

// The parameter is the number of catalog changes before that server returns.
class DiscardedCatalog : public SnapshotScenario, public testing::WithParamInterface<size_t> {
 protected:
  // Drops a snapshot while server 0 is drained, and puts back an earlier copy of etcd and the other servers.
  void SetUp() override {
    start_cluster({});
    create_source({.row_count = 300, .dimension = 1});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    const TableSpec snapshot = create_snapshot("checkpoint");
    ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    cluster_->request_drain(0, true);
    run_for(5s);
    std::vector<DiskSnapshot> disks;
    for (ServerNode& server : cluster_->servers) disks.push_back(server.get_disk().take_snapshot());
    const auto entries = cluster_->world.metadata.entries;
    drop_table(snapshot);
    run_for(5s);
    std::ranges::for_each(cluster_->servers, &Node::crash);
    std::ranges::for_each(cluster_->coordinators, &CoordinatorNode::erase_log_stamps);
    run_for(1s);
    cluster_->world.metadata.entries = entries;
    for (ServerId id = 1; id < disks.size(); ++id) {
      cluster_->servers[id].get_disk().restore_snapshot(disks[id]);
      cluster_->servers[id].start();
    }
    std::ranges::for_each(cluster_->coordinators, &Node::start);
    for (size_t index = 0; index < GetParam(); ++index) ASSERT_TRUE(create_table(std::to_string(index)).ok());
    cluster_->servers[0].start();
    cluster_->request_drain(0, false);
    run_for(10s);
  }

  void TearDown() override {
    cluster_->servers[0].crash();
    cluster_->servers[0].get_disk().wipe();
    SnapshotScenario::TearDown();
  }
};
INSTANTIATE_TEST_SUITE_P(ChangeCounts, DiscardedCatalog, testing::Values(2, kMaxRecentChangeCount + 2));

TEST_P(DiscardedCatalog, KeepsItsServerOutWithoutFurtherViews) {
  const Epoch epoch = cluster_->get_view(0).epoch;
  run_for(10s);
  EXPECT_EQ(cluster_->get_view(0).epoch, epoch);
  EXPECT_EQ(cluster_->get_view(0).members[0].state, MemberState::kOut);
  EXPECT_THAT(cluster_->find_leader(0)->get_status().diverged_servers, testing::ElementsAre(0));
  restore_snapshot("checkpoint");
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

TEST_P(DiscardedCatalog, PreventsNoTakeover) {
  cluster_->find_leader(0)->crash();
  EXPECT_EQ(put_value(ids_, 3), ErrorCode::kOk);
}

// A FENCE on a connection that the leader has replaced can have an earlier catalog than a later notice.
using OvertakenFence = CatalogScenario;

TEST_F(OvertakenFence, IsNoSignOfADiscardedCatalog) {
  start_cluster({});
  const ServerNode& server = cluster_->servers[0];
  intercept_frames(MessageType::kFence, FrameAction::kHold, server.get_name());
  ASSERT_TRUE(create_table("first").ok());
  cluster_->request_drain(0, true);
  ASSERT_TRUE(create_table("second").ok());
  wait_until([&] { return get_probe_count("server.catalog_adopted_while_out") != 0; });
  cluster_->set_frame_hook(nullptr);
  run_for(1s);
  EXPECT_GT(get_probe_count("server.old_fence_refused"), 0U);
  EXPECT_THAT(cluster_->find_leader(0)->get_status().diverged_servers, testing::IsEmpty());
  cluster_->request_drain(0, false);
  EXPECT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
}

}  // namespace
}  // namespace batchstore::simulation
