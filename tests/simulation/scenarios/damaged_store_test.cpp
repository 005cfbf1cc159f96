// Trap: a disk's files and pages may be of different ages, and a damaged store may be the last copy.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <numeric>
#include <ranges>

#include "placement/placement.h"
#include "protocol/leader_messages.h"
#include "simulation/scenarios/repair_blocker.h"
#include "simulation/scenarios/snapshot_scenario.h"
#include "support/simulated_directory.h"

namespace batchstore::simulation {
namespace {

// Stops the server, and changes its files.
void edit_disk(ServerNode& server, absl::FunctionRef<void(SimulatedDirectory::Entries&)> edit_entries) {
  server.crash();
  auto directory = std::make_shared<SimulatedDirectory>(server.get_disk().take_snapshot()->copy_durably());
  edit_entries(directory->entries);
  server.get_disk().restore_snapshot(directory);
}

class DamagedStore : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({}, {.cache_bytes = 0}, {.row_count = ids_.size(), .dimension = 1024});
    std::iota(ids_.begin(), ids_.end(), 0);
    put_rows_and_checkpoint();
  }

  void put_rows_and_checkpoint() {
    ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids_)), ErrorCode::kOk);
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    run_for(15s);  // An idle store compacts its log.
  }

  void rename_file_on_all_servers(const std::string& old_name, const std::string& new_name) {
    for (ServerNode& server : cluster_->servers) {
      edit_disk(server, [&](auto& entries) { entries[new_name] = entries.extract(old_name).mapped(); });
    }
    std::ranges::for_each(cluster_->servers, &Node::start);
  }

  std::vector<int64_t> ids_ = std::vector<int64_t>(210);
};

// The checks after each test compare all reads, and every stored symbol, with the writes.
TEST_F(DamagedStore, OldSymbolsUnderANewCheckpointAreNeitherServedNorBuiltUpon) {
  ServerNode& server = cluster_->servers[0];
  const DiskSnapshot old_disk = server.get_disk().take_snapshot();
  const std::string name = server.get_disk().list_files("symbols-").at(0);
  put_rows_and_checkpoint();
  edit_disk(server, [&](auto& entries) { entries[name] = old_disk->entries.at(name); });
  server.start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, {ids_.begin(), ids_.begin() + 3})), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(start_read(ids_)), ErrorCode::kOk);
  // Lookups read only the plain symbols. The scrubber must find the others long before its period ends.
  wait_until([&] { return server.get_status().symbols_repaired >= server.get_status().symbol_count; });
}

// A leader of version 0.5.0 commits on the empty stores that its servers open after a rollback.
class RevertedStores : public DamagedStore {
 protected:
  // Leaves a write of kRow in the store of one server, which stays down, and in the replacements of all
  // others. Stops the coordinators. Returns that server.
  ServerNode& revert_other_stores() {
    const ServerId current_holder = get_plain_server(kRow);
    std::vector<DiskSnapshot> originals;
    for (ServerNode& server : cluster_->servers) originals.push_back(server.get_disk().take_snapshot());
    write_row(WriteKind::kPut, kRow);
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    cluster_->servers[current_holder].crash();
    for (ServerId id = 0; id < cluster_->servers.size(); ++id) {
      if (id == current_holder) continue;
      edit_disk(cluster_->servers[id], [&](auto& entries) {
        for (const auto& [name, file] : std::exchange(entries, originals[id]->entries))
          entries[name + ".store1"] = file;
      });
      cluster_->servers[id].start();
    }
    return cluster_->servers[current_holder];
  }

  static constexpr int64_t kRow = 5;
};

TEST_F(RevertedStores, LoseNoWriteThatTheirReplacementsAcknowledged) {
  ServerNode& current_holder = revert_other_stores();
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  run_for(5s);
  current_holder.start();
  EXPECT_EQ(read_row(kRow).put, 2);
}

TEST_F(DamagedStore, LostWritesOfARunningServerAreRepaired) {
  ServerNode& server = cluster_->servers[0];
  while (get_probe_count("storage.stale_slot") == 0) {
    ASSERT_LT(cluster_->world.events.get_time(), 600s);
    const DiskSnapshot old_disk = server.get_disk().take_snapshot();
    put_rows_and_checkpoint();
    server.get_disk().lose_writes(old_disk, "symbols-");
    ASSERT_EQ(wait_for_call(start_write(WriteKind::kAdd, ids_)), ErrorCode::kOk);
    run_for(15s);
  }
  EXPECT_GT(server.get_status().symbols_repaired, 0);
}

TEST_F(DamagedStore, ReturningTheLogFileOfEveryServerRestoresTheRows) {
  const history::RowValue expected_value = read_row(kRow);
  rename_file_on_all_servers("log-1", "moved");
  run_for(10s);
  EXPECT_NE(wait_for_call(start_read({kRow}, 0, 1s)), ErrorCode::kOk);
  rename_file_on_all_servers("moved", "log-1");
  EXPECT_EQ(read_row(kRow), expected_value);
  wait_until([&] { return cluster_->servers[0].get_disk().list_files("checkpoint").size() == 1; });
}

TEST_F(DamagedStore, IsDeletedEarlyOnlyIfItsReplacementNeedsTheSpace) {
  for (const bool has_space : {true, false}) {
    ServerNode& server = cluster_->servers[has_space ? 0 : 1];
    SimulatedDisk& disk = server.get_disk();
    edit_disk(server, [](auto& entries) { entries.erase("log-0"); });
    if (!has_space) disk.get_behavior().capacity_bytes = disk.get_allocated_bytes();
    cluster_->set_frame_hook(make_repair_blocker(server));
    server.start();
    wait_until([&] { return server.get_status().pending_repairs > 0; });
    run_for(3s);
    EXPECT_EQ(disk.list_files("checkpoint").size(), 2);
    cluster_->set_frame_hook(nullptr);
    wait_until([&] { return get_probe_count("catch_up.replaced_store_erased") == (has_space ? 1 : 2); });
    EXPECT_EQ(server.get_status().symbols_repaired >= ids_.size() / 3, has_space);
    EXPECT_EQ(get_probe_count("catch_up.peer_copies_checked"), has_space ? 0 : 1);
    disk.get_behavior() = {};
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    run_for(1s);
    EXPECT_THAT(disk.list_files("checkpoint"), testing::ElementsAre("checkpoint.store1"));
  }
}

TEST_F(DamagedStore, IsReplacedOnALowDiskWhileWritesContinue) {
  ServerNode& server = cluster_->servers[0];
  SimulatedDisk& disk = server.get_disk();
  edit_disk(server, [](auto& entries) { entries.erase("log-0"); });
  disk.get_behavior().capacity_bytes = disk.get_allocated_bytes() + (1200U << 10U);
  server.start();
  EXPECT_LT(measure_slowest_write(20ms, 10s), 500ms);
  EXPECT_EQ(get_probe_count("catch_up.peer_copies_checked"), 1);
  EXPECT_THAT(disk.list_files("checkpoint"), testing::ElementsAre("checkpoint.store1"));
  EXPECT_TRUE(server.get_status().is_serving);
  disk.get_behavior() = {};
}

using GrowingReplacement = SnapshotScenario;

TEST_F(GrowingReplacement, KeepsItsLogSpaceWhileNewRowsAreWrittenDuringTheCheck) {
  start_cluster({});
  create_source({.row_count = 4500, .dimension = 1024});
  ASSERT_EQ(put_value(make_id_range(0, 2400), 1), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_for(15s);
  ServerNode& server = cluster_->servers[0];
  edit_disk(server, [](auto& entries) { entries.erase("log-0"); });
  server.get_disk().get_behavior().capacity_bytes = server.get_disk().get_allocated_bytes() + (2U << 20U);
  intercept_frames(MessageType::kPlanRequestBatch, FrameAction::kReset,
                   server.get_name());  // Stops the check.
  server.start();
  run_for(1s);
  for (int64_t first_id = 2400; first_id < 4500; first_id += 30, run_for(100ms))
    ASSERT_EQ(put_value(make_id_range(first_id, 30), 1), ErrorCode::kOk);
  cluster_->set_frame_hook(nullptr);
  wait_until([&] { return get_probe_count("catch_up.replaced_store_erased") != 0; });
  server.get_disk().get_behavior() = {};
}

// The parameter is the free space in KiB, which is less than a second store needs.
class RebuildOnALowDisk : public SnapshotScenario, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(FreeSpace, RebuildOnALowDisk, testing::Values(1500, 1800, 2100));

TEST_P(RebuildOnALowDisk, LeavesSpaceForTheSymbolsOfItsRunningBatches) {
  start_cluster({});
  create_source({.row_count = 2400, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value({0, 1, 2}, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_for(15s);
  ServerNode& server = cluster_->servers[0];
  SimulatedDisk& disk = server.get_disk();
  edit_disk(server, [](auto& entries) { entries.erase("log-0"); });
  disk.get_behavior().capacity_bytes = disk.get_allocated_bytes() + (GetParam() << 10U);
  intercept_frames(MessageType::kPlanRequestBatch, FrameAction::kReset,
                   server.get_name());  // Stops the repairs.
  server.start();
  run_for(1s);
  restore_snapshot("checkpoint");
  cluster_->set_frame_hook(nullptr);
  EXPECT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_EQ(get_probe_count("storage.job_awaits_space"), 0);
  disk.get_behavior() = {};
}

// The parameter says whether the symbol is a snapshot's.
class LastCopyInDamagedStore : public SnapshotScenario, public testing::WithParamInterface<bool> {};

TEST_P(LastCopyInDamagedStore, IsKeptAlthoughTheRebuildNeedsItsSpace) {
  start_cluster({.code = "replica3"});
  create_source({.row_count = 1, .dimension = 256});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec table = GetParam() ? create_snapshot("first") : source_;
  if (GetParam()) {
    ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  }
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_for(15s);
  for (ServerNode& server : cluster_->servers) {
    server.crash();
    server.start();  // Empties the log, whose replay could repair the damage.
  }
  ServerNode& damaged_server = cluster_->servers[0];
  edit_disk(damaged_server, [](auto& entries) { entries["moved"] = entries.extract("log-0").mapped(); });
  // The peers' index pages stay intact, so that they answer comparisons.
  for (ServerNode& peer : cluster_->servers | std::views::drop(1)) {
    edit_disk(peer, [](auto& entries) {
      for (const auto& [name, inode] : entries) {
        std::array<float, 2> elements{};
        inode->read(128, std::as_writable_bytes(std::span(elements)));
        if (name.starts_with("symbols-") && elements[0] == 1) inode->corrupt_range(128, Buffer(4));
      }
    });
  }
  SimulatedDisk& disk = damaged_server.get_disk();
  disk.get_behavior().capacity_bytes = disk.get_allocated_bytes();
  std::ranges::for_each(cluster_->servers, &Node::start);
  run_for(30s);
  EXPECT_GT(get_probe_count("server.corrupt_symbol_read"), 0);
  EXPECT_EQ(get_probe_count("catch_up.replaced_store_erased"), 0);
  edit_disk(damaged_server, [](auto& entries) { entries["log-0"] = entries.extract("moved").mapped(); });
  disk.get_behavior() = {};
  damaged_server.start();
  EXPECT_THAT(read_values(table), testing::Each(1));
}

INSTANTIATE_TEST_SUITE_P(TableOrSnapshot, LastCopyInDamagedStore, testing::Bool());

// Row 0 of source_ has been written since the snapshot, which therefore has its own symbol.
class RestoreOfACorruptRow : public SnapshotScenario {
 protected:
  void SetUp() override {
    start_cluster({.code = "replica3", .layout_server_count = 5});
    create_source({.row_count = 20, .dimension = 256});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    snapshot_table_ = create_snapshot("checkpoint");
    ASSERT_EQ(put_value({0}, 2), ErrorCode::kOk);
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    run_for(15s);
    restart_cluster_after_power_loss();  // Empties the logs, whose replay could repair the damage.
  }

  // Server 0 does not hold the row.
  void corrupt_row_on_all_replicas() {
    size_t corrupt_symbol_count = 0;
    for (ServerNode& server : cluster_->servers | std::views::drop(1)) {
      edit_disk(server, [&](auto& entries) {
        for (const auto& [name, inode] : entries) {
          std::vector<float> elements(8192);
          inode->read(0, std::as_writable_bytes(std::span(elements)));
          const auto element = std::ranges::find(elements, 2.0F);
          if (!name.starts_with("symbols-") || element == elements.end()) continue;
          inode->corrupt_range(static_cast<size_t>(element - elements.begin()) * sizeof(float), Buffer(4));
          ++corrupt_symbol_count;
        }
      });
    }
    ASSERT_EQ(corrupt_symbol_count, 3);
    std::ranges::for_each(cluster_->servers | std::views::drop(1), &Node::start);
    ASSERT_THAT(read_values(snapshot_table_), testing::Each(1));
  }

  // Dropping the table ends the restore.
  void TearDown() override {
    drop_table(snapshot_table_);
    drop_table(source_);
    EXPECT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
    SnapshotScenario::TearDown();
  }

  TableSpec snapshot_table_;
};

TEST_F(RestoreOfACorruptRow, MakesItReadableAndWritable) {
  corrupt_row_on_all_replicas();
  restore_snapshot(snapshot_table_.name);
  EXPECT_THAT(read_values(source_), testing::Each(1));
  ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  EXPECT_THAT(read_values(source_), testing::Each(3));
}

TEST_F(RestoreOfACorruptRow, LetsAnEvictedServerWithoutThatRowRejoin) {
  const auto get_member_state = [&] { return cluster_->get_view(0).members[0].state; };
  cluster_->servers[0].crash();
  wait_until([&] { return get_member_state() == MemberState::kOut; });
  ASSERT_EQ(put_value(make_id_range(1, 19), 3), ErrorCode::kOk);
  corrupt_row_on_all_replicas();
  restore_snapshot(snapshot_table_.name);
  cluster_->servers[0].start();
  run_for(30s);
  EXPECT_EQ(get_member_state(), MemberState::kInSync);
}

// The snapshot has zeros.
class CorruptRowDuringARestore : public SnapshotScenario,
                                 public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  static bool has_restart() { return std::get<0>(GetParam()); }  // Between the switch and the damage.
  static bool is_coded() { return std::get<1>(GetParam()); }

  // At this read budget, the restore has not copied the last row back when a test reads it.
  void SetUp() override {
    start_cluster({.code = is_coded() ? "simplex7" : "replica3",
                   .read_budget = 40,
                   .limits = {.symbol_cache_bytes = 0}});
    create_source({.row_count = 600, .dimension = 1024});
    create_snapshot("zeros");
    const Placement placement(source_, cluster_->layout->get_parameters());
    for (int64_t first_id = 0; first_id < 600; first_id += 100) {
      // The rest of the last row's stripe stays zero, so that each of its symbols equals the row.
      std::vector<int64_t> ids = make_id_range(first_id, 100);
      std::erase_if(ids, [&](int64_t id) {
        return id != 599 && placement.locate_row(id).stripe == placement.locate_row(599).stripe;
      });
      ASSERT_EQ(put_value(ids, 1), ErrorCode::kOk);
    }
    ids_ = {599};
    ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
    run_for(120s);  // The servers fold the deltas.
    restore_snapshot("zeros");
  }

  // Makes the row unreadable where it is stored with `value`, and returns what a lookup then yields.
  std::optional<float> read_after_damage(float value) {
    if (has_restart()) restart_cluster_after_power_loss();
    size_t damaged_count = 0;
    for (ServerNode& server : cluster_->servers) {
      const DiskSnapshot directory = server.get_disk().take_snapshot();
      for (const auto& [name, inode] : directory->entries) {
        std::vector<float> elements(size_t{1} << 20U);
        inode->read(0, std::as_writable_bytes(std::span(elements)));
        const auto index = static_cast<size_t>(std::ranges::find(elements, value) - elements.begin());
        if (!name.starts_with("symbols-") || index == elements.size()) continue;
        server.get_disk().make_block_unreadable(name, index * sizeof(float) / kBlockBytes);
        ++damaged_count;
      }
    }
    EXPECT_EQ(damaged_count, is_coded() ? 4 : 3);
    std::vector<float> values(source_.options.dimension);
    const auto start_lookup = [&](StatusCallback on_complete) {
      get_core().get_rows(source_, ids_, std::as_writable_bytes(std::span(values)), {}, get_deadline(5s),
                          std::move(on_complete));
    };
    if (!cluster_->run_call<Status>(start_lookup, kCallTimeout).ok()) return std::nullopt;
    return values.front();
  }

  void undo_damage() {
    for (ServerNode& server : cluster_->servers) {
      for (const std::string& name : server.get_disk().list_files())
        server.get_disk().make_blocks_readable(name);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(RestartsAndCodes, CorruptRowDuringARestore,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(CorruptRowDuringARestore, NeverLosesALaterWriteToTheSnapshot) {
  ids_ = {0};
  ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  run_for(15s);
  EXPECT_EQ(read_after_damage(3), std::nullopt);
  undo_damage();
  EXPECT_THAT(read_values(source_), testing::Each(3));
}

// Expected to fail after a restart, since only memory tells that the symbol has had no later write.
TEST_P(CorruptRowDuringARestore, IsReadFromTheSnapshot) {
  const bool is_readable = read_after_damage(2) == 0;
  if (has_restart()) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
    restore_snapshot("zeros");
  }
  EXPECT_THAT(read_values(source_), testing::Each(0));
}

TEST_F(Scenario, RejoinCostIsIndependentOfTheDeclaredTableSize) {
  constexpr int64_t kRowCount = int64_t{1} << 36U;
  start_cluster({}, {.cache_bytes = 0}, {.row_count = kRowCount, .dimension = 256});
  std::vector<int64_t> ids;
  for (int64_t id = kRow; id < kRowCount; id += kRowCount / 101) ids.push_back(id);
  cluster_->servers[0].crash();
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  run_for(10s);
  intercept_frames(MessageType::kDigestRequest, FrameAction::kDeliver);
  cluster_->servers[0].start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_GT(cluster_->servers[0].get_status().symbols_repaired, 0);
  EXPECT_LE(intercepted_count_, 8);  // Two peers get a list, a digest and up to two tag requests each.
}

}  // namespace
}  // namespace batchstore::simulation
