// Trap: all disks of a group fill together, and freeing them needs running servers.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <numeric>
#include <ranges>

#include "simulation/scenarios/repair_blocker.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class FullDisk : public SnapshotScenario {
 protected:
  static constexpr uint64_t kCapacityBytes = uint64_t{8} << 20U;
  static constexpr TableOptions kLargeOptions{.row_count = 2400, .dimension = 4096};  // 13 MB per server.

  void SetUp() override {
    start_cluster({});
    write_row(WriteKind::kPut, kRow);
  }

  void set_disk_capacities(uint64_t capacity_bytes) {
    for (ServerNode& server : cluster_->servers)
      server.get_disk().get_behavior().capacity_bytes = capacity_bytes;
  }

  void shrink_all_disks() {
    set_disk_capacities(kCapacityBytes);
    run_for(2s);
  }

  // Returns the number of rows of table_ that were written before the first error, and that error.
  std::pair<int64_t, ErrorCode> put_rows_until_error() {
    std::vector<int64_t> ids(20);
    for (int64_t row_count = 0;; row_count += std::ssize(ids)) {
      std::iota(ids.begin(), ids.end(), row_count);
      const ErrorCode code = wait_for_call(start_write(WriteKind::kPut, ids));
      if (code != ErrorCode::kOk) return {row_count, code};
    }
  }
};

TEST_F(FullDisk, RefusesWritesButServesReadsRestartsAndDrops) {
  shrink_all_disks();
  ClientNode& client = cluster_->clients[0];
  const auto spec = cluster_->run_call<Result<TableSpec>>(
      [&](TableCallback on_complete) {
        client.start_creation("large", kLargeOptions, kCallTimeout, std::move(on_complete));
      },
      kCallTimeout);
  RecordedTable* const small_table = std::exchange(table_, &cluster_->add_table(*spec));
  const auto [row_count, code] = put_rows_until_error();
  ASSERT_EQ(code, ErrorCode::kDiskFull);
  EXPECT_GT(cluster_->servers[0].get_status().symbol_count * get_row_bytes(kLargeOptions),
            kCapacityBytes * 3 / 4);
  EXPECT_EQ(get_eviction_count(), 0);

  restart_cluster_after_power_loss();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_EQ(wait_for_call(start_read({0, row_count - 1})), ErrorCode::kOk);
  table_->may_be_dropped = true;
  const auto start_drop = [&](auto on_complete) {
    client.start_command(DropTable{*spec}, kCallTimeout, std::move(on_complete));
  };
  EXPECT_TRUE(cluster_->run_call<Result<Catalog>>(start_drop, kCallTimeout).ok());
  run_for(1s);
  table_ = small_table;
  write_row(WriteKind::kAdd, kRow);
  EXPECT_EQ(get_probe_count("server.stopped_by_disk_failure"), 0);
}

// Expected to fail: the leader evicts a full member only while at most f are low or full.
TEST_F(FullDisk, OfOneServerFailsNoWriteWhileTheOthersAreLow) {
  shrink_all_disks();
  run_for(20s);
  for (ServerNode& server : cluster_->servers)
    server.get_disk().get_behavior().capacity_bytes -= server.get_status().disk_writable_bytes - 100'000;
  run_for(3s);
  for (ServerNode& server : cluster_->servers) ASSERT_EQ(server.get_status().disk_state, DiskState::kLow);
  SimulatedDisk& full_disk = cluster_->servers[get_plain_server(kRow)].get_disk();
  full_disk.get_behavior().capacity_bytes = full_disk.get_allocated_bytes();
  run_for(3s);
  const ErrorCode code = wait_for_call(start_write(WriteKind::kPut, {kRow}));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "ErrorCode::kOk");
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
}

// A write waits for the eviction, and names the full disk if its timeout expires first.
TEST_F(FullDisk, OfOneServerFailsNoWriteDuringAShortEtcdOutage) {
  cluster_->world.metadata.is_available = false;
  SimulatedDisk& full_disk = cluster_->servers[get_plain_server(kRow)].get_disk();
  full_disk.get_behavior().capacity_bytes = full_disk.get_allocated_bytes();
  run_for(3s);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, {kRow}, 0, 1s)), ErrorCode::kDiskFull);
  const PendingCall write = start_write(WriteKind::kPut, {kRow});
  run_for(1s);
  cluster_->world.metadata.is_available = true;
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  run_for(5s);
  write_row(WriteKind::kPut, kRow);
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
}

// Expected to fail: the server's log and checkpoints exhaust its reserve, and it stays evicted.
TEST_F(FullDisk, ALowServerCatchesUpUnderBulkWrites) {
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  run_for(20s);
  ServerNode& server = cluster_->servers[0];
  SimulatedDisk& disk = server.get_disk();
  disk.get_behavior().capacity_bytes = disk.get_allocated_bytes() + (2000U << 10U);
  server.crash();
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  server.start();
  for (int64_t count = 0; count < 100; ++count, run_for(5ms))
    ASSERT_EQ(put_value(make_id_range(count % 6 * 100, 100), 2), ErrorCode::kOk);
  run_for(40s);
  const MemberState state = cluster_->get_view(0).members[0].state;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, MemberState::kInSync), "MemberState::kInSync");
  disk.get_behavior() = {};
}

TEST_F(FullDisk, CountsTheCopiesThatSnapshotsNeed) {
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  std::vector<TableSpec> snapshots;
  for (int index = 0; index < 24; ++index) snapshots.push_back(create_snapshot(std::to_string(index)));
  shrink_all_disks();
  EXPECT_EQ(put_value(ids_, 2), ErrorCode::kDiskFull);
  restart_cluster_after_power_loss();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_THAT(read_values(snapshots.front()), testing::Each(1));
  EXPECT_THAT(read_values(source_), testing::Each(testing::AnyOf(1, 2)));

  restore_snapshot(snapshots.back().name);
  for (const TableSpec& snapshot : snapshots) drop_table(snapshot);
  run_for(2s);
  EXPECT_THAT(read_values(source_), testing::Each(1));
  EXPECT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  EXPECT_EQ(get_probe_count("server.stopped_by_disk_failure"), 0);
}

TEST_F(FullDisk, FreesARestoredSnapshotAtItsDrop) {
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_for(15s);  // An idle store compacts its log.
  std::vector<uint64_t> capacities;
  for (ServerNode& server : cluster_->servers)
    capacities.push_back(server.get_disk().get_behavior().capacity_bytes =
                             server.get_disk().get_allocated_bytes());
  run_for(2s);
  restore_snapshot(snapshot.name);
  drop_table(snapshot);
  run_for(20s);
  const uint64_t snapshot_bytes = ids_.size() / 3 * get_row_bytes(source_.options);
  for (ServerId id = 0; id < cluster_->layout->get_parameters().position_count; ++id)
    EXPECT_LT(cluster_->servers[id].get_disk().get_allocated_bytes(), capacities[id] - snapshot_bytes / 2);
  EXPECT_THAT(read_values(source_), testing::Each(1));
  EXPECT_EQ(get_probe_count("server.stopped_by_disk_failure"), 0);
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
}

// All disks are full, and the servers are copying a dropped snapshot over its table.
class SlowRestore : public SnapshotScenario {
 protected:
  void SetUp() override {
    start_cluster({.read_budget = 100});
    create_source({.row_count = 1200, .dimension = 1024});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    const TableSpec snapshot = create_snapshot("checkpoint");
    ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    run_for(15s);
    for (ServerNode& server : cluster_->servers)
      server.get_disk().get_behavior().capacity_bytes = server.get_disk().get_allocated_bytes();
    run_for(2s);
    restore_snapshot(snapshot.name);
    drop_table(snapshot);
  }
};

TEST_F(SlowRestore, EndsOnAServerThatHasRejoinedAndNeedsRepairs) {
  ServerNode& server = cluster_->servers[0];
  const uint64_t allocated_bytes = server.get_disk().get_allocated_bytes();
  server.crash();
  run_for(3s);
  server.start();
  wait_until([&] { return server.get_disk().get_allocated_bytes() < allocated_bytes * 3 / 4; });
  EXPECT_THAT(read_values(source_), testing::Each(1));
  for (ServerNode& other : cluster_->servers) other.get_disk().get_behavior() = {};
}

TEST_F(SlowRestore, LeavesItsSnapshotsSpaceToAServerThatMissedItsEviction) {
  ServerNode& server = cluster_->servers[0];
  run_for(200ms);  // The server has logged the drop.
  server.crash();
  for (ServerNode& other : cluster_->servers | std::views::drop(1))
    other.get_disk().get_behavior().capacity_bytes = DiskBehavior{}.capacity_bytes;
  run_for(10s);
  server.start();
  wait_until([&] { return cluster_->get_view(0).members[0].state == MemberState::kInSync; });
  EXPECT_THAT(read_values(source_), testing::Each(1));
  server.get_disk().get_behavior() = {};
}

TEST_F(SlowRestore, LeavesItsSnapshotsSpaceToAServerThatIsEvictedForAFullDisk) {
  for (ServerNode& server : cluster_->servers | std::views::drop(1))
    server.get_disk().get_behavior().capacity_bytes = DiskBehavior{}.capacity_bytes;
  wait_until([&] { return cluster_->get_view(0).members[0].state == MemberState::kOut; });
  EXPECT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

TEST_F(FullDisk, KeepsItsHeadroomFromTheRepairsOfATableThatIsNotRestored) {
  create_source({.row_count = 3, .dimension = 1});
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec restored = source_;
  ServerNode& server = cluster_->servers[0];
  run_for(20s);
  const std::vector<std::string> earlier_names = server.get_disk().list_files("symbols-");
  source_ = run_command(CreateTable{"large", {.row_count = 2400, .dimension = 1024}})->tables.back();
  ASSERT_EQ(put_value(make_id_range(0, 2400), 1), ErrorCode::kOk);
  restart_with_blocked_repairs(*cluster_, server, earlier_names);
  ids_ = make_id_range(0, 2400);
  read_values(source_);  // Finds the damage.
  run_for(20s);
  for (ServerNode& other : cluster_->servers)
    other.get_disk().get_behavior().capacity_bytes = other.get_disk().get_allocated_bytes() + (100U << 10U);
  run_for(5s);
  cluster_->set_frame_hook(nullptr);
  run_for(3s);
  const uint64_t repaired_count = server.get_status().symbols_repaired;
  ASSERT_GT(server.get_status().pending_repairs, 0);
  source_ = restored;
  DiskBehavior& behavior = server.get_disk().get_behavior();
  behavior.cache_miss_probability = 1;
  behavior.read_job_delay = 60ms;  // The restore lasts until a heartbeat starts the repairs.
  restore_snapshot("checkpoint");
  run_for(5s);
  EXPECT_LE(server.get_status().symbols_repaired, repaired_count + restored.options.row_count);
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
}

TEST_F(FullDisk, KeepsItsHeadroomFromTheTransfersOfATableThatIsNotRestored) {
  create_source({.row_count = 3, .dimension = 1});
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec restored = source_;
  ServerNode& server = cluster_->servers[0];
  server.crash();
  source_ = run_command(CreateTable{"large", {.row_count = 2400, .dimension = 1024}})->tables.back();
  ASSERT_EQ(put_value(make_id_range(0, 2400), 1), ErrorCode::kOk);
  cluster_->set_frame_hook(make_repair_blocker(server));
  server.start();
  run_for(20s);
  for (ServerNode& other : cluster_->servers)
    other.get_disk().get_behavior().capacity_bytes = other.get_disk().get_allocated_bytes() + (100U << 10U);
  run_for(5s);
  cluster_->set_frame_hook(nullptr);
  run_for(3s);
  const uint64_t repaired_count = server.get_status().symbols_repaired;
  EXPECT_EQ(repaired_count, 0);
  ASSERT_GT(server.get_status().pending_repairs, 0);
  source_ = restored;
  restore_snapshot("checkpoint");
  run_for(5s);
  EXPECT_LE(server.get_status().symbols_repaired, repaired_count + restored.options.row_count);
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
}

TEST_F(FullDisk, ReportsNoMissingSymbolForTheReadErrorsThatItCannotRepair) {
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  for (int count = 0; count < 2; ++count, run_for(15s))
    restart_cluster_after_power_loss();  // Empties the caches.
  for (ServerNode& server : cluster_->servers)
    server.get_disk().get_behavior().capacity_bytes = server.get_disk().get_allocated_bytes();
  run_for(2s);
  ServerNode& server = cluster_->servers[0];
  server.get_disk().get_behavior().read_error_probability = 1;
  EXPECT_THAT(read_values(source_), testing::Each(1));
  server.get_disk().get_behavior().read_error_probability = 0;
  run_for(5s);
  ASSERT_GT(server.get_status().pending_repairs, 0);
  EXPECT_EQ(server.get_status().missing_symbols.size(), 0);
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
}

TEST_F(FullDisk, ReportsItsCorruptSymbolsAsMissing) {
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  for (int count = 0; count < 2; ++count, run_for(15s))
    restart_cluster_after_power_loss();  // Empties the caches.
  for (ServerNode& server : cluster_->servers)
    server.get_disk().get_behavior().capacity_bytes = server.get_disk().get_allocated_bytes();
  run_for(2s);
  ServerNode& server = cluster_->servers[0];
  for (int count = 0; count < 20; ++count) server.get_disk().flip_random_bit("symbols-");
  EXPECT_THAT(read_values(source_), testing::Each(1));
  run_for(5s);
  ASSERT_GT(server.get_status().pending_repairs, 0);
  EXPECT_GT(server.get_status().missing_symbols.size(), 0);
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
}

// Expected to fail: the count of failed reads is never reset, so the full server lists no symbol.
TEST_F(FullDisk, ReportsItsCorruptSymbolsAfterAnEarlierReadError) {
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  for (int count = 0; count < 2; ++count, run_for(15s))
    restart_cluster_after_power_loss();  // Empties the caches.
  ServerNode& server = cluster_->servers[0];
  server.get_disk().get_behavior().read_error_probability = 1;
  ids_.resize(30);  // The other rows stay uncached.
  EXPECT_THAT(read_values(source_), testing::Each(1));
  server.get_disk().get_behavior().read_error_probability = 0;
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_for(15s);
  ASSERT_EQ(server.get_status().pending_repairs, 0);

  for (ServerNode& other : cluster_->servers)
    other.get_disk().get_behavior().capacity_bytes = other.get_disk().get_allocated_bytes();
  run_for(2s);
  for (int count = 0; count < 20; ++count) server.get_disk().flip_random_bit("symbols-");
  ids_ = make_id_range(0, source_.options.row_count);
  EXPECT_THAT(read_values(source_), testing::Each(1));
  run_for(5s);
  ASSERT_GT(server.get_status().pending_repairs, 0);
  const size_t missing_symbol_count = server.get_status().missing_symbols.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(missing_symbol_count, 0), "missing_symbol_count");
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
}

TEST_F(FullDisk, PostponesTheFoldsWhoseCopiesNoLongerFit) {
  create_source({.row_count = 300, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  std::vector<TableSpec> snapshots;
  for (int index = 0; index < 24; ++index) snapshots.push_back(create_snapshot(std::to_string(index)));
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  shrink_all_disks();
  run_for(3s);
  EXPECT_GT(get_probe_count("snapshot.fold_awaits_space"), 0);
  EXPECT_EQ(put_value(ids_, 3), ErrorCode::kDiskFull);
  EXPECT_THAT(read_values(source_), testing::Each(2));
  EXPECT_THAT(read_values(snapshots.front()), testing::Each(1));
  for (const TableSpec& snapshot : snapshots) drop_table(snapshot);
  EXPECT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  EXPECT_EQ(get_probe_count("server.stopped_by_disk_failure"), 0);
}

TEST_F(FullDisk, FailsOneLargePutWithoutStoppingAServer) {
  shrink_all_disks();
  create_source(kLargeOptions);
  EXPECT_EQ(put_value(ids_, 1), ErrorCode::kDiskFull);
  EXPECT_EQ(get_probe_count("server.stopped_by_disk_failure"), 0);
}

TEST_F(FullDisk, RefusesAnOversizedImportBeforeItStoresASymbol) {
  shrink_all_disks();
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    ImportRequest request;
    intercepted_count_ += decode_message(info.frame, request) ? request.runs.size() : 0;
    return FrameAction::kDeliver;
  });
  const auto spec = cluster_->run_call<Result<TableSpec>>(
      [&](TableCallback on_complete) {
        cluster_->clients[0].start_import("large", kLargeOptions, std::move(on_complete));
      },
      kCallTimeout);
  EXPECT_EQ(spec.get_status().code, ErrorCode::kDiskFull);
  EXPECT_THAT(spec.get_status().message, testing::HasSubstr("too little free disk space"));
  EXPECT_EQ(intercepted_count_, 0);
}

// Another program takes all space at once, and also whatever the reserves release.
TEST_F(FullDisk, WithExhaustedReservesServesReadsAndResumesWhenSpaceReturns) {
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  set_disk_capacities(0);
  EXPECT_NE(put_value(ids_, 2), ErrorCode::kOk);
  run_for(20s);
  EXPECT_GT(get_probe_count("storage.job_awaits_space"), 0);
  EXPECT_THAT(read_values(source_), testing::Each(testing::AnyOf(1, 2)));
  EXPECT_EQ(put_value(ids_, 3), ErrorCode::kDiskFull);

  set_disk_capacities(DiskBehavior{}.capacity_bytes);
  run_for(2s);
  EXPECT_EQ(put_value(ids_, 4), ErrorCode::kOk);
  EXPECT_EQ(get_eviction_count(), 0);
  restart_cluster_after_power_loss();
  EXPECT_THAT(read_values(source_), testing::Each(4));
}

TEST_F(FullDisk, DelaysOnlyTheStartOfAnEmptyServerAndLosesNoAcknowledgedWrite) {
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  set_disk_capacities(0);
  run_for(20s);
  restart_cluster_after_power_loss();
  run_for(5s);
  EXPECT_EQ(get_probe_count("server.start_awaits_space"), 0);
  cluster_->servers[0].crash();
  cluster_->servers[0].get_disk().wipe();
  cluster_->servers[0].start();
  run_for(5s);
  EXPECT_GT(get_probe_count("server.start_awaits_space"), 0);
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

// A failed sync may have discarded the data, so repeating it could acknowledge a write that is not durable.
TEST_F(FullDisk, ThatFailsSyncsStopsServersWhichRestartWithEveryAcknowledgedWrite) {
  const auto set_sync_failures = [&](bool fails_syncs) {
    for (ServerNode& server : cluster_->servers) server.get_disk().get_behavior().fails_syncs = fails_syncs;
  };
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  shrink_all_disks();
  set_sync_failures(true);
  EXPECT_NE(put_value(ids_, 2), ErrorCode::kOk);
  EXPECT_EQ(get_probe_count("server.stopped_by_disk_failure"), cluster_->servers.size());
  std::ranges::for_each(cluster_->servers, &Node::start);  // These starts fail in their first sync.
  run_for(1s);

  set_sync_failures(false);
  for (ServerNode& server : cluster_->servers)
    server.get_disk().get_behavior().capacity_bytes = server.get_disk().get_allocated_bytes();
  std::ranges::for_each(cluster_->servers, &Node::start);
  run_for(2s);
  set_disk_capacities(DiskBehavior{}.capacity_bytes);
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  const auto values = read_values(source_);
  EXPECT_THAT(values, testing::Each(testing::AnyOf(1, 2)));
  restart_cluster_after_power_loss();
  EXPECT_EQ(read_values(source_), values);
  EXPECT_EQ(get_probe_count("storage.damaged_store_kept"), 0);
}

TEST_F(FullDisk, OfOneServerFailsNoWrite) {
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  server.get_disk().get_behavior().capacity_bytes = server.get_disk().get_allocated_bytes();
  for (int count = 0; count < 500; ++count, run_for(10ms)) write_row(WriteKind::kAdd, kRow);
  EXPECT_EQ(get_eviction_count(), 1);
  EXPECT_EQ(server.get_status().disk_state, DiskState::kFull);
  server.get_disk().get_behavior() = {};
  EXPECT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_EQ(get_probe_count("server.stopped_by_disk_failure"), 0);
}

TEST_F(FullDisk, OfAWipedServerFailsNoWriteIfItShutsDownBeforeItsDemotion) {
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  server.crash();
  server.get_disk().wipe();
  server.get_disk().get_behavior().capacity_bytes = 900U << 10U;
  server.start();
  run_for(40ms);
  server.begin_shutdown();
  std::vector<PendingCall> writes;
  for (int count = 0; count < 100; ++count, run_for(5ms))
    writes.push_back(start_write(WriteKind::kAdd, {kRow}));
  for (const PendingCall& write : writes) ASSERT_EQ(wait_for_call(write), ErrorCode::kOk);
  server.get_disk().get_behavior() = {};
}

}  // namespace
}  // namespace batchstore::simulation
