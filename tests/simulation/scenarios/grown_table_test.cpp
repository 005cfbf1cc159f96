// Trap: a table that was created with one row has buckets of one stripe, however large it grows.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class GrownTable : public SnapshotScenario {
 protected:
  void write_grown_table(uint64_t row_count) {
    create_source({.row_count = 1, .dimension = 1});
    ASSERT_TRUE(run_command(ResizeTable{source_, row_count}).ok());
    source_ = *cluster_->get_catalog().find_table(source_.id);
    ids_ = make_id_range(0, row_count);
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    run_for(20s);
  }

  // The checkpoint has one entry for each summary that the store keeps in memory.
  double measure_checkpoint_bytes_per_symbol() {
    ServerNode& server = cluster_->servers[0];
    const uint64_t symbol_count = server.get_status().symbol_count;
    server.crash();
    server.start();  // Writes a checkpoint.
    server.crash();
    const auto files = server.get_disk().open_file_system(cluster_->clients[0].get_process()->get_runtime());
    const uint64_t checkpoint_bytes =
        *files->open_file("checkpoint", OpenMode::kExisting).value()->get_size();
    return static_cast<double>(checkpoint_bytes) / static_cast<double>(symbol_count);
  }
};

// The parameter is slot_map_bytes. The default maps all symbols, and 1 leaves them to index pages.
class GrownTableWithSlotMap : public GrownTable, public testing::WithParamInterface<uint64_t> {
 protected:
  static bool maps_symbols() { return GetParam() == 0; }
  // Omits the 16 bytes of each mapped symbol.
  double measure_summary_bytes_per_symbol() {
    return measure_checkpoint_bytes_per_symbol() - (maps_symbols() ? 16 : 0);
  }
};

INSTANTIATE_TEST_SUITE_P(SlotMapBytes, GrownTableWithSlotMap, testing::Values(0, 1));

TEST_P(GrownTableWithSlotMap, NeedsNoBucketSummaryForEachSymbol) {
  start_cluster({.limits = {.deduplication_capacity = 16, .slot_map_bytes = GetParam()}});
  write_grown_table(60000);
  EXPECT_LT(measure_summary_bytes_per_symbol(), 2);
}

// Expected to fail: a server holds only 3 of every 60 stripes of an extension's bucket.
TEST_P(GrownTableWithSlotMap, NeedsFewBucketSummariesOnManyReplicas) {
  start_cluster({.code = "replica3",
                 .layout_server_count = 60,
                 .limits = {.deduplication_capacity = 16, .slot_map_bytes = GetParam()}});
  write_grown_table(140000);
  const double bytes_per_symbol = measure_summary_bytes_per_symbol();
  EXPECT_LT(bytes_per_symbol, maps_symbols() ? 9 : 8);  // A bucket's slot map has a header.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(bytes_per_symbol, 2), "bytes_per_symbol");
}

TEST_F(GrownTable, ACatchUpRepairsOnlyTheChangedSymbols) {
  start_cluster({});
  write_grown_table(3000);
  cluster_->servers[0].crash();
  run_for(3s);
  ASSERT_EQ(put_value(make_id_range(0, 22), 1), ErrorCode::kOk);  // Eight stripes.
  run_for(3s);
  cluster_->servers[0].start();
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  EXPECT_THAT(cluster_->servers[0].get_status().symbols_repaired, testing::AnyOf(7, 8));
  for (const ServerId id : {1, 2, 3}) cluster_->servers[id].crash();
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

TEST_P(GrownTableWithSlotMap, UnreadableBlocksAreRepaired) {
  start_cluster({.timing = {.scrub_period = 10s}, .limits = {.slot_map_bytes = GetParam()}});
  write_grown_table(3000);
  ServerNode& server = cluster_->servers[0];
  for (const std::string& name : server.get_disk().list_files("symbols-")) {
    for (uint64_t block_index = 0; block_index < 30; block_index += 2)
      server.get_disk().make_block_unreadable(name, block_index);
  }
  run_for(40s);
  EXPECT_EQ(get_probe_count("storage.lost_tags") == 0, maps_symbols());
  const uint64_t corrupt_count = server.get_status().corrupt_symbols;
  EXPECT_GT(corrupt_count, 0);
  run_for(20s);
  EXPECT_EQ(server.get_status().corrupt_symbols, corrupt_count);
  for (const ServerId id : {1, 2, 3}) cluster_->servers[id].crash();
  EXPECT_THAT(read_values(source_), testing::Each(1));
}

}  // namespace
}  // namespace batchstore::simulation
