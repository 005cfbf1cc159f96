// Large lookups, whose drafts take so long that the group changes meanwhile.
#include <deque>
#include <map>
#include <numeric>

#include "simulation/cluster/plan_frames.h"
#include "simulation/scenarios/snapshot_scenario.h"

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

// Client 0 looks up a whole table every 7 ms through its cache, so each step of a change meets some draft.
// The parameters are the number of planner threads and of gateways.
class DraftsDuringAChange : public SnapshotScenario,
                            public testing::WithParamInterface<std::tuple<uint32_t, uint32_t>> {
 protected:
  struct Lookup {
    std::vector<float> values;
    std::optional<Status> status;
    Duration start_time{};
    Duration end_time{};
  };

  void SetUp() override {
    const auto [thread_count, gateway_count] = GetParam();
    start_cluster({.code = "simplex15",
                   .read_budget = 100'000,
                   .gateway_count = gateway_count,
                   .planners = {.thread_count = thread_count, .min_delay = 1ms, .max_delay = 40ms}},
                  ClientOptions{});
    create_source({.row_count = 600, .dimension = 1});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  }

  Duration get_time() const { return cluster_->world.events.get_time(); }

  void start_lookups() {
    if (!is_running_) return;
    Lookup& lookup = lookups_.emplace_back(Lookup{std::vector<float>(ids_.size()), std::nullopt, get_time()});
    auto& client = cluster_->clients[0];
    client.get_core().get_rows(source_, ids_, std::as_writable_bytes(std::span(lookup.values)), {},
                               client.get_process()->get_runtime().get_time() + kCallTimeout,
                               [this, &lookup](const Status& status) {
                                 lookup.status = status;
                                 lookup.end_time = get_time();
                               });
    cluster_->world.events.schedule_after(7ms, [this] { start_lookups(); });
  }

  void finish_lookups() {
    run_for(200ms);
    is_running_ = false;
    wait_until([&] {
      return std::ranges::all_of(lookups_, [](const Lookup& lookup) { return lookup.status.has_value(); });
    });
  }

  // The values only increase, so no lookup may return less than one that ended before it began.
  void expect_monotonic_values() const {
    for (const Lookup& lookup : lookups_) {
      ASSERT_EQ(lookup.status.value_or(Status{ErrorCode::kTimeout, "no result"}).message, "");
      for (const Lookup& earlier : lookups_) {
        if (earlier.end_time >= lookup.start_time) continue;
        ASSERT_TRUE(std::ranges::equal(lookup.values, earlier.values, std::greater_equal{}));
      }
    }
  }

  void expect_min_value(Duration min_start_time, float min_value) const {
    for (const Lookup& lookup : lookups_) {
      if (lookup.start_time < min_start_time) continue;
      ASSERT_GE(std::ranges::min(lookup.values), min_value);
    }
  }

  std::deque<Lookup> lookups_;
  bool is_running_ = true;
};
INSTANTIATE_TEST_SUITE_P(, DraftsDuringAChange,
                         testing::Combine(testing::Values(1, 8), testing::Values(0, 2)));

TEST_P(DraftsDuringAChange, ReturnNoStaleRowWhileServersFlapAndLeadersFail) {
  start_lookups();
  std::map<float, Duration> acknowledgement_times;
  for (uint32_t step = 0; step < 12; ++step) {
    ServerNode& server = cluster_->servers[step];
    CoordinatorNode* const failed_leader = step % 6 == 5 ? cluster_->find_leader(0) : nullptr;
    server.pause();
    if (failed_leader != nullptr) failed_leader->crash();
    const auto value = static_cast<float>(step + 2);
    ASSERT_EQ(put_value(ids_, value), ErrorCode::kOk);
    acknowledgement_times[value] = get_time();
    run_for(step * 25ms);
    server.resume();
    if (failed_leader != nullptr) failed_leader->start();
    run_for(50ms);
  }
  finish_lookups();
  expect_monotonic_values();
  for (const auto& [value, time] : acknowledgement_times) expect_min_value(time, value);
  EXPECT_GT(cluster_->clients[0].get_core().get_statistics().cache_hits, 0);
}

TEST_P(DraftsDuringAChange, ReturnRowsFromOneSideOfARestore) {
  ASSERT_EQ(put_value(ids_, 3), ErrorCode::kOk);
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  start_lookups();
  run_for(200ms);
  // The cache then lacks half of the rows.
  ASSERT_EQ(put_value(make_id_range(0, ids_.size() / 2), 2), ErrorCode::kOk);
  restore_snapshot("checkpoint");
  const Duration restore_time = get_time();
  finish_lookups();
  expect_monotonic_values();
  expect_min_value(restore_time, 3);
  for (const Lookup& lookup : lookups_)
    ASSERT_EQ(std::ranges::min(lookup.values), std::ranges::max(lookup.values));
}

TEST_P(DraftsDuringAChange, FailAfterADrop) {
  start_lookups();
  run_for(200ms);
  EXPECT_EQ(run_command(DropTable{source_}, /*client=*/1).get_status().message, "");
  const Duration drop_time = get_time();
  finish_lookups();
  ASSERT_TRUE(lookups_.front().status.value_or(Status{ErrorCode::kTimeout, "no result"}).ok());
  for (const Lookup& lookup : lookups_) {
    const ErrorCode code = lookup.status ? lookup.status->code : ErrorCode::kTimeout;
    if (code == ErrorCode::kOk && lookup.start_time < drop_time) {
      EXPECT_EQ(lookup.values, std::vector<float>(ids_.size(), 1));
    } else {
      EXPECT_EQ(code, ErrorCode::kNotFound);
    }
  }
}

}  // namespace
}  // namespace batchstore::simulation
