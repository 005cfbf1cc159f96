// Trap: a disk completes each operation before it counts as stalled, but its backlog pauses the group's
// writes.
#include <gmock/gmock.h>

#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

constexpr DiskBehavior kSlowReads{.read_job_delay = 900ms, .cache_miss_probability = 1};

class SlowDisk : public SnapshotScenario {
 protected:
  void SetUp() override {
    start_cluster({.limits = {.retained_delta_bytes = 64 << 10, .symbol_cache_bytes = 0}});
    create_source({.row_count = 6000, .dimension = 4});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    run_for(20s);
  }

  void TearDown() override {
    for (ServerNode& server : cluster_->servers) server.get_disk().get_behavior() = {};
    SnapshotScenario::TearDown();
  }
};

TEST_F(SlowDisk, AMemberWhoseBacklogKeepsPausingWritesIsEvicted) {
  const ServerId slow_server = (get_plain_server(kRow) + 1) % 7;
  cluster_->servers[slow_server].get_disk().get_behavior() = kSlowReads;
  const PendingCall put = start_put(ids_, 2);
  EXPECT_LT(measure_slowest_write(500ms, 15s), 6s);
  EXPECT_GT(get_eviction_count(), 0);
  cluster_->servers[slow_server].get_disk().get_behavior() = {};
  EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
}

TEST_F(SlowDisk, TheStatusAndATimeoutNameTheMemberBeforeItsEviction) {
  const ServerId slow_server = (get_plain_server(kRow) + 1) % 7;
  cluster_->servers[slow_server].get_disk().get_behavior() = kSlowReads;
  const PendingCall put = start_put(ids_, 2);
  const auto get_backlogged = [&] { return cluster_->find_leader(0)->get_status().backlogged; };
  wait_until([&] { return get_backlogged().size() == 1 && get_backlogged().contains(slow_server); });
  run_for(2s);
  const PendingCall write = start_write(WriteKind::kPut, {kRow}, 0, 1s);
  ASSERT_EQ(wait_for_call(write), ErrorCode::kOutcomeUnknown);
  EXPECT_THAT((*write)->message,
              testing::HasSubstr("unfolded deltas on " + cluster_->config.servers[slow_server].name));
  EXPECT_EQ(get_eviction_count(), 0);
  cluster_->servers[slow_server].get_disk().get_behavior() = {};
  EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
}

// The rising delay models a queue that grows but advances, so the server reports no stall.
TEST_F(SlowDisk, APrimaryWithALongReadQueueLosesItsPrimaries) {
  constexpr ServerId kPrimary = 0;
  std::vector<int64_t> ids;
  for (int64_t id = 0; ids.size() < 40; ++id) {
    if (get_plain_server(id) == kPrimary) ids.push_back(id);
  }
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  run_for(20s);
  for (int count = 0; count < 2; ++count, run_for(5s)) {  // Empties the log, and then the write buffer.
    cluster_->servers[kPrimary].crash();
    cluster_->servers[kPrimary].start();
  }
  DiskBehavior& behavior = cluster_->servers[kPrimary].get_disk().get_behavior();
  behavior.cache_miss_probability = 1;
  const uint64_t eviction_count = get_eviction_count();
  std::vector<PendingCall> writes;
  for (const int64_t id : ids) {
    behavior.read_job_delay += 250ms;
    writes.push_back(start_write(WriteKind::kAdd, {id}, 0, 2s));
    run_for(50ms);
  }
  for (const PendingCall& write : writes) EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  EXPECT_TRUE(cluster_->get_view(0).members[kPrimary].is_lagging);
  EXPECT_EQ(get_eviction_count(), eviction_count);
  behavior = {};
  run_for(15s);  // Lets the delayed reads complete.
}

TEST_F(SlowDisk, BacklogsOnAllMembersEvictNone) {
  for (ServerNode& server : cluster_->servers) server.get_disk().get_behavior() = kSlowReads;
  for (int count = 0; count < 3; ++count) wait_for_call(start_put(ids_, 2));
  EXPECT_GT(get_probe_count("leader.writes_throttled"), 200);
  EXPECT_EQ(get_eviction_count(), 0);
}

}  // namespace
}  // namespace batchstore::simulation
