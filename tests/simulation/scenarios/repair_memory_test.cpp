// The decoded symbols of several buckets with unreadable index pages exceed RepairInstaller's memory limit.
#include "placement/placement.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

// The parameter is slot_map_bytes. The default maps all symbols, so that the blocks have slots instead of
// index pages.
class RepairMemory : public SnapshotScenario, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(SlotMapBytes, RepairMemory, testing::Values(0, 1));

TEST_P(RepairMemory, UnreadableIndexPagesOfSeveralTablesWithLargeRowsAreRepaired) {
  constexpr size_t kRowCount = 12'288;
  start_cluster({.code = "replica3", .limits = {.slot_map_bytes = GetParam()}});
  std::vector<std::pair<TableSpec, int64_t>> first_rows;
  for (const char* name : {"first", "second", "third", "fourth"}) {
    const auto start_creation = [&](TableCallback on_complete) {
      cluster_->clients[0].start_creation(name, {.row_count = kRowCount, .dimension = 16'384}, kCallTimeout,
                                          std::move(on_complete));
    };
    source_ = *cluster_->run_call<Result<TableSpec>>(start_creation, kCallTimeout);
    const Placement placement(source_, cluster_->layout->get_parameters());
    ids_ = make_id_range(0, kRowCount);
    std::erase_if(ids_, [&](int64_t id) { return placement.locate_row(id).stripe >= kMaxBucketStripes; });
    ASSERT_EQ(placement.get_bucket_stripes(), kMaxBucketStripes);
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    first_rows.emplace_back(source_, ids_.front());
  }
  run_for(20s);
  restart_cluster_after_power_loss();
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  ServerNode& server = cluster_->servers[0];
  server.crash();
  // The index page of a full bucket follows its first 128 slots.
  const uint64_t first_block_index = GetParam() == 0 ? 0 : 2048;
  for (const std::string& name : server.get_disk().list_files("symbols-")) {
    for (uint64_t block_index = first_block_index; block_index < first_block_index + 24; ++block_index)
      server.get_disk().make_block_unreadable(name, block_index);
  }
  server.start();
  run_for(5s);
  for (const auto& [table, id] : first_rows) {
    source_ = table;
    start_put({id}, 2);
  }
  run_for(30s);
  EXPECT_GE(get_probe_count(GetParam() == 0 ? "storage.read_error" : "storage.lost_tags"), 4);
  for (const auto& [table, id] : first_rows) {
    ids_ = {id};
    EXPECT_EQ(read_values(table), std::vector<float>(table.options.dimension, 2));
  }
  EXPECT_EQ(server.get_status().pending_repairs, 0);
}

}  // namespace
}  // namespace batchstore::simulation
