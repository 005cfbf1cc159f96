// Trap: a server counts as a copy although it lacks a snapshot's symbol, or has dropped a delta.
#include <gmock/gmock.h>

#include "placement/placement.h"
#include "protocol/leader_messages.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class SnapshotDurability : public SnapshotScenario {
 protected:
  MemberState get_state(Position position) const { return cluster_->get_view(0).members[position].state; }

  // Returns once the server has been promoted.
  void erase_disk(ServerId id) {
    const Epoch epoch = cluster_->get_view(0).epoch;
    cluster_->servers[id].crash();
    cluster_->servers[id].get_disk().wipe();
    cluster_->servers[id].start();
    wait_until([&] {
      return cluster_->get_view(0).members[id].joined_epoch > epoch && get_state(id) == MemberState::kInSync;
    });
  }

  // Keeps a snapshot unpublished by holding the progress of group 1, and erases servers 0 and 1 of group 0
  // after their symbols have changed.
  void lose_symbols_of_unpublished_snapshot() {
    start_cluster({.layout_server_count = 14});
    create_source({.row_count = 120, .dimension = 4});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    start_snapshot("unpublished");
    wait_until([&] { return cluster_->get_catalog().tables.back().state == TableState::kCut; });
    intercept_frames(MessageType::kProgressReply, FrameAction::kHold);
    const Placement placement(source_, cluster_->layout->get_parameters());
    std::vector<int64_t> ids = ids_;
    std::erase_if(ids, [&](int64_t id) { return placement.locate_row(id).group != 0; });
    ASSERT_EQ(put_value(ids, 2), ErrorCode::kOk);
    for (const ServerId id : {0, 1}) {
      erase_disk(id);
      ASSERT_GT(cluster_->servers[id].get_status().pending_repairs, 0);
    }
    ASSERT_FALSE(snapshot_.has_value());
  }

  void publish_and_check_snapshot() {
    cluster_->set_frame_hook(nullptr);
    const TableSpec snapshot = wait_for_snapshot();
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    // The remaining servers need the symbols of 0 and 1.
    for (const ServerId id : {2, 3, 4}) cluster_->servers[id].crash();
    EXPECT_THAT(read_values(snapshot), testing::Each(1));
  }
};

TEST_F(SnapshotDurability, ARebuiltServerRepairsASnapshotOnceItIsPublished) {
  ASSERT_NO_FATAL_FAILURE(lose_symbols_of_unpublished_snapshot());
  cluster_->servers[0].crash();
  cluster_->servers[0].start();
  run_for(1s);
  publish_and_check_snapshot();
}

TEST_F(SnapshotDurability, ServersThatLackSnapshotSymbolsLimitEvictions) {
  ASSERT_NO_FATAL_FAILURE(lose_symbols_of_unpublished_snapshot());
  cluster_->servers[3].crash();
  run_for(3s);
  EXPECT_EQ(get_state(3), MemberState::kUnreachable);
  cluster_->servers[3].start();
  publish_and_check_snapshot();
}

TEST_F(SnapshotDurability, ANewLeaderEvictsNoServerWhileSilentOnesMayLackSymbols) {
  start_cluster({.timing = {.eviction_timeout = 200ms}});
  create_source({.row_count = 60, .dimension = 4});
  create_snapshot("checkpoint");
  for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.crash();
  for (const ServerId id : {0, 1, 3}) cluster_->servers[id].crash();
  cluster_->coordinators[0].start();
  wait_until([&] { return get_state(0) != MemberState::kInSync; });
  EXPECT_EQ(cluster_->get_view(0).get_positions(MemberState::kOut).size(), 0);
}

TEST_F(SnapshotDurability, ATableGainsNoRowsOrOptimizerStatesBeforeTheSeal) {
  start_cluster({.layout_server_count = 14});
  create_source({.row_count = 60, .dimension = 4});
  intercept_frames(MessageType::kProgressReply, FrameAction::kHold);
  start_snapshot("checkpoint");
  wait_until([&] { return cluster_->get_catalog().tables.back().state == TableState::kCutting; });
  const std::vector<TableSpec> tables = cluster_->get_catalog().tables;
  size_t success_count = 0;
  for (const CatalogCommand& command : std::vector<CatalogCommand>{
           ResizeTable{source_, 1000}, CreateOptimizerState{source_, OptimizerKind::kAdagrad}}) {
    cluster_->clients[1].start_command(command, kCallTimeout, [&](const Result<Catalog>& catalog) {
      success_count += catalog.ok() ? 1 : 0;
    });
  }
  run_for(500ms);
  EXPECT_EQ(cluster_->get_catalog().tables, tables);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_snapshot().options.row_count, 60);
  wait_until([&] { return success_count == 2; });
}

TEST_F(SnapshotDurability, AnUndecodableSnapshotBlocksNoCatchUp) {
  start_cluster({.code = "replica3"});
  create_source({.row_count = 60, .dimension = 4});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    ReadRequest request;
    const bool reads_snapshot = decode_message(info.frame, request) && request.table == snapshot.id;
    return reads_snapshot ? FrameAction::kReset : FrameAction::kDeliver;
  });
  erase_disk(0);
  EXPECT_GT(cluster_->servers[0].get_status().pending_repairs, 0);
  EXPECT_THAT(read_values(source_), testing::Each(2));
  drop_table(snapshot);
  EXPECT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
}

TEST_F(SnapshotDurability, AnInSyncServerCopiesItsSymbolBeforeARepair) {
  start_cluster({.code = "simplex15", .timing = {.eviction_timeout = 20s}});
  write_row(WriteKind::kPut, kRow);
  source_ = table_->spec;
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  create_snapshot("checkpoint");
  std::vector<ServerNode*> holders;  // The first is skipped, and the next two deny having the delta.
  for (const Position position : get_holders(kRow)) {
    if (position != get_plain_server(kRow)) holders.push_back(&cluster_->servers[position]);
  }
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const auto is_sent_to = [&](size_t index) { return info.destination == holders[index]->get_name(); };
    const MessageType type = get_message_type(info.frame);
    const bool is_held = (type == MessageType::kPrepare && is_sent_to(0)) ||
                         (type == MessageType::kDeltaRequest &&
                          (intercepted_count_ == 0 || !(is_sent_to(1) || is_sent_to(2))));
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  write_row(WriteKind::kPut, kRow);
  for (ServerNode* holder : {holders[1], holders[2]}) {
    holder->crash();
    holder->get_disk().wipe();
    holder->start();
  }
  intercepted_count_ = 1;
  wait_until([&] { return holders[0]->get_status().symbols_repaired != 0; });
  cluster_->set_frame_hook(nullptr);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  EXPECT_EQ(holders[0]->get_status().symbols_repaired, 1);
  EXPECT_EQ(holders[0]->get_status().symbol_count, 2);
}

TEST_F(SnapshotDurability, AHolderWithoutTheLastViewOfARestoreAcknowledgesNoDeltaThatItDrops) {
  start_cluster({.code = "replica3", .timing = {.lag_timeout = 2s, .delta_retention = 10s}});
  create_source({.row_count = 1, .dimension = 4});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  const RowLocation row = Placement(source_, cluster_->layout->get_parameters()).locate_row(0);
  const ServerId primary = cluster_->layout->get_plain_position(row.pattern, row.slot);
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    Fence fence;
    const bool is_held = info.destination == cluster_->servers[(primary + 1) % 3].get_name() &&
                         decode_message(info.frame, fence) &&
                         std::ranges::any_of(fence.view.restore_cuts, &RestoreCut::is_final);
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  restore_snapshot("checkpoint");
  const PendingCall put = start_put(ids_, 3);
  run_for(300ms);
  EXPECT_FALSE(put->has_value());
  EXPECT_GT(get_probe_count("server.superseded_prepare_refused"), 0);
  cluster_->set_frame_hook(nullptr);
  ASSERT_EQ(wait_for_call(put), ErrorCode::kOk);
  erase_disk(primary);
  EXPECT_THAT(read_values(source_), testing::Each(3));
}

}  // namespace
}  // namespace batchstore::simulation
