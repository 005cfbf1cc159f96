// Trap: writes wait for a long queue of repairs, or add to it faster than it drains.
#include <gmock/gmock.h>

#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class RepairBacklog : public SnapshotScenario {
 protected:
  // Lets server 0 compare digests, but decode no symbol.
  void block_decodes(FrameAction action) {
    cluster_->set_frame_hook([this, action](const FrameInfo& info) {
      const MessageType type = get_message_type(info.frame);
      const bool is_decode = info.source == cluster_->servers[0].get_name() &&
                             (type == MessageType::kReadRequest || type == MessageType::kTransferRequest);
      return is_decode ? action : FrameAction::kDeliver;
    });
  }

  // Server 0 misses a put of `ids`, and cannot repair it.
  void start_endless_catch_up(const std::vector<int64_t>& ids, FrameAction action = FrameAction::kReset) {
    cluster_->servers[0].crash();
    run_for(3s);
    ASSERT_EQ(put_value(ids, 2), ErrorCode::kOk);
    run_for(3s);
    block_decodes(action);
    cluster_->servers[0].start();
    wait_until([&] { return cluster_->servers[0].get_status().pending_repairs != 0; });
    run_for(1s);
  }

  // Afterwards lookups need the symbols of server 0.
  void finish_repairs_and_crash_peers() {
    cluster_->set_frame_hook(nullptr);
    ASSERT_TRUE(cluster_->wait_until_quiescent(10 * kCallTimeout));
    for (const ServerId id : {1, 2, 3}) cluster_->servers[id].crash();
  }
};

TEST_F(RepairBacklog, WritesDoNotWaitForTheSymbolsOfAServerThatCatchesUp) {
  start_cluster({.limits = {.retained_delta_bytes = 1 << 20}});
  create_source({.row_count = 60, .dimension = 1024});
  start_endless_catch_up(ids_);
  for (int count = 0; count < 50; ++count, run_for(20ms)) ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  cluster_->servers[0].lose_power();  // Empties its repair queue.
  cluster_->servers[0].start();
  finish_repairs_and_crash_peers();
  EXPECT_THAT(read_values(source_), testing::Each(3));
}

TEST_F(RepairBacklog, WritesDoNotWaitForTheGapsBetweenFailingRepairs) {
  start_cluster({.limits = {.retained_delta_bytes = 1 << 20}});
  create_source({.row_count = 60, .dimension = 1024});
  start_endless_catch_up(ids_);
  run_for(2s);  // The first attempt fails.
  for (int count = 0; count < 50; ++count, run_for(20ms)) {
    const Duration start_time = cluster_->world.events.get_time();
    ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
    ASSERT_LT(cluster_->world.events.get_time() - start_time, 1s);
  }
  finish_repairs_and_crash_peers();
  EXPECT_THAT(read_values(source_), testing::Each(3));
}

// With symbols in their buckets, the server does not leave its folds to the transfers.
TEST_F(RepairBacklog, WritesDoNotWaitForTheRepairsThatFollowFailingTransfers) {
  start_cluster({.limits = {.retained_delta_bytes = 1 << 20}});
  create_source({.row_count = 60, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  run_for(5s);
  start_endless_catch_up(ids_, FrameAction::kHold);
  for (int count = 0; count < 250; ++count, run_for(20ms)) {
    const Duration start_time = cluster_->world.events.get_time();
    ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
    ASSERT_LT(cluster_->world.events.get_time() - start_time, 1s);
  }
  EXPECT_GT(get_probe_count("server.fold_found_gap"), 0);
  finish_repairs_and_crash_peers();
  EXPECT_THAT(read_values(source_), testing::Each(3));
}

TEST_F(RepairBacklog, ACatchUpOnALowDiskEnds) {
  start_cluster({});
  create_source({.row_count = 60, .dimension = 1024});
  cluster_->servers[0].get_disk().get_behavior().capacity_bytes = uint64_t{16} << 20U;
  start_endless_catch_up(ids_);
  for (int count = 0; count < 100; ++count, run_for(20ms)) ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  finish_repairs_and_crash_peers();
  EXPECT_THAT(read_values(source_), testing::Each(3));
}

TEST_F(RepairBacklog, AServerThatCatchesUpCopiesItsCurrentSymbolsToSnapshots) {
  start_cluster({});
  create_source({.row_count = 600, .dimension = 4});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  start_endless_catch_up(make_id_range(0, 7));
  ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  run_for(3s);
  EXPECT_LE(cluster_->servers[0].get_status().pending_repairs, 14);
  finish_repairs_and_crash_peers();
  EXPECT_THAT(read_values(snapshot), testing::Each(1));
}

TEST_F(RepairBacklog, QueuedRestoresOfOneSnapshotShareTheirCopying) {
  start_cluster({.read_budget = 200});
  create_source({.row_count = 3000, .dimension = 4});
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  const ServerStatus initial = cluster_->servers[0].get_status();
  for (int count = 0; count < 5; ++count) {
    ASSERT_EQ(put_value({0, 1}, 2), ErrorCode::kOk);
    restore_snapshot("checkpoint");
  }
  run_for(80s);
  // A pass takes one token for each symbol of the table and of the snapshot.
  EXPECT_LT(cluster_->servers[0].get_status().maintenance_tokens - initial.maintenance_tokens,
            3 * initial.symbol_count);
  EXPECT_THAT(read_values(source_), testing::Each(0));
}

}  // namespace
}  // namespace batchstore::simulation
