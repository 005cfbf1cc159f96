// Large lookups, whose drafts take so long that the group changes meanwhile.
#include <numeric>

#include "simulation/cluster/plan_frames.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class SlowPlanners : public Scenario {
 protected:
  static constexpr size_t kWriter = 1;
  static constexpr Duration kDelay = 60ms;  // Before a draft, and again after it.

  void SetUp() override {
    start_cluster({.read_budget = 100'000, .planners = {.min_delay = kDelay, .max_delay = kDelay}},
                  ClientOptions{}, {.row_count = 1000, .dimension = 16});
    std::iota(ids_.begin(), ids_.end(), 1);
    run_for(4 * kDelay);  // The planners read the log of the start-up.
    cluster_->set_frame_hook([this](const FrameInfo& info) {
      for (const PlanReply& plan : decode_plans(info.frame)) {
        if (plan.set_sizes.size() == ids_.size()) large_plans_.push_back(plan);
      }
      return FrameAction::kDeliver;
    });
  }

  PendingCall start_large_read() {
    PendingCall call = start_read(ids_);
    run_for(5ms);
    return call;
  }

  std::vector<int64_t> ids_ = std::vector<int64_t>(600);
  std::vector<PlanReply> large_plans_;
};

TEST_F(SlowPlanners, ASmallLookupWaitsForNoDraft) {
  const PendingCall call = start_large_read();
  const Duration start_time = cluster_->world.events.get_time();
  read_row(kRow, kWriter);
  EXPECT_LT(cluster_->world.events.get_time() - start_time, kDelay / 2);
  EXPECT_TRUE(large_plans_.empty());
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  EXPECT_EQ(large_plans_.size(), 1);
}

TEST_F(SlowPlanners, ARowThatChangesDuringItsDraftIsNotCachedAsCurrent) {
  const PendingCall call = start_large_read();
  write_row(WriteKind::kPut, kRow, kWriter);
  ASSERT_FALSE(call->has_value());
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  ASSERT_EQ(large_plans_.size(), 1);
  EXPECT_EQ(large_plans_[0].cursor_lag, 1);
  const ClientStatistics& statistics = cluster_->clients[0].get_core().get_statistics();
  const uint64_t hit_count = statistics.cache_hits;
  EXPECT_EQ(wait_for_call(start_read({kRow, kRow + 1})), ErrorCode::kOk);
  EXPECT_EQ(statistics.cache_hits - hit_count, 1);
}

TEST_F(SlowPlanners, ADraftIsRepeatedAfterAServerFails) {
  const PendingCall call = start_large_read();
  const ServerId server = get_plain_server(kRow);
  cluster_->servers[server].crash();
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("leader.draft_outdated"), 0);
  ASSERT_EQ(large_plans_.size(), 1);
  for (const Grant grant : large_plans_[0].grants) EXPECT_NE(grant.position, server);
}

TEST_F(SlowPlanners, TheLeaderPlansARequestWhoseDraftsAreAllOutdated) {
  const PendingCall call = start_large_read();
  cluster_->servers[0].crash();
  run_for(2 * kDelay + 10ms);
  cluster_->servers[1].crash();
  run_for(2 * kDelay + 10ms);
  EXPECT_EQ(get_probe_count("leader.draft_outdated"), 2);
  EXPECT_EQ(large_plans_.size(), 1);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
}

TEST_F(SlowPlanners, ALookupOfCachedRowsIsValidatedByADraft) {
  EXPECT_EQ(wait_for_call(start_read(ids_)), ErrorCode::kOk);
  write_row(WriteKind::kPut, kRow, kWriter);
  for (const size_t expected_hit_count : {ids_.size() - 1, ids_.size()}) {
    const ClientStatistics& statistics = cluster_->clients[0].get_core().get_statistics();
    const uint64_t hit_count = statistics.cache_hits;
    EXPECT_EQ(wait_for_call(start_read(ids_)), ErrorCode::kOk);
    EXPECT_EQ(statistics.cache_hits - hit_count, expected_hit_count);
  }
}

TEST_F(SlowPlanners, ADraftMayOutliveItsTerm) {
  const PendingCall call = start_large_read();
  CoordinatorNode* const leader = cluster_->find_leader(0);
  leader->pause();
  wait_until([&] { return cluster_->find_leader(0) != leader && cluster_->find_leader(0) != nullptr; });
  write_row(WriteKind::kPut, kRow, kWriter);
  leader->resume();
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  run_for(4 * kDelay);
  EXPECT_FALSE(leader->get_status().is_leader);
  EXPECT_EQ(wait_for_call(start_read(ids_)), ErrorCode::kOk);
}

}  // namespace
}  // namespace batchstore::simulation
