// Trap: pins, retained deltas, logs and queues each need a bound, and backpressure at that bound. The bound
// on request ids is tested in exactly_once_test.cpp.
#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class UnboundedState : public Scenario {
 protected:
  // Returns the maximum of `get_size` until the call has succeeded.
  uint64_t measure_peak(const PendingCall& call, absl::FunctionRef<uint64_t()> get_size) {
    uint64_t peak = 0;
    wait_until([&] {
      peak = std::max(peak, get_size());
      return call->has_value();
    });
    EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
    return peak;
  }

  static std::vector<int64_t> list_first_rows(size_t count) {
    std::vector<int64_t> ids(count);
    std::iota(ids.begin(), ids.end(), 0);
    return ids;
  }
};

TEST_F(UnboundedState, PinsStopAtUnstableCommits) {
  start_cluster({.limits = {.unstable_commits = 8}});
  const CoordinatorNode& leader = *cluster_->find_leader(0);
  const PendingCall puts = start_write(WriteKind::kPut, list_first_rows(100));
  EXPECT_EQ(measure_peak(puts, [&] { return leader.get_status().unstable_commits; }), 8);
}

TEST_F(UnboundedState, TheSmallestValidWriteQueueKeepsUpWhileAHolderRestartsRepeatedly) {
  start_cluster({.code = "replica3", .limits = {.queued_write_bytes = 64 << 10}});
  ServerNode& holder = cluster_->servers[0];
  for (Duration delay{}; delay < 4s; delay += 400ms) {
    cluster_->world.events.schedule_after(delay, [&] { holder.lose_power(); });
    cluster_->world.events.schedule_after(delay + 100ms, [&] {
      holder.start();
      holder.get_disk().stall_jobs(200ms);
    });
  }
  EXPECT_LT(measure_slowest_write(10ms, 4s), 5s);
}

TEST_F(UnboundedState, RetainedDeltasPauseWrites) {
  constexpr uint64_t kLimit = 256 << 10;
  start_cluster({.limits = {.retained_delta_bytes = kLimit}});
  const ServerNode& holder = cluster_->servers[get_plain_server(kRow)];
  uint64_t peak = 0;
  // These puts are 8 times the limit, and take less than two delta_retentions unless they are paused.
  for (int count = 0; count < 2000; ++count) {
    const PendingCall put = start_write(WriteKind::kPut, {kRow});
    peak = std::max(peak, measure_peak(put, [&] { return holder.get_status().retained_delta_bytes; }));
  }
  EXPECT_GE(peak, kLimit);
  EXPECT_LT(peak, 2 * kLimit);  // The pause takes effect two heartbeats later.
}

TEST_F(UnboundedState, SlowSymbolWritesPauseFoldsAndThenWrites) {
  constexpr int64_t kRowCount = 400;  // 25 MiB on each server.
  // With the default eviction timeout, the slow server would be evicted.
  start_cluster({.code = "replica3",
                 .timing = {.eviction_timeout = 10s, .delta_retention = 10ms},
                 .limits = {.retained_delta_bytes = 1 << 20}},
                {.cache_bytes = 0}, {.row_count = kRowCount, .dimension = 16384});
  DiskBehavior& behavior = cluster_->servers[0].get_disk().get_behavior();
  behavior.write_job_delay = 15s;
  Duration max_latency{};
  for (int64_t id = 0; id < kRowCount; ++id, run_for(5ms)) {
    const Duration start_time = cluster_->world.events.get_time();
    write_row(WriteKind::kPut, id);
    max_latency = std::max(max_latency, cluster_->world.events.get_time() - start_time);
  }
  behavior.write_job_delay = {};
  EXPECT_GT(max_latency, 5s);
}

TEST_F(UnboundedState, LogIsTruncated) {
  start_cluster({.timing = {.delta_retention = 10ms},
                 .limits = {.deduplication_capacity = 64, .checkpoint_log_bytes = 64 << 10}});
  const SimulatedDisk& disk = cluster_->servers[get_plain_server(kRow)].get_disk();
  const auto measure_usage = [&](int put_count) {
    uint64_t max_used_bytes = 0;
    for (; put_count > 0; --put_count, run_for(2ms)) {
      write_row(WriteKind::kPut, kRow);
      max_used_bytes = std::max(max_used_bytes, disk.get_used_bytes());
    }
    return max_used_bytes;
  };
  const uint64_t early_bytes = measure_usage(500);
  EXPECT_LT(measure_usage(2000), early_bytes * 5 / 4);
}

TEST_F(UnboundedState, FullWriteQueueAnswersBusy) {
  start_cluster({.limits = {.queued_write_bytes = 4096}});
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, list_first_rows(200))), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("primary.queue_full"), 0);
}

TEST_F(UnboundedState, FullReadQueueAnswersBusy) {
  start_cluster({.read_budget = 500, .limits = {.token_burst = 1, .queued_reads = 4}});
  ServerNode& server = cluster_->servers[0];
  // The leader plans within the queue's capacity, so only reads that accumulate can overflow it.
  server.pause();
  const PendingCall read = start_read(list_first_rows(1000));
  // Lookups of different size classes have separate windows.
  for (const size_t row_count : {50, 200}) start_read(list_first_rows(row_count));
  for (const size_t row_count : {50, 200, 1000}) start_read(list_first_rows(row_count), /*client=*/1);
  run_for(60ms);
  server.resume();
  EXPECT_EQ(measure_peak(read, [&] { return server.get_status().queued_reads; }), 4);
  EXPECT_GT(server.get_status().busy_replies, 0);
}

// Each retry of a longer plan would read only one queue's worth, after a longer backoff.
TEST_F(UnboundedState, PlansWithoutAReadBudgetFitShortReadQueues) {
  start_cluster({.code = "replica3", .limits = {.queued_reads = 4, .symbol_cache_bytes = 0}},
                {.cache_bytes = 0});
  const std::vector<int64_t> ids = list_first_rows(1000);
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  run_for(5s);
  for (ServerNode& server : cluster_->servers) server.get_disk().get_behavior().cache_miss_probability = 1;
  const Duration start_time = cluster_->world.events.get_time();
  EXPECT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk);
  EXPECT_LT(cluster_->world.events.get_time() - start_time, 1s);
}

// A refused read wastes its round, and the tokens of the rest of its recovery set.
TEST_F(UnboundedState, PlansFitShortReadQueues) {
  start_cluster(
      {.code = "simplex3,simplex3", .read_budget = 500, .limits = {.token_burst = 1, .queued_reads = 4}},
      {.cache_bytes = 0, .deduplicate = false});
  // The row has 4 disjoint sets, so these 2,000 reads need at least 1 s.
  std::vector<PendingCall> reads(20);
  for (PendingCall& read : reads) read = start_read(std::vector<int64_t>(100, kRow), 0, /*timeout=*/1500ms);
  for (const PendingCall& read : reads) EXPECT_EQ(wait_for_call(read), ErrorCode::kOk);
}

TEST_F(UnboundedState, RefusedWritesRetryAtTheRateOfTheQueue) {
  // The held reply also delays heartbeats, which must not move the row to another primary.
  start_cluster({.timing = {.lag_timeout = 500ms}, .limits = {.queued_write_bytes = 1}});
  intercept_frames(MessageType::kCommitReply, FrameAction::kHold);
  std::vector<PendingCall> puts(10);
  for (PendingCall& put : puts) {
    put = start_write(WriteKind::kPut, {kRow});
    run_for(20ms);
  }
  ASSERT_EQ(get_probe_count("client.write_moved_to_new_primary"), 0);
  EXPECT_LT(get_probe_count("primary.queue_full"), 2 * puts.size());
  cluster_->set_frame_hook(nullptr);
  run_for(2 * cluster_->config.timing.get_blocking_timeout());
  for (const PendingCall& put : puts) EXPECT_TRUE(put->has_value() && put->value().ok());
}

TEST_F(UnboundedState, AWriteThatExpiresInTheQueueIsNotApplied) {
  start_cluster({.timing = {.lag_timeout = 500ms}});
  intercept_frames(MessageType::kCommitReply, FrameAction::kHold);
  const PendingCall first = start_write(WriteKind::kPut, {kRow});
  wait_for_interception();
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, {kRow}, 0, /*timeout=*/50ms)),
            ErrorCode::kOutcomeUnknown);
  run_for(10ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(first), ErrorCode::kOk);
  run_for(100ms);
  EXPECT_EQ(get_probe_count("primary.expired_write_dropped"), 1);
  EXPECT_EQ(cluster_->servers[get_plain_server(kRow)].get_status().writes_committed, 1);
}

TEST_F(UnboundedState, RetainedDeltasPauseWritesForOneRetention) {
  start_cluster({.limits = {.retained_delta_bytes = 4096}});
  // The fold that this write schedules is too early for the later deltas.
  write_row(WriteKind::kPut, kRow);
  run_for(200ms);
  for (int count = 0; count < 4; ++count) write_row(WriteKind::kPut, kRow);
  const CoordinatorNode& leader = *cluster_->find_leader(0);
  wait_until([&] { return !leader.get_status().accepts_writes; });
  run_for(cluster_->config.timing.delta_retention * 3 / 2);
  EXPECT_TRUE(leader.get_status().accepts_writes);
}

}  // namespace
}  // namespace batchstore::simulation
