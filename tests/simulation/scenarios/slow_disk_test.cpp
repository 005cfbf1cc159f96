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

TEST_F(SlowDisk, BacklogsOnAllMembersEvictNone) {
  for (ServerNode& server : cluster_->servers) server.get_disk().get_behavior() = kSlowReads;
  for (int count = 0; count < 3; ++count) wait_for_call(start_put(ids_, 2));
  EXPECT_GT(get_probe_count("leader.writes_throttled"), 200);
  EXPECT_EQ(get_eviction_count(), 0);
}

}  // namespace
}  // namespace batchstore::simulation
