// Writes that a fault stalls: their effect on other rows, and their order relative to a restore.
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

constexpr size_t kRowCount = 12000;

class StalledWrites : public SnapshotScenario {
 protected:
  // Stops etcd and one holder of kRow. Of the rows with the primary of kRow, stalled_ids_ have that holder,
  // and writable_ids_ do not.
  void start_cluster_without_evictions(uint64_t queued_write_bytes = Limits{}.queued_write_bytes) {
    Limits limits{.skipped_holder_percent = 0};
    limits.queued_write_bytes = queued_write_bytes;
    start_cluster({.code = "simplex3,simplex3", .limits = limits}, {.cache_bytes = 0},
                  {.row_count = kRowCount, .dimension = 4096});
    const ServerId primary = get_plain_server(kRow);
    PositionSet holders = get_holders(kRow);
    holders.erase(primary);
    failed_holder_ = *holders.begin();
    for (const int64_t id : make_id_range(0, kRowCount)) {
      if (get_plain_server(id) == primary)
        (get_holders(id).contains(failed_holder_) ? stalled_ids_ : writable_ids_).push_back(id);
    }
    ASSERT_GE(stalled_ids_.size(), 270);  // 128 rows fill the primary's replication capacity.
    ASSERT_GE(writable_ids_.size(), 16);
    writable_ids_.resize(16);
    cluster_->world.metadata.is_available = false;
    cluster_->servers[failed_holder_].pause();
  }

  Position failed_holder_ = 0;
  std::vector<int64_t> stalled_ids_;
  std::vector<int64_t> writable_ids_;
};

TEST_F(StalledWrites, ThatAwaitAnEvictionLeaveCapacityToOtherRows) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_without_evictions());
  std::vector<PendingCall> stalled_calls;
  for (auto first = stalled_ids_.begin(); stalled_ids_.end() - first >= 90; first += 90) {
    cluster_->add_client({.cache_bytes = 0});
    stalled_calls.push_back(start_write(WriteKind::kPut, {first, first + 90}, cluster_->clients.size() - 1));
  }
  run_for(3s);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, writable_ids_, 0, 1s)), ErrorCode::kOk);
  for (const PendingCall& call : stalled_calls) EXPECT_FALSE(call->has_value());
  cluster_->world.metadata.is_available = true;
  for (const PendingCall& call : stalled_calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  cluster_->servers[failed_holder_].resume();
}

TEST_F(StalledWrites, ToAnUnreachablePrimaryDelayOthersOnlyUntilTheSilenceTimeout) {
  start_cluster({}, {.cache_bytes = 0}, {.row_count = 1000, .dimension = 4096});
  const ServerId server = get_plain_server(kRow);
  for (const int64_t id : make_id_range(0, 1000))
    (get_plain_server(id) == server ? stalled_ids_ : writable_ids_).push_back(id);
  writable_ids_.resize(16);
  cluster_->world.links.block_link(cluster_->clients[0].get_name(), cluster_->servers[server].get_name());
  std::vector<PendingCall> stalled_calls;
  while (stalled_calls.size() * stalled_ids_.size() <= 4096)
    stalled_calls.push_back(start_write(WriteKind::kPut, stalled_ids_, 0, 8s));
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, writable_ids_, 0, 5s)), ErrorCode::kOk);
  for (const PendingCall& call : stalled_calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
}

// No relay reaches the primary either. The parameter says whether it has crashed or is paused.
class FailedPrimary : public StalledWrites, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasCrashed, FailedPrimary, testing::Bool());

TEST_P(FailedPrimary, ThatAwaitsItsEvictionDelaysNoWriteToOtherPrimaries) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_without_evictions());
  ServerNode& server = cluster_->servers[failed_holder_];
  if (GetParam()) server.crash();
  stalled_ids_ = make_id_range(0, kRowCount);
  std::erase_if(stalled_ids_, [&](int64_t id) { return get_plain_server(id) != failed_holder_; });
  stalled_ids_.resize(140);
  std::vector<PendingCall> stalled_calls;
  // Together over 16 MiB, which exceeds every limit of the window.
  while (stalled_calls.size() * stalled_ids_.size() <= 1024)
    stalled_calls.push_back(start_write(WriteKind::kPut, stalled_ids_, 0, 60s));
  run_for(10s);
  for (int count = 0; count < 5; ++count, run_for(1s))
    EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, writable_ids_, 0, 1s)), ErrorCode::kOk);
  cluster_->world.metadata.is_available = true;
  for (const PendingCall& call : stalled_calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  GetParam() ? server.start() : server.resume();
}

TEST_F(StalledWrites, ThatAwaitAnEvictionLeaveQueueSpaceToOtherRows) {
  ASSERT_NO_FATAL_FAILURE(start_cluster_without_evictions(/*queued_write_bytes=*/4 << 20));
  stalled_ids_.resize(90);
  std::vector<PendingCall> stalled_calls;
  while (stalled_calls.size() < 4) {
    cluster_->add_client({.cache_bytes = 0});
    stalled_calls.push_back(start_write(WriteKind::kPut, stalled_ids_, cluster_->clients.size() - 1));
    run_for(100ms);
  }
  run_for(3s);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, writable_ids_, 0, 1s)), ErrorCode::kOk);
  cluster_->world.metadata.is_available = true;
  for (const PendingCall& call : stalled_calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  cluster_->servers[failed_holder_].resume();
}

// The parameter says whether the write is called before the restore or after it.
class UnsentWrite : public SnapshotScenario, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsCalledFirst, UnsentWrite, testing::Bool());

TEST_P(UnsentWrite, OfAClientWithoutAViewIsOrderedByItsCall) {
  start_cluster({});
  create_source({.row_count = 100, .dimension = 1});
  create_snapshot("empty");
  for (auto& coordinator : cluster_->coordinators)
    cluster_->world.links.block_link(cluster_->clients[1].get_name(), coordinator.get_name());
  run_for(2s);
  intercept_frames(MessageType::kWriteRequest, FrameAction::kDeliver);
  if (!GetParam()) restore_snapshot("empty");
  const PendingCall call = start_put(ids_, 1);
  run_for(1s);
  if (GetParam()) restore_snapshot("empty");
  EXPECT_EQ(intercepted_count_, 0);
  cluster_->world.links.heal_partitions();
  EXPECT_EQ(wait_for_call(call), GetParam() ? ErrorCode::kStaleHandle : ErrorCode::kOk);
  EXPECT_EQ(read_values(source_), std::vector<float>(ids_.size(), GetParam() ? 0 : 1));
}

}  // namespace
}  // namespace batchstore::simulation
