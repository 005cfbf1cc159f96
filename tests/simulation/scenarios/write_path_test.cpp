// The messages, round trips and folds that a write costs.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class WritePath : public Scenario {
 protected:
  void set_network_delay(Duration delay) {
    NetworkOptions& options = cluster_->world.links.get_options();
    options.min_delay = options.max_delay = delay;
  }

  // Returns simulated time.
  Duration measure_put(int64_t id) {
    const Duration start_time = cluster_->world.events.get_time();
    write_row(WriteKind::kPut, id);
    return cluster_->world.events.get_time() - start_time;
  }
};

TEST_F(WritePath, FirstWriteOpensNoPeerLink) {
  start_cluster({});
  write_row(WriteKind::kPut, list_stripe_neighbors(kRow).front());  // Gives the client a commit index.
  read_row(kRow);                                                   // Connects it to the primary.
  run_for(500ms);
  set_network_delay(10ms);
  EXPECT_LT(measure_put(kRow), 70ms);  // Round trips to the primary, the holders and the leader.
}

TEST_F(WritePath, ConcurrentWritesOfOneRowShareAPreparePerMergeInterval) {
  start_cluster({.code = "replica14"});
  const ServerNode& primary = cluster_->servers[get_plain_server(kRow)];
  std::vector<PendingCall> adds;
  for (int count = 0; count < 350; ++count, run_for(200us))
    adds.push_back(start_write(WriteKind::kAdd, {kRow}));
  for (const PendingCall& add : adds) EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_LE(primary.get_status().deltas_prepared, 22);  // 70 ms at 3.5 ms per batch.
  read_row(kRow);
}

TEST_F(WritePath, SequentialWritesAreNotDelayed) {
  start_cluster({.code = "replica14"});
  for (int count = 0; count < 20; ++count) write_row(WriteKind::kPut, kRow);
  EXPECT_LT(measure_put(kRow), 3ms);
  EXPECT_EQ(get_probe_count("primary.batch_delayed_to_merge"), 0);
}

TEST_F(WritePath, FoldsWaitWhileSyncsAreSlow) {
  start_cluster({});
  ServerNode& holder = cluster_->servers[get_plain_server(kRow)];
  const auto write_for_five_seconds = [&] {
    for (int count = 0; count < 50; ++count, run_for(100ms)) write_row(WriteKind::kPut, kRow);
    return holder.get_status().retained_delta_bytes / get_row_bytes(table_->spec.options);
  };
  holder.get_disk().get_behavior() = {.min_delay = 20ms, .max_delay = 20ms};
  EXPECT_GE(write_for_five_seconds(), 50);
  holder.get_disk().get_behavior() = {};
  EXPECT_LT(write_for_five_seconds(), 35);
}

using HalfOpenConnection = Scenario;

TEST_F(HalfOpenConnection, DoesNotDelayAWriteWhosePrimaryRestartsBeforeItsEviction) {
  start_cluster({});
  ServerNode& primary = cluster_->servers[get_plain_server(kRow)];
  intercept_frames(MessageType::kPrepare, FrameAction::kHold);
  const PendingCall put = start_write(WriteKind::kPut, {kRow});
  wait_for_interception();
  primary.lose_power();
  primary.start();
  cluster_->set_frame_hook(nullptr);
  run_for(1s);  // A silent connection is closed after 2 to 4 s.
  EXPECT_TRUE(put->has_value());
  EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
}

}  // namespace
}  // namespace batchstore::simulation
