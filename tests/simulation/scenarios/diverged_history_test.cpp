// Copies are put back on more than f servers, and the coordinators have lost their log stamps.
#include <gmock/gmock.h>

#include "simulation/scenarios/catalog_scenario.h"
#include "simulation/scenarios/cold_copy.h"

namespace batchstore::simulation {
namespace {

class DivergedHistory : public CatalogScenario {
 protected:
  void SetUp() override {
    start_cluster({});
    write_row(WriteKind::kPut, kRow);
    run_for(5s);
  }

  // Leaves all nodes stopped.
  void restore_disks(const std::vector<DiskSnapshot>& disks) {
    std::ranges::for_each(cluster_->servers, &Node::crash);
    std::ranges::for_each(cluster_->coordinators, &CoordinatorNode::erase_log_stamps);
    run_for(1s);
    for (size_t id = 0; id < disks.size(); ++id) cluster_->servers[id].get_disk().restore_snapshot(disks[id]);
  }
};

TEST_F(DivergedHistory, OldCopiesOfAllDisksServeNothingUntilTheCurrentOnesReturn) {
  const std::vector<DiskSnapshot> old_disks = copy_disks(*cluster_);
  const Epoch epoch = cluster_->get_view(0).epoch;
  write_row(WriteKind::kPut, kRow);
  run_for(2s);
  ASSERT_EQ(cluster_->get_view(0).epoch, epoch);
  const std::vector<DiskSnapshot> current_disks = copy_disks(*cluster_);
  restore_disks(old_disks);
  for (int restart = 0; restart < 2; ++restart) {
    restart_cluster_after_power_loss();
    EXPECT_EQ(wait_for_call(start_read({kRow})), ErrorCode::kUnavailable);
  }
  restore_disks(current_disks);
  restart_cluster_after_power_loss();
  EXPECT_EQ(read_row(kRow).put, 2);
}

TEST_F(DivergedHistory, AServerWithAHigherEpochFromADiscardedHistoryDeposesNoLeader) {
  std::vector<DiskSnapshot> disks = copy_disks(*cluster_);
  const auto entries = cluster_->world.metadata.entries;
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(create_table(std::to_string(index)).ok());
  disks.pop_back();
  restore_disks(disks);
  cluster_->world.metadata.entries = entries;
  for (size_t id = 0; id < disks.size(); ++id) cluster_->servers[id].start();
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  write_row(WriteKind::kPut, kRow);

  ServerNode& late_server = cluster_->servers.back();
  const Epoch term = cluster_->get_view(0).term;
  late_server.start();
  run_for(10s);
  EXPECT_EQ(cluster_->get_view(0).term, term);
  ASSERT_NE(cluster_->find_leader(0), nullptr);
  EXPECT_THAT(cluster_->find_leader(0)->get_status().diverged_servers, testing::ElementsAre(disks.size()));
  restart_cluster_after_power_loss();
  write_row(WriteKind::kPut, kRow);
  EXPECT_EQ(read_row(kRow).put, 3);
  late_server.crash();
  late_server.get_disk().wipe();
}

TEST_F(DivergedHistory, ManyRestartsConfuseNoDiscardedDiskWithAnOldOne) {
  std::vector<DiskSnapshot> disks = copy_disks(*cluster_);
  const auto entries = cluster_->world.metadata.entries;
  restart_cluster_after_power_loss();
  run_for(3s);
  disks.pop_back();
  restore_disks(disks);
  cluster_->world.metadata.entries = entries;
  const size_t old_server = disks.size() - 1;
  for (size_t restart = 0; restart < kMaxBranchCount + 2; ++restart) {
    restore_disks({});
    for (size_t id = 0; id < old_server; ++id) cluster_->servers[id].start();
    std::ranges::for_each(cluster_->coordinators, &Node::start);
    write_row(WriteKind::kPut, kRow);
  }
  cluster_->servers[old_server].start();
  cluster_->servers.back().start();
  run_for(10s);
  EXPECT_THAT(cluster_->find_leader(0)->get_status().diverged_servers, testing::ElementsAre(disks.size()));
  cluster_->servers.back().crash();
  cluster_->servers.back().get_disk().wipe();
}

// An etcd member that was not restored with the others serves the discarded content.
TEST_F(DivergedHistory, NoCoordinatorAdoptsTheMetadataOfADiscardedHistory) {
  const std::vector<DiskSnapshot> disks = copy_disks(*cluster_);
  auto& entries = cluster_->world.metadata.entries;
  const auto copied_entries = entries;
  restart_cluster_after_power_loss();
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(create_table(std::to_string(index)).ok());
  ASSERT_TRUE(run_command(DropTable{table_->spec}).ok());
  restore_disks(disks);
  const auto discarded_entries = std::exchange(entries, copied_entries);
  restart_cluster_after_power_loss();
  write_row(WriteKind::kPut, kRow);
  run_for(5s);

  const auto current_entries = std::exchange(entries, discarded_entries);
  const Epoch discarded_epoch = cluster_->get_view(0).epoch;
  run_for(20s);
  EXPECT_EQ(cluster_->get_view(0).epoch, discarded_epoch);
  entries = current_entries;
  EXPECT_EQ(read_row(kRow).put, 2);
}

}  // namespace
}  // namespace batchstore::simulation
