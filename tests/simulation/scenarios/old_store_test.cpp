// Old copies are put back on more than f servers. They serve nothing, and stay intact, until they are
// adopted.
#include <gmock/gmock.h>

#include <numeric>
#include <regex>

#include "simulation/scenarios/catalog_scenario.h"
#include "simulation/scenarios/cold_copy.h"

namespace batchstore::simulation {
namespace {

using testing::HasSubstr;

class OldStores : public CatalogScenario {
 protected:
  // Writes kRow once, and copies all disks.
  void start_group(uint32_t spare_count, const std::string& code = "replica3") {
    ClusterOptions options{.code = code, .spares_per_group = spare_count};
    if (spare_count != 0) options.timing.replacement_delay = 1s;
    start_cluster(options);
    write_row(WriteKind::kPut, kRow);
    run_for(5s);
    copy_cluster();
  }

  void copy_cluster() {
    disks_ = copy_disks(*cluster_);
    copied_tables_ = cluster_->tables;
    copied_epoch_ = cluster_->get_view(0).epoch;
  }

  void evict_server(ServerId server) {
    cluster_->servers[server].crash();
    run_for(10s);
  }

  std::vector<ServerId> list_servers() const {
    std::vector<ServerId> servers(cluster_->servers.size());
    std::iota(servers.begin(), servers.end(), 0);
    return servers;
  }

  // Crashes `servers`, and exchanges their disks with their entries in disks_.
  void exchange_disks(const std::vector<ServerId>& servers) {
    for (const ServerId server : servers) {
      cluster_->servers[server].crash();
      SimulatedDisk& disk = cluster_->servers[server].get_disk();
      disk.restore_snapshot(std::exchange(disks_[server], disk.take_snapshot()));
    }
  }

  void crash_nodes() {
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    std::ranges::for_each(cluster_->servers, &Node::crash);
  }

  void start_nodes() {
    cluster_->world.metadata.is_available = true;
    std::ranges::for_each(cluster_->servers, &Node::start);
    std::ranges::for_each(cluster_->coordinators, &Node::start);
  }

  void expect_refusal() {
    EXPECT_EQ(wait_for_call(start_read({kRow}, 0, /*timeout=*/8s)), ErrorCode::kUnavailable);
    std::string errors;
    for (const CoordinatorNode& coordinator : cluster_->coordinators)
      errors += coordinator.get_status().metadata_error;
    EXPECT_THAT(errors, HasSubstr("adopt-copy"));
    for (const ServerNode& server : cluster_->servers) EXPECT_TRUE(server.get_old_stores().empty());
  }

  void adopt_disks() {
    ASSERT_EQ(adopt_copy(*cluster_), absl::OkStatus());
    reopen_copied_tables();
  }

  void reopen_copied_tables() {
    cluster_->tables = copied_tables_;
    table_ = &cluster_->tables.front();
    table_->spec = *cluster_->get_catalog().find_table(table_->spec.id);
  }

  void expect_adoption() {
    adopt_disks();
    EXPECT_EQ(read_row(kRow).put, 1);
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  }

  // Writes kRow again without etcd, so that only the coordinators have a record of it.
  void write_without_etcd() {
    cluster_->world.metadata.is_available = false;
    write_row(WriteKind::kPut, kRow);
  }

  std::vector<DiskSnapshot> disks_;
  std::deque<RecordedTable> copied_tables_;
  Epoch copied_epoch_ = 0;
};

class AllOldStores : public OldStores, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override { start_group(/*spare_count=*/0, GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(Codes, AllOldStores, testing::Values("replica3", "simplex7", "simplex15"));

TEST_P(AllOldStores, HideNoWriteThatWasAcknowledgedJustBeforeACrash) {
  write_without_etcd();
  crash_nodes();
  exchange_disks(list_servers());
  start_nodes();
  expect_refusal();
  // The views now have the stamps too.
  std::ranges::for_each(cluster_->coordinators, &CoordinatorNode::erase_log_stamps);
  start_nodes();
  expect_refusal();
  expect_adoption();
}

TEST_P(AllOldStores, AreRefusedByALeaderThatHasKeptRunning) {
  write_without_etcd();
  exchange_disks(list_servers());
  start_nodes();
  expect_refusal();
  exchange_disks(list_servers());
  start_nodes();
  EXPECT_EQ(read_row(kRow).put, 2);
}

TEST_P(AllOldStores, StayInPlaceAlthoughOneServerHasBeenEvicted) {
  write_row(WriteKind::kPut, kRow);
  run_for(2s);
  evict_server(0);
  crash_nodes();
  exchange_disks(list_servers());
  start_nodes();
  expect_refusal();
  expect_adoption();
}

TEST_P(AllOldStores, AreRefusedIfTheStandbyStartsFirst) {
  CoordinatorNode* const leader = cluster_->find_leader(0);
  write_without_etcd();
  crash_nodes();
  exchange_disks(list_servers());
  start_nodes();
  leader->crash();
  run_for(800ms);
  leader->start();
  expect_refusal();
  expect_adoption();
}

TEST_P(AllOldStores, AreRefusedAfterAGracefulStopAlthoughTheLeadersHostIsLost) {
  CoordinatorNode* const leader = cluster_->find_leader(0);
  write_without_etcd();
  for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.begin_shutdown();
  run_for(1s);
  leader->erase_log_stamps();
  exchange_disks(list_servers());
  start_nodes();
  leader->crash();
  expect_refusal();
  expect_adoption();
}

TEST_P(AllOldStores, AreRefusedTogetherWithTheirEtcdInEachHistory) {
  const auto entries = cluster_->world.metadata.entries;
  const std::vector<DiskSnapshot> copies = disks_;
  restart_cluster_after_power_loss();
  for (int round = 0; round < 2; ++round) {
    write_row(WriteKind::kPut, kRow);
    run_for(2s);
    crash_nodes();
    disks_ = copies;
    exchange_disks(list_servers());
    cluster_->world.metadata.entries = entries;
    start_nodes();
    expect_refusal();
    EXPECT_EQ(cluster_->get_view(0).epoch, copied_epoch_);
    expect_adoption();
  }
}

// The parameter is the seed, which chooses the layout, the writes and the instants of the copy and the crash.
class RandomOldStores : public OldStores, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    seed_ = GetParam();
    start_cluster({.code = std::array{"replica3", "simplex7", "simplex15"}.at(seed_ % 3)});
    cluster_->world.metadata.is_available = false;
    write_rows();
    copy_cluster();
    write_rows();
  }

  void write_rows() {
    Random& random = cluster_->world.events.get_random();
    for (uint64_t count = random.draw_integer(1, 6); count > 0; --count) {
      run_for(random.draw_log_duration(1us, 300ms));
      std::vector<PendingCall> calls;
      for (uint64_t index = random.draw_integer(1, 4); index > 0; --index)
        calls.push_back(
            start_write(WriteKind::kAdd, {static_cast<int64_t>(random.draw_index(20))}, index % 2));
      for (const PendingCall& call : calls) ASSERT_EQ(wait_for_call(call), ErrorCode::kOk);
    }
  }

  void expect_no_outdated_row() {
    exchange_disks(list_servers());
    start_nodes();
    // The fixture checks the rows that these return against the acknowledged writes.
    std::vector<PendingCall> reads;
    for (int64_t id = 0; id < 20; ++id) reads.push_back(start_read({id}, 0, /*timeout=*/5s));
    const auto is_refused = [&](const PendingCall& read) { return wait_for_call(read) != ErrorCode::kOk; };
    EXPECT_GT(std::ranges::count_if(reads, is_refused), 0);
  }

  void expect_all_rows() {
    for (int64_t id = 0; id < 20; ++id) read_row(id);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomOldStores, testing::Range(1, 121));

TEST_P(RandomOldStores, ServeNoOutdatedRow) {
  crash_nodes();
  expect_no_outdated_row();
  adopt_disks();
  expect_all_rows();
}

TEST_P(RandomOldStores, DoNotResultFromPowerLossesDuringWrites) {
  cluster_->world.metadata.is_available = true;
  for (int round = 0; round < 4; ++round) {
    for (int64_t id = 0; id < 20; ++id) {
      start_write(WriteKind::kAdd, {id}, id % 2);
      run_for(cluster_->world.events.get_random().draw_log_duration(1us, 2ms));
    }
    // The coordinators' files keep their latest stamps, which is the strictest case.
    std::ranges::for_each(cluster_->servers, &Node::lose_power);
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    start_nodes();
    expect_all_rows();
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  }
  EXPECT_EQ(get_probe_count("server.old_store_refused_fence"), 0);
  for (const ServerNode& server : cluster_->servers) EXPECT_TRUE(server.get_old_stores().empty());
}

// That leader changes the stores of the holders that the lost writes have skipped.
TEST_P(RandomOldStores, AreAdoptedWholeOrRefusedUnderALeaderThatHasKeptRunning) {
  const std::vector<DiskSnapshot> copies = disks_;
  expect_no_outdated_row();
  absl::Status status = adopt_copy(*cluster_);
  for (int attempt = 0; attempt < 2 && !status.ok(); ++attempt) {
    // Both refusals end their last list with the servers that need their copies again.
    const std::string message(status.message());
    const std::string names = message.substr(message.rfind(':'));
    disks_ = copies;
    for (const ServerId server : list_servers()) {
      if (std::regex_search(names, std::regex(cluster_->servers[server].get_name() + "\\b")))
        exchange_disks({server});
    }
    std::ranges::for_each(cluster_->servers, &Node::start);
    status = adopt_copy(*cluster_);
  }
  ASSERT_EQ(status, absl::OkStatus());
  reopen_copied_tables();
  expect_all_rows();
}

TEST_F(OldStores, TakeNoWriteFromBeforeTheirAdoption) {
  start_group(/*spare_count=*/0);
  crash_nodes();
  const PendingCall write = start_write(WriteKind::kPut, {kRow});
  exchange_disks(list_servers());
  std::ranges::for_each(cluster_->servers, &Node::start);
  ASSERT_EQ(adopt_copy(*cluster_), absl::OkStatus());
  EXPECT_NE(wait_for_call(write), ErrorCode::kOk);
  EXPECT_EQ(read_row(kRow).put, 1);
}

TEST_F(OldStores, AreNotRebuiltAlthoughTheirTablesHaveBeenDropped) {
  start_group(/*spare_count=*/0);
  ASSERT_TRUE(run_command(DropTable{table_->spec}).ok());
  run_for(1s);
  crash_nodes();
  exchange_disks(list_servers());
  start_nodes();
  run_for(10s);
  EXPECT_THAT(cluster_->find_leader(0)->get_status().metadata_error, HasSubstr("adopt-copy"));
  expect_adoption();
}

TEST_F(OldStores, AreRefusedAfterSparesTookAllPositions) {
  start_group(/*spare_count=*/3);
  for (const ServerId server : {0, 1, 2}) evict_server(server);
  ASSERT_EQ(cluster_->get_view(0).members[2].server, 5);
  write_row(WriteKind::kPut, kRow);
  crash_nodes();
  exchange_disks(list_servers());
  start_nodes();
  EXPECT_EQ(wait_for_call(start_read({kRow}, 0, /*timeout=*/8s)), ErrorCode::kUnavailable);
  EXPECT_THAT(adopt_copy(*cluster_).ToString(), HasSubstr("have no data, but a later view"));
  crash_nodes();
  for (const ServerId server : {3, 4, 5}) cluster_->servers[server].get_disk().wipe();
  std::ranges::for_each(cluster_->servers, &Node::start);
  expect_adoption();
}

TEST_F(OldStores, OfAMajorityAreMovedAsideIfOneReplicaIsCurrent) {
  start_group(/*spare_count=*/0);
  write_row(WriteKind::kPut, kRow);
  crash_nodes();
  exchange_disks({0, 1});
  start_nodes();
  EXPECT_EQ(read_row(kRow).put, 2);
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));

  crash_nodes();
  for (const ServerId server : {0, 1}) {
    ASSERT_EQ(cluster_->servers[server].get_old_stores().size(), 1);
    disks_[server] = cluster_->servers[server].get_old_stores().front();
  }
  exchange_disks({0, 1});
  cluster_->servers[2].get_disk().wipe();
  std::ranges::for_each(cluster_->servers, &Node::start);
  expect_adoption();
}

TEST_F(OldStores, OfAnEvictedServerAreMovedAsideAtItsReturn) {
  start_group(/*spare_count=*/0);
  write_row(WriteKind::kPut, kRow);
  evict_server(0);
  exchange_disks({0});
  start_nodes();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_EQ(cluster_->servers[0].get_old_stores().size(), 1);
}

// The disk of server 0 is the same in the copy and now, so it is only outdated.
TEST_F(OldStores, AreMovedAsideBesideAServerThatHasNotRunSinceTheCopy) {
  start_group(/*spare_count=*/0);
  evict_server(0);
  write_row(WriteKind::kPut, kRow);
  crash_nodes();
  exchange_disks({0, 1});
  start_nodes();
  EXPECT_EQ(read_row(kRow).put, 2);
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_TRUE(cluster_->servers[0].get_old_stores().empty());
  EXPECT_EQ(cluster_->servers[1].get_old_stores().size(), 1);
}

TEST_F(OldStores, OfFormerMembersSurviveTheRebuildOfTheFormerSpares) {
  start_group(/*spare_count=*/2);
  for (const ServerId server : {0, 1}) evict_server(server);
  write_row(WriteKind::kPut, kRow);
  crash_nodes();
  exchange_disks({0, 1, 3, 4});
  start_nodes();
  EXPECT_EQ(read_row(kRow).put, 2);
  crash_nodes();
  for (const ServerId server : {2, 3, 4}) cluster_->servers[server].get_disk().wipe();
  std::ranges::for_each(cluster_->servers, &Node::start);
  expect_adoption();
}

TEST_F(OldStores, OfAServerThatMissedTheAdoptionAreMovedAside) {
  start_group(/*spare_count=*/0);
  write_row(WriteKind::kPut, kRow);
  crash_nodes();
  exchange_disks({0, 1});
  for (const ServerId server : {0, 1}) cluster_->servers[server].start();
  adopt_disks();
  cluster_->servers[2].start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_EQ(cluster_->servers[2].get_old_stores().size(), 1);
  EXPECT_EQ(read_row(kRow).put, 1);
}

// A spare has the position of server 0, and two members restart with empty disks. The parameter says whether
// server 0 runs.
class LostDiskMajority : public OldStores, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(FormerMember, LostDiskMajority, testing::Bool());

TEST_P(LostDiskMajority, IsRebuilt) {
  start_group(/*spare_count=*/1);
  evict_server(0);
  write_row(WriteKind::kPut, kRow);
  run_for(5s);
  crash_nodes();
  for (const ServerId server : {1, 2}) cluster_->servers[server].get_disk().wipe();
  start_nodes();
  if (!GetParam()) cluster_->servers[0].crash();
  EXPECT_EQ(read_row(kRow).put, 2);
  EXPECT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
}

}  // namespace
}  // namespace batchstore::simulation
