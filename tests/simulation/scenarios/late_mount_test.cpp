// Servers start once on empty directories, and then with their untouched disks.
#include <numeric>
#include <ranges>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

// The parameter is the number of late servers, of 7.
class LateMount : public Scenario, public ::testing::WithParamInterface<ServerId> {};

TEST_P(LateMount, LosesNoRow) {
  start_cluster({});
  std::vector<int64_t> ids(100);
  std::iota(ids.begin(), ids.end(), 0);
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  std::ranges::for_each(cluster_->servers, &Node::crash);
  std::vector<DiskSnapshot> disks;
  for (ServerId id = 0; id < GetParam(); ++id) {
    disks.push_back(cluster_->servers[id].get_disk().take_snapshot());
    cluster_->servers[id].get_disk().wipe();
  }
  restart_cluster_after_power_loss();
  wait_for_call(start_read(ids, 0, /*timeout=*/5s));  // It may fail, but its history is checked.
  run_for(5s);

  std::ranges::for_each(cluster_->servers, &Node::crash);
  for (ServerId id = 0; id < GetParam(); ++id) cluster_->servers[id].get_disk().restore_snapshot(disks[id]);
  restart_cluster_after_power_loss();
  for (const int64_t id : ids) ASSERT_EQ(read_row(id).put, 1);
}

TEST_P(LateMount, LosesNoWriteThatWasSentMeanwhile) {
  start_cluster({});
  std::vector<int64_t> ids(100);
  std::iota(ids.begin(), ids.end(), 0);
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  run_for(3s);
  std::ranges::for_each(cluster_->servers, &Node::crash);
  const auto unmounted_servers = std::views::iota(ServerId{0}, GetParam());
  std::vector<DiskSnapshot> disks;
  for (const ServerId id : unmounted_servers) {
    disks.push_back(cluster_->servers[id].get_disk().take_snapshot());
    cluster_->servers[id].get_disk().wipe();
  }
  restart_cluster_after_power_loss();
  for (const int64_t id : ids) start_write(WriteKind::kPut, {id}, 0, /*timeout=*/4s);
  run_for(5s);

  std::ranges::for_each(cluster_->servers, &Node::crash);
  for (const ServerId id : unmounted_servers) {
    cluster_->servers[id].get_disk().restore_snapshot(disks[id]);
    cluster_->servers[id].start();
  }
  std::ranges::for_each(cluster_->coordinators, &Node::crash);
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  run_for(3s);
  for (ServerId id = GetParam(); id < cluster_->servers.size(); ++id) cluster_->servers[id].start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  // The fixture checks these reads against the acknowledged writes.
  EXPECT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Servers, LateMount, ::testing::Range<ServerId>(1, 8));

using CheckedDisk = Scenario;

TEST_F(CheckedDisk, CountsInAQuorumAlthoughANewLeaderCannotReachItsServer) {
  start_cluster({.code = "simplex15"});
  write_row(WriteKind::kPut, kRow);
  Node* const leader = cluster_->find_leader(0);
  for (const Node& coordinator : cluster_->coordinators) {
    if (&coordinator != leader)
      cluster_->world.links.block_link(cluster_->servers[6].get_name(), coordinator.get_name());
  }
  leader->crash();
  run_for(1200ms);
  cluster_->world.metadata.is_available = false;
  std::vector<int64_t> ids(100);
  std::iota(ids.begin(), ids.end(), 0);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, ids, 0, /*timeout=*/3s)), ErrorCode::kOk);
  cluster_->world.metadata.is_available = true;
}

}  // namespace
}  // namespace batchstore::simulation
