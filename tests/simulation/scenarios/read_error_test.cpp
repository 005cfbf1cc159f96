// Trap: a server takes a failed read for corruption, and discards or overwrites intact symbols.
#include <gmock/gmock.h>

#include "placement/placement.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class ReadError : public SnapshotScenario {
 protected:
  void set_read_error_probability(double probability) {
    for (ServerNode& server : cluster_->servers)
      server.get_disk().get_behavior().read_error_probability = probability;
  }

  // Afterwards all symbols are in their files, and none is cached.
  void fold_and_restart() {
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    run_for(20s);
    restart_cluster_after_power_loss();
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  }

  void end_read_errors_gradually() {
    for (const double probability : {1.0, 0.7, 0.4, 0.0}) {
      set_read_error_probability(probability);
      run_for(2s);
    }
  }

  std::vector<int64_t> list_ids_of_even_stripes(bool is_even) const {
    const Placement placement(source_, cluster_->layout->get_parameters());
    std::vector<int64_t> ids = ids_;
    std::erase_if(ids, [&](int64_t id) { return (placement.locate_row(id).stripe % 2 == 0) != is_even; });
    return ids;
  }
};

TEST_F(ReadError, RepairsOnAllServersKeepTheSymbolsThatASnapshotShares) {
  start_cluster({.limits = {.symbol_cache_bytes = 65536}});
  create_source({.row_count = 600, .dimension = 256});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  fold_and_restart();
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  end_read_errors_gradually();
  EXPECT_THAT(read_values(source_), testing::Each(2));
  EXPECT_THAT(read_values(snapshot), testing::Each(1));
}

TEST_F(ReadError, AServerWithoutPeersRecoversAtTheSpeedOfItsDisk) {
  start_cluster({.code = "replica1", .layout_server_count = 1});
  create_source({.row_count = 3000, .dimension = 4});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  fold_and_restart();
  const ServerNode& server = cluster_->servers[0];
  set_read_error_probability(1);
  start_put({0}, 1);
  wait_until([&] { return server.get_status().pending_repairs >= 2000; });
  set_read_error_probability(0);
  run_for(2 * cluster_->config.timing.get_settle_timeout() + 2s);
  EXPECT_EQ(server.get_status().pending_repairs, 0);
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

TEST_F(ReadError, FoldsOnAllServersKeepTheSymbolsOfAnUnreadableIndexPage) {
  start_cluster({});
  create_source({.row_count = 3000, .dimension = 4});
  ASSERT_EQ(put_value(list_ids_of_even_stripes(true), 1), ErrorCode::kOk);
  fold_and_restart();
  ASSERT_EQ(put_value(list_ids_of_even_stripes(false), 1), ErrorCode::kOk);
  end_read_errors_gradually();
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

TEST_F(ReadError, ARestoreOutlastsReadErrorsOnAllServers) {
  start_cluster({});
  create_source({.row_count = 600, .dimension = 4});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  fold_and_restart();
  set_read_error_probability(1);
  restore_snapshot("checkpoint");
  drop_table(snapshot);
  end_read_errors_gradually();
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

TEST_F(ReadError, TheLastHolderFinishesItsRepairsAndItsRestoreFromItsOwnDisk) {
  start_cluster({.code = "replica1"});
  create_source({.row_count = 60, .dimension = 4});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  fold_and_restart();
  set_read_error_probability(1);
  restore_snapshot("checkpoint");
  drop_table(snapshot);
  end_read_errors_gradually();
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_for(1s);
  EXPECT_EQ(cluster_->servers[0].get_status().symbol_count, ids_.size());
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

// A repair batch has installed some decoded symbols, and still reads the others from its own disk.
TEST_F(ReadError, ARestoreReplacesTheSymbolsOfAnUnfinishedRepair) {
  start_cluster({.timing = {.scrub_period = 5s}, .limits = {.symbol_cache_bytes = 65536}});
  create_source({.row_count = 450, .dimension = 2048});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  fold_and_restart();
  read_values(source_);  // Caches the index pages.
  const auto set_read_delay = [&](Duration delay) {
    for (ServerNode& server : cluster_->servers) {
      server.get_disk().get_behavior().cache_miss_probability = 1;
      server.get_disk().get_behavior().read_job_delay = delay;
    }
  };
  set_read_error_probability(0.8);
  run_for(3s);
  set_read_delay(600ms);
  const uint64_t probe_count = get_probe_count("server.partial_decode_awaits_own_disk");
  wait_until([&] { return get_probe_count("server.partial_decode_awaits_own_disk") > probe_count + 8; });
  run_for(20ms);
  set_read_error_probability(0);
  set_read_delay({});
  restore_snapshot("checkpoint");
  run_for(5s);
  drop_table(snapshot);
  EXPECT_EQ(get_eviction_count(), 0);
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

// The parameter is the size of the slot map, which takes none, some or all of the symbols.
class PermanentReadError : public ReadError, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(SlotMapBytes, PermanentReadError, testing::Values(1, 2048, 1 << 20));

TEST_P(PermanentReadError, UnreadableSlotsAndIndexPagesAreRepaired) {
  start_cluster({.timing = {.scrub_period = 10s}, .limits = {.slot_map_bytes = GetParam()}});
  create_source({.row_count = 3000, .dimension = 4});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  fold_and_restart();
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  ServerNode& server = cluster_->servers[0];
  server.crash();
  for (const std::string& name : server.get_disk().list_files("symbols-")) {
    for (uint64_t block_index = 0; block_index < 20; block_index += 2)
      server.get_disk().make_block_unreadable(name, block_index);
  }
  server.start();
  run_for(40s);
  ASSERT_EQ(get_probe_count("server.stopped_by_disk_failure"), 0);
  EXPECT_GT(server.get_status().corrupt_symbols, 0);
  EXPECT_EQ(get_probe_count("storage.lost_tags") > 0, GetParam() < 1 << 20);
  const uint64_t corrupt_count = server.get_status().corrupt_symbols;
  run_for(20s);
  EXPECT_EQ(server.get_status().corrupt_symbols, corrupt_count);
  EXPECT_EQ(server.get_status().pending_repairs, 0);
  for (const ServerId id : {1, 2, 3}) cluster_->servers[id].crash();
  EXPECT_THAT(read_values(source_), testing::Each(2));
  EXPECT_THAT(read_values(snapshot), testing::Each(1));
}

// The repair begins with a stripe beyond the snapshot's end, which no peer can decode.
TEST_F(ReadError, AnUnreadableIndexPageOfASnapshotIsRepairedAfterItsTableHasGrown) {
  constexpr int64_t kSnapshotRowCount = 42;
  start_cluster({.limits = {.symbol_cache_bytes = 0}});
  create_source({.row_count = 9, .dimension = 16});
  ASSERT_TRUE(run_command(ResizeTable{source_, kSnapshotRowCount}).ok());  // Its new stripes share a page.
  refresh_source();
  ids_ = make_id_range(0, kSnapshotRowCount);
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_TRUE(run_command(ResizeTable{source_, 2 * kSnapshotRowCount}).ok());
  refresh_source();
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  fold_and_restart();
  run_for(5s);  // Each table's first scrub follows the restart.
  ServerNode& server = cluster_->servers[0];
  for (const std::string& name : server.get_disk().list_files("symbols-"))
    server.get_disk().make_block_unreadable(name, 0);
  const LayoutParameters& parameters = cluster_->layout->get_parameters();
  std::vector<int64_t> later_ids = make_id_range(0, source_.options.row_count);
  std::erase_if(later_ids, [&](int64_t id) {
    return Placement(source_, parameters).locate_row(id).stripe <
           Placement(snapshot, parameters).get_stripe_count();
  });
  ASSERT_EQ(put_value(later_ids, 2), ErrorCode::kOk);
  run_for(40s);
  EXPECT_GT(get_probe_count("server.snapshot_stripe_zeroed"), 0);
  EXPECT_EQ(server.get_status().pending_repairs, 0);
  for (const ServerId id : {1, 2, 3}) cluster_->servers[id].crash();
  EXPECT_THAT(read_values(snapshot), testing::Each(1));
}

}  // namespace
}  // namespace batchstore::simulation
