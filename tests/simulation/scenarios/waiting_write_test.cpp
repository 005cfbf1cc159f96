// Writes that wait at their primary must harm neither their connection nor the writes of other tables.
#include "protocol/replication_messages.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class WaitingWrites : public SnapshotScenario {
 protected:
  // Pauses the writes of source_ until etcd is available again.
  void start_stuck_restore() {
    create_snapshot("empty");
    cluster_->clients[0].start_restore(source_, "empty", 1s, [](const Status&) {});
    wait_until([&] { return cluster_->get_view(0).has_pending_restore(source_.id); });
    refresh_source();
    cluster_->world.metadata.is_available = false;
    run_for(2s);
  }
};

TEST_F(WaitingWrites, KeepTheirConnection) {
  start_cluster({});
  create_source({.row_count = 100, .dimension = 1});
  start_stuck_restore();
  const PendingCall call = start_put(ids_, 1);
  run_for(10s);
  EXPECT_EQ(cluster_->clients[1].get_core().get_statistics().write_retries, 0);
  cluster_->world.metadata.is_available = true;
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
}

TEST_F(WaitingWrites, OfAPausedTableDelayNoOtherTable) {
  start_cluster({.code = "replica3"});
  create_source({.row_count = 1000, .dimension = 4096});
  start_stuck_restore();
  std::vector<PendingCall> calls;
  for (int64_t first_id = 0; first_id < 1000; first_id += 100) {
    calls.push_back(start_put(make_id_range(first_id, 100), 1));
    wait_for_call(calls.back());
  }
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, make_id_range(0, 30), 0, 1s)), ErrorCode::kOk);
  cluster_->world.metadata.is_available = true;
  EXPECT_EQ(put_value({0}, 1), ErrorCode::kOk);
}

TEST_F(WaitingWrites, OfAPausedTableLeaveQueueSpaceToOtherTables) {
  start_cluster({.code = "replica3", .limits = {.queued_write_bytes = 1 << 17}});
  create_source({.row_count = 1000, .dimension = 4096});
  start_stuck_restore();
  const PendingCall call = start_put(make_id_range(0, 1000), 1);
  run_for(1s);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, make_id_range(0, 30), 0, 1s)), ErrorCode::kOk);
  cluster_->world.metadata.is_available = true;
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
}

TEST_F(WaitingWrites, KeepTheirOrderAcrossPauses) {
  start_cluster({.read_budget = 2000, .limits = {.retained_delta_bytes = 1 << 20}}, {.cache_bytes = 0},
                {.row_count = 40000, .dimension = 256});
  create_source({.row_count = 16, .dimension = 1});
  std::vector<PendingCall> calls;
  for (int64_t first_id = 0; first_id < 40000; first_id += 2000) {
    cluster_->add_client({.cache_bytes = 0});
    calls.push_back(
        start_write(WriteKind::kPut, make_id_range(first_id, 2000), cluster_->clients.size() - 1, 8s));
  }
  run_for(2s);
  const PendingCall small_call = start_put(ids_, 1);
  run_for(3s);
  EXPECT_EQ(small_call->value_or(Status{ErrorCode::kTimeout}).code, ErrorCode::kOk);
  for (const PendingCall& call : calls) wait_for_call(call);
}

TEST_F(WaitingWrites, AreResentSoonAfterAPauseOfTheirPrimary) {
  start_cluster({.code = "simplex7,simplex7"});
  cluster_->world.links.get_options().datagram_capacity = 1444;
  write_row(WriteKind::kPut, kRow);
  run_for(100ms);
  intercept_frames(MessageType::kPrepare, FrameAction::kDeliver);
  const PendingCall call = start_write(WriteKind::kPut, {kRow});
  wait_for_interception();
  ServerNode& primary = cluster_->servers[get_plain_server(kRow)];
  primary.pause();
  run_for(20s);
  primary.resume();
  run_for(5s);
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  write_row(WriteKind::kPut, kRow);
  run_for(1s);
  cluster_->set_frame_hook([this](const FrameInfo& info) {
    Prepare prepare;
    const bool is_lost = decode_message(info.frame, prepare) && prepare.is_datagram;
    intercepted_count_ += is_lost ? 1 : 0;
    return is_lost ? FrameAction::kHold : FrameAction::kDeliver;
  });
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, {kRow}, 0, 500ms)), ErrorCode::kOk);
  EXPECT_GT(intercepted_count_, 0);
}

}  // namespace
}  // namespace batchstore::simulation
