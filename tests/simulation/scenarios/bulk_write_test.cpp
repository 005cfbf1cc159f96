// What a large write costs in messages, and what it costs other calls.
#include <numeric>

#include "protocol/replication_messages.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class BulkWrite : public Scenario {
 protected:
  static constexpr uint32_t kReadBudget = 250;
  static constexpr Duration kRound = 4ms;

  void start_cluster_with_small_rows(const ClusterOptions& options) {
    start_cluster(options, {.cache_bytes = 0}, {.row_count = 20'000, .dimension = 128});
  }
  static std::vector<int64_t> list_ids(int64_t first_id, size_t count) {
    std::vector<int64_t> ids(count);
    std::iota(ids.begin(), ids.end(), first_id);
    return ids;
  }
  // Repeats `start_call` beside a put of 10,000 rows, and returns its highest latency.
  int64_t count_rounds_beside_large_put(absl::FunctionRef<PendingCall(int64_t first_id)> start_call) {
    start_cluster_with_small_rows({.code = "simplex15", .read_budget = kReadBudget});
    run_for(3s);  // The servers collect idle rounds.
    const PendingCall put = start_write(WriteKind::kPut, list_ids(0, 10'000));
    Duration max_latency{};
    for (int64_t index = 0; !put->has_value(); ++index, run_for(50ms)) {
      const Duration start_time = cluster_->world.events.get_time();
      EXPECT_EQ(wait_for_call(start_call(10'000 + index * 64 % 9000)), ErrorCode::kOk);
      max_latency = std::max(max_latency, cluster_->world.events.get_time() - start_time);
    }
    EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
    RecordProperty("rounds", std::to_string(max_latency / kRound));
    return max_latency / kRound;
  }
};

TEST_F(BulkWrite, CostsEachPairOfServersOnePrepare) {
  start_cluster_with_small_rows({});
  std::map<MessageType, size_t> frame_counts;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    ++frame_counts[get_message_type(info.frame)];
    return FrameAction::kDeliver;
  });
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, list_ids(0, 2000))), ErrorCode::kOk);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(frame_counts[MessageType::kWriteRequest], 7);
  EXPECT_EQ(frame_counts[MessageType::kPrepare], 7 * 3);  // All rows of a primary have the same holders.
  EXPECT_LE(frame_counts[MessageType::kCommitRequest], 7 * 3);
  EXPECT_LE(frame_counts[MessageType::kWriteReply], 7 * 3);
}

TEST_F(BulkWrite, OnReplicasCommitsOneUnitPerRowClass) {
  start_cluster_with_small_rows({.code = "replica3", .layout_server_count = 3});
  size_t unit_count = 0;
  size_t entry_count = 0;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (CommitRequest request; decode_message(info.frame, request)) {
      unit_count += request.units.size();
      for (const CommitUnit& unit : request.units) entry_count += unit.entries.size();
    }
    return FrameAction::kDeliver;
  });
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, list_ids(0, 900))), ErrorCode::kOk);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(entry_count, 900);
  EXPECT_LE(unit_count, cluster_->layout->get_parameters().pattern_count);
}

TEST_F(BulkWrite, IsAppliedOnceAlthoughItHasMoreRowsThanTheHistoryHasEntries) {
  start_cluster_with_small_rows(
      {.code = "replica3", .layout_server_count = 3, .limits = {.deduplication_capacity = 512}});
  intercept_frames(MessageType::kWriteReply, FrameAction::kHold);
  const PendingCall add = start_write(WriteKind::kAdd, list_ids(0, 1500));
  wait_until([&] { return cluster_->find_leader(0)->get_status().commits >= 1500; });
  restart_cluster_after_power_loss();
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("primary.retry_deduplicated"), 512);
  EXPECT_EQ(wait_for_call(start_read(list_ids(0, 1500), 1)), ErrorCode::kOk);
}

TEST_F(BulkWrite, IsNotLimitedToTheUnstableCommitsPerTwoHeartbeatIntervals) {
  start_cluster_with_small_rows(
      {.code = "replica3", .layout_server_count = 3, .limits = {.unstable_commits = 2048}});
  const Duration start_time = cluster_->world.events.get_time();
  for (int64_t first_id = 0; first_id < 20'000; first_id += 200)
    ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, list_ids(first_id % 4000, 200))), ErrorCode::kOk);
  EXPECT_LT(cluster_->world.events.get_time() - start_time, 20'000 / 2048 * 100ms);
}

// All its units are prepared at once, so no later PREPARE makes the holders sync the commits.
TEST_F(BulkWrite, IsNotLimitedToTheUnstableCommitsPerDelayedSync) {
  start_cluster_with_small_rows({.code = "replica3",
                                 .layout_server_count = 3,
                                 .timing = {.delta_retention = 10s},
                                 .limits = {.unstable_commits = 8}});
  const Duration start_time = cluster_->world.events.get_time();
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, list_ids(0, 48))), ErrorCode::kOk);
  EXPECT_LT((cluster_->world.events.get_time() - start_time) / 1ms, 2500);
}

TEST_F(BulkWrite, LeavesLookupsWithinTheLatencyBound) {
  EXPECT_LE(count_rounds_beside_large_put([&](int64_t id) { return start_read(list_ids(id, 64), 1); }), 50);
}

TEST_F(BulkWrite, DoesNotQueueASmallWriteBehindAllItsRows) {
  EXPECT_LE(count_rounds_beside_large_put([&](int64_t id) { return start_write(WriteKind::kPut, {id}); }),
            50);
}

TEST_F(BulkWrite, IsNotLimitedToTheRetainedBytesPerRetention) {
  start_cluster_with_small_rows(
      {.timing = {.delta_retention = 10s}, .limits = {.retained_delta_bytes = 1 << 20}});
  const Duration start_time = cluster_->world.events.get_time();
  for (int64_t first_id = 0; first_id < 10'000; first_id += 200, run_for(20ms)) {
    ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, list_ids(first_id, 200))), ErrorCode::kOk);
  }
  EXPECT_LT(cluster_->world.events.get_time() - start_time, 5s);
}

}  // namespace
}  // namespace batchstore::simulation
