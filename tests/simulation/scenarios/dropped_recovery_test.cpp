// A drop ends the recovery of a table's undecided rows, for which lookups may be waiting.
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

using DropDuringRecovery = SnapshotScenario;

TEST_F(DropDuringRecovery, AWaitingLookupReturnsNoOutdatedRow) {
  start_cluster({});
  create_source({.row_count = 1, .dimension = 1});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  run_for(1s);
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  intercept_frames(MessageType::kPrepare, FrameAction::kHold);
  restart_cluster_after_power_loss();
  wait_for_interception();
  ASSERT_TRUE(cluster_->find_leader(0)->get_status().has_closed_rows);

  float value = 0;
  const auto lookup = std::make_shared<std::optional<Status>>();
  cluster_->add_client({.cache_bytes = 0});  // The others have connections from before the power loss.
  auto& reader = cluster_->clients.back();
  reader.get_core().get_rows(source_, ids_, std::as_writable_bytes(std::span(&value, 1)), {},
                             reader.get_process()->get_runtime().get_time() + kCallTimeout,
                             [lookup](const Status& status) { *lookup = status; });
  run_for(100ms);
  cluster_->set_frame_hook([](const FrameInfo& info) {  // The servers learn of the drop after the reads.
    const auto type = get_message_type(info.frame);
    return type == MessageType::kPrepare || type == MessageType::kFence ? FrameAction::kHold
                                                                        : FrameAction::kDeliver;
  });
  cluster_->clients[0].start_command(DropTable{source_}, kCallTimeout, [](const Result<Catalog>&) {});
  run_for(300ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(lookup), ErrorCode::kNotFound) << "value " << value;
}

}  // namespace
}  // namespace batchstore::simulation
