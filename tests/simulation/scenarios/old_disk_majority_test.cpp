// A group of three restarts, and the disks of a majority are older than etcd expects.
#include <gtest/gtest-spi.h>

#include "protocol/leader_messages.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class OldDiskMajority : public Scenario {
 protected:
  // Writes kRow once, and copies all disks.
  void start_group(uint32_t spare_count, const std::string& code = "replica3") {
    ClusterOptions options{.code = code, .spares_per_group = spare_count};
    if (spare_count != 0) options.timing.replacement_delay = 1s;
    start_cluster(options);
    write_row(WriteKind::kPut, kRow);
    run_for(5s);
    for (ServerNode& server : cluster_->servers) disks_.push_back(server.get_disk().take_snapshot());
  }

  void evict_server(ServerId server) {
    cluster_->servers[server].crash();
    run_for(10s);
  }

  // Exchanges the disks of `servers` with their entries in disks_, and restarts all nodes. Returns whether a
  // coordinator has stored a view since.
  bool restart_with_exchanged_disks(const std::vector<ServerId>& servers) {
    run_for(5s);
    const Epoch epoch = cluster_->get_view(0).epoch;
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    for (ServerId server = 0; server < cluster_->servers.size(); ++server) {
      if (server != running_server_) cluster_->servers[server].crash();
    }
    for (const ServerId server : servers) {
      SimulatedDisk& disk = cluster_->servers[server].get_disk();
      disk.restore_snapshot(std::exchange(disks_[server], disk.take_snapshot()));
    }
    std::ranges::for_each(cluster_->coordinators, &Node::start);
    if (!early_servers_.empty()) {
      for (const ServerId server : early_servers_) cluster_->servers[server].start();
      run_for(3s);
    }
    std::ranges::for_each(cluster_->servers, &Node::start);
    run_for(10s);
    return cluster_->get_view(0).epoch != epoch;
  }

  void expect_copy_refused(const std::vector<ServerId>& servers) {
    write_row(WriteKind::kPut, kRow);
    EXPECT_FALSE(restart_with_exchanged_disks(servers));
    EXPECT_TRUE(restart_with_exchanged_disks(servers));
    EXPECT_EQ(read_row(kRow).put, 2);
  }

  std::vector<DiskSnapshot> disks_;
  std::optional<ServerId> running_server_;  // It is not restarted.
  std::vector<ServerId> early_servers_;     // They restart 3 s before the others.
};

TEST_F(OldDiskMajority, ColdCopyIsRefusedAfterSparesTookTwoPositions) {
  start_group(/*spare_count=*/2);
  for (const ServerId server : {0, 1}) evict_server(server);
  ASSERT_EQ(cluster_->get_view(0).members[1].server, 4);
  expect_copy_refused({0, 1, 2, 3, 4});
}

TEST_F(OldDiskMajority, ColdCopyIsRefusedIfTheFormerSparesStartFirst) {
  start_group(/*spare_count=*/2);
  for (const ServerId server : {0, 1}) evict_server(server);
  early_servers_ = {3, 4};
  expect_copy_refused({0, 1, 2, 3, 4});
}

TEST_F(OldDiskMajority, ColdCopyIsRefusedIfTheFormerSparesStartFirstWithARebuiltMember) {
  start_group(/*spare_count=*/2);
  for (const ServerId server : {0, 1}) evict_server(server);
  cluster_->servers[2].crash();
  cluster_->servers[2].get_disk().wipe();
  cluster_->servers[2].start();
  run_for(10s);
  ASSERT_NE(cluster_->get_view(0).members[2].rebuilt_epoch, 0);
  early_servers_ = {2, 3, 4};
  expect_copy_refused({0, 1, 2, 3, 4});
}

TEST_F(OldDiskMajority, ColdCopyOnFormerMembersIsRefusedAlthoughOneReplicaIsCurrent) {
  start_group(/*spare_count=*/2);
  for (const ServerId server : {0, 1}) evict_server(server);
  expect_copy_refused({0, 1, 3, 4});
}

TEST_F(OldDiskMajority, ColdCopyOnFormerMembersIsRefusedIfTheyStartLate) {
  start_group(/*spare_count=*/2);
  for (const ServerId server : {0, 1}) evict_server(server);
  early_servers_ = {2, 3, 4};
  expect_copy_refused({0, 1, 3, 4});
}

TEST_F(OldDiskMajority, ColdCopyIsRefusedAlthoughOneMemberKeepsRunning) {
  start_group(/*spare_count=*/0);
  running_server_ = 2;
  expect_copy_refused({0, 1});
}

TEST_F(OldDiskMajority, ColdCopyIsRefusedIfARunningMemberCompletesTheFirstMajority) {
  start_group(/*spare_count=*/0, "simplex7");
  running_server_ = 6;
  early_servers_ = {0, 1, 2};
  expect_copy_refused({0, 1, 2, 3, 4, 5});
}

TEST_F(OldDiskMajority, EmptiedDisksDoNotWaitForARemovedServer) {
  start_group(/*spare_count=*/1);
  ClusterConfig config = cluster_->config;
  config.servers.back().is_removed = true;
  std::ranges::for_each(cluster_->coordinators, &Node::crash);
  for (size_t server = 0; server < 3; ++server) {
    cluster_->servers[server].crash();
    disks_[server] = cluster_->servers[server].get_disk().take_snapshot();
    cluster_->servers[server].get_disk().wipe();
    cluster_->servers[server].start();
  }
  for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.restart_with_config(config);
  run_for(10s);
  EXPECT_NE(cluster_->find_leader(0), nullptr);
  for (CoordinatorNode& coordinator : cluster_->coordinators)
    coordinator.restart_with_config(cluster_->config);
  restart_with_exchanged_disks({0, 1, 2});
}

// Overwrites a probe reply with that of a server of 0.5.0, padded with an unknown field.
FrameAction remove_later_probe_fields(const FrameInfo& info) {
  LeaderProbeReply reply;
  if (!decode_message(info.frame, reply) || reply.complete_index == 0) return FrameAction::kDeliver;
  const size_t body_size = encode_protobuf(reply).size();
  reply.lineage = {};
  reply.complete_index = 0;
  Buffer body = encode_protobuf(reply);
  // The tag of field 100, and its length.
  for (const size_t value : {size_t{0xA2}, size_t{0x06}, body_size - body.size() - 3})
    body.push_back(static_cast<std::byte>(value));
  body.resize(body_size);
  std::ranges::copy(body, const_cast<std::byte*>(info.frame.last(body_size).data()));
  return FrameAction::kDeliver;
}

TEST_F(OldDiskMajority, OneEmptiedDiskBesideServersOfTheEarlierReleaseAwaitsNoSpare) {
  start_group(/*spare_count=*/1);
  std::ranges::for_each(cluster_->coordinators, &Node::crash);
  std::ranges::for_each(cluster_->servers, &Node::crash);
  cluster_->servers[0].get_disk().wipe();
  cluster_->set_frame_hook(remove_later_probe_fields);
  for (const ServerId server : {0, 1, 2}) cluster_->servers[server].start();
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  run_for(10s);
  EXPECT_NE(cluster_->find_leader(0), nullptr);
  cluster_->set_frame_hook(nullptr);
}

TEST_F(OldDiskMajority, ColdCopyIsRefusedAfterSparesTookAllPositions) {
  start_group(/*spare_count=*/3);
  for (const ServerId server : {0, 1, 2}) evict_server(server);
  ASSERT_EQ(cluster_->get_view(0).members[2].server, 5);
  expect_copy_refused({0, 1, 2, 3, 4, 5});
}

TEST_F(OldDiskMajority, ColdCopyIsRefusedAfterItsServersWereEvictedWithTheirDisks) {
  start_group(/*spare_count=*/0);
  for (const ServerId server : {0, 1}) {
    evict_server(server);
    cluster_->servers[server].start();
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  }
  expect_copy_refused({0, 1});
}

TEST_F(OldDiskMajority, LateMountsCatchUpAfterTheirServersWereEvicted) {
  start_group(/*spare_count=*/0);
  for (const ServerId server : {0, 1}) {
    evict_server(server);
    cluster_->servers[server].get_disk().wipe();
    cluster_->servers[server].start();
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  }
  write_row(WriteKind::kPut, kRow);
  EXPECT_TRUE(restart_with_exchanged_disks({0, 1}));
  EXPECT_EQ(read_row(kRow).put, 2);
}

TEST_F(OldDiskMajority, OneOldDiskCatchesUpWhileAnotherServerIsEvicted) {
  start_group(/*spare_count=*/0);
  evict_server(0);
  write_row(WriteKind::kPut, kRow);
  EXPECT_TRUE(restart_with_exchanged_disks({1}));
  EXPECT_EQ(read_row(kRow).put, 2);
}

// Expected to fail. Server 0 has not run since the copy, so all disks equal those of the previous test.
TEST_F(OldDiskMajority, ColdCopyIsRefusedIfOneOfItsServersHasNotRunSince) {
  start_group(/*spare_count=*/0);
  evict_server(0);
  write_row(WriteKind::kPut, kRow);
  const bool has_stored_view = restart_with_exchanged_disks({0, 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_stored_view), "has_stored_view");
}

// Expected to fail. The two servers that answer are in the state of one lost disk beside a current one.
TEST_F(OldDiskMajority, ColdCopyIsRefusedIfOnlyAFormerSpareAndACurrentReplicaAnswer) {
  start_group(/*spare_count=*/2);
  for (const ServerId server : {0, 1}) evict_server(server);
  early_servers_ = {2, 3};
  const bool has_stored_view = restart_with_exchanged_disks({0, 1, 3, 4});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_stored_view), "has_stored_view");
}

// A spare has the position of server 0, and two members restart with empty disks.
class LostDiskMajority : public OldDiskMajority {
 protected:
  void SetUp() override {
    start_group(/*spare_count=*/1);
    evict_server(0);
    write_row(WriteKind::kPut, kRow);
    run_for(5s);
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    std::ranges::for_each(cluster_->servers, &Node::crash);
    for (const ServerId server : {1, 2}) cluster_->servers[server].get_disk().wipe();
  }

  // Starts `servers` and the coordinators, and returns whether the group gets a leader.
  bool start_nodes(const std::vector<ServerId>& servers) {
    for (const ServerId server : servers) cluster_->servers[server].start();
    std::ranges::for_each(cluster_->coordinators, &Node::start);
    run_for(10s);
    return cluster_->find_leader(0) != nullptr;
  }
};

// Expected to fail, since the silent server may hold a cold copy. The error's remedy must work.
TEST_F(LostDiskMajority, RebuildsWhileAFormerMemberIsDown) {
  const bool has_leader = start_nodes({1, 2, 3});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
  const std::string error = cluster_->coordinators[0].get_status().metadata_error;
  EXPECT_NE(error.find(cluster_->config.servers[0].name), std::string::npos) << error;
  cluster_->servers[1].crash();
  run_for(10s);
  cluster_->servers[1].start();
  EXPECT_EQ(read_row(kRow).put, 2);
}

// Expected to fail, since that data may be a cold copy. The error's remedy must work.
TEST_F(LostDiskMajority, RebuildsWhileAFormerMemberHasData) {
  const bool has_leader = start_nodes({0, 1, 2, 3});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
  cluster_->servers[0].crash();
  cluster_->servers[0].get_disk().wipe();
  cluster_->servers[0].start();
  EXPECT_EQ(read_row(kRow).put, 2);
}

}  // namespace
}  // namespace batchstore::simulation
