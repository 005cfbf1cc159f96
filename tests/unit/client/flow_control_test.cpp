#include <gmock/gmock.h>

#include "client/flow/congestion_window.h"
#include "client/read/read_batch.h"
#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

constexpr size_t kPlanRows = size_t{7} * 128;  // Of a bulk lookup.

class FlowControl : public ScriptedCluster {
 protected:
  void SetUp() override { start_client({.cache_bytes = 0}, 500); }

  // Completes the pending plans `latency` later, and returns the number of their rows.
  size_t serve_window(Duration latency) {
    std::vector<Sent<ReadRequest>> reads;
    const auto plans = network_.take_messages<PlanRequest>();
    run_for(latency);
    size_t row_count = 0;
    for (const auto& plan : plans) {
      row_count += plan.message.items.size();
      std::ranges::copy(answer_plan(plan), std::back_inserter(reads));
    }
    answer_reads(reads);
    return row_count;
  }

  // Returns the rows of the last round trip.
  size_t serve_windows(int round_trip_count, Duration latency) {
    for (int index = 1; index < round_trip_count; ++index) serve_window(latency);
    return serve_window(latency);
  }

  // Leaves the smallest window, filled by a lookup that is retried after `retry_after_rounds`.
  void fill_window(uint32_t retry_after_rounds) {
    start_lookup(make_id_range(64));
    for (int index = 0; index < 4; ++index) refuse_plan(take_message<PlanRequest>(), ReplyCode::kBusy);
    refuse_plan(take_message<PlanRequest>(), ReplyCode::kBusy, retry_after_rounds);
  }
};

class CachedFlowControl : public ScriptedCluster {
 protected:
  void SetUp() override { start_client({}, 500); }
};

TEST_F(FlowControl, CountsALookupUntilItsRowsArrive) {
  for (int index = 0; index < 3; ++index) start_lookup(make_id_range(64));
  const auto plans = network_.take_messages<PlanRequest>();
  ASSERT_EQ(plans.size(), 2);
  const auto reads = answer_plan(plans[0]);
  EXPECT_TRUE(network_.take_messages<PlanRequest>().empty());
  answer_reads(reads);
  EXPECT_EQ(network_.take_messages<PlanRequest>().size(), 1);
}

// The target queueing delay is twice the path's latency here, and kTargetQueueDelay in the next test.
TEST_F(FlowControl, WindowGrowsOnASlowPathAndShrinksWhenQueuesForm) {
  start_lookup(make_id_range(100'000), 100s);
  EXPECT_GT(serve_windows(6, 120ms), 3 * kPlanRows);
  EXPECT_LE(serve_windows(10, 120ms + 4 * 240ms), kPlanRows);
}

TEST_F(FlowControl, WindowGrowsOnAFastPathAndShrinksWhenQueuesForm) {
  start_lookup(make_id_range(100'000), 100s);
  EXPECT_GT(serve_windows(6, 50ms), 3 * kPlanRows);
  EXPECT_LE(serve_windows(10, 50ms + 4 * kTargetQueueDelay), kPlanRows);
}

TEST_F(FlowControl, AQueueOfUnderTwiceTheTargetShrinksTheWindowOnASlowPath) {
  start_lookup(make_id_range(100'000), 100s);
  EXPECT_GT(serve_windows(6, 120ms), 3 * kPlanRows);
  EXPECT_LE(serve_windows(13, 120ms + 400ms), kPlanRows);
}

TEST_F(FlowControl, JitterOnASlowPathDoesNotShrinkTheWindow) {
  start_lookup(make_id_range(100'000), 100s);
  const size_t row_count = serve_windows(6, 120ms);
  EXPECT_GE(serve_windows(3, 120ms + 200ms), row_count);
}

// Returns the size of a full window after `plan_count` plans on 100 servers. In each, one server is 400 ms
// late.
size_t compute_window_size(uint32_t plan_count,
                           absl::FunctionRef<ServerId(uint32_t plan_index)> get_late_server) {
  constexpr size_t kRowCount = 1000;
  ReadFlow flow(kRowCount);
  flow.get_window().add_open_cost(kRowCount);
  for (uint32_t index = 0; index < plan_count; ++index) {
    const Duration start_time = index * 500ms;
    PlanTiming timing = flow.record_plan(
        start_time, {.timeout = 5s, .lane = Lane::kBulk, .read_count = 100, .row_count = kRowCount});
    for (ServerId server = 0; server < 100; ++server) {
      const Duration latency = server == get_late_server(index) ? 400ms : 1ms;
      flow.record_row(start_time + latency, timing, server, latency, {});
    }
    flow.record_batch(timing);
  }
  return flow.get_window().get_size();
}

TEST(ReadFlowTest, PausesOfChangingServersDoNotShrinkTheWindow) {
  EXPECT_GE(compute_window_size(8, [](uint32_t plan_index) { return plan_index; }), 1000);
}

TEST(ReadFlowTest, AQueueAtOneServerShrinksTheWindow) {
  EXPECT_LE(compute_window_size(8, [](uint32_t /*plan_index*/) { return 7; }), 100);
}

TEST_F(FlowControl, SlowFirstPlanDoesNotDelayTheDetectionOfALoss) {
  const auto get_loss_margin = [](Duration latency) {
    return ReadFlow(64).record_plan({}, {.latency = latency, .timeout = 5s}).loss_margin;
  };
  EXPECT_EQ(get_loss_margin(500ms), get_loss_margin(1ms));
}

// Each owner is in its own size class. Its two plans start with rows that the waiter needs, and never
// complete.
TEST_F(CachedFlowControl, LookupAdvancesWhenTheRowsThatFillItsWindowArriveInTheCache) {
  constexpr size_t kSharedRowsPerPlan = kPlanRows / 2;
  std::vector<int64_t> waiter_ids;
  std::vector<Sent<ReadRequest>> reads;
  int64_t first_id = 0;
  for (const int64_t id_count : {3000, 17000}) {
    std::vector<int64_t> ids(id_count);
    std::iota(ids.begin(), ids.end(), std::exchange(first_id, first_id + id_count));
    start_lookup(ids);
    for (int index = 0; index < 2; ++index)
      std::ranges::copy(answer_plan(take_message<PlanRequest>()), std::back_inserter(reads));
    for (const size_t offset : {size_t{0}, kPlanRows})
      std::ranges::copy(std::span(ids).subspan(offset, kSharedRowsPerPlan), std::back_inserter(waiter_ids));
  }
  waiter_ids.push_back(first_id);
  start_lookup(waiter_ids);
  for (int index = 0; index < 2; ++index) {
    const auto plan = take_message<PlanRequest>();
    ASSERT_TRUE(plan.message.items.empty());
    refuse_plan(plan, ReplyCode::kBusy);  // Validates the waiter's rows, but does not grow its window.
  }
  run_for(200us);
  std::ranges::copy(network_.take_messages<ReadRequest>(), std::back_inserter(reads));
  ASSERT_TRUE(network_.take_messages<PlanRequest>().empty());
  for (auto& read : reads) {
    std::erase_if(read.message.items,
                  [](const ReadItem& item) { return get_tag_read_index(item.tag) >= kSharedRowsPerPlan; });
  }
  answer_reads(reads);
  run_for(6ms);
  const auto is_last_step = [](const Sent<PlanRequest>& plan) { return plan.message.items.size() == 1; };
  EXPECT_EQ(std::ranges::count_if(network_.take_messages<PlanRequest>(), is_last_step), 1);
}

TEST_F(FlowControl, ABulkLookupKeepsItsOnePlanAfterRefusalsAndHoldsBackTheNext) {
  start_lookup(make_id_range(800));
  for (int index = 0; index < 5; ++index) {
    const auto plan = take_message<PlanRequest>();
    EXPECT_TRUE(plan.message.is_bulk);
    EXPECT_EQ(plan.message.items.size(), 800);
    refuse_plan(plan, ReplyCode::kBusy, 5);
    if (index == 0) start_lookup(make_id_range(700));
  }
  answer_plan(take_message<PlanRequest>());
  EXPECT_EQ(take_message<PlanRequest>().message.items.size(), 700);
}

TEST_F(FlowControl, ABulkLookupRequestsOnePlanUntilItHasGrants) {
  start_lookup(make_id_range(4 * kPlanRows));
  const auto plans = network_.take_messages<PlanRequest>();
  ASSERT_EQ(plans.size(), 1);
  EXPECT_EQ(plans[0].message.progress.plan_count, 4);
  answer_plan(plans[0]);
  EXPECT_TRUE(take_message<PlanRequest>(1ms).message.progress.has_grants);
}

TEST_F(FlowControl, ALookupOf256RowsIsSmallOnSevenServers) {
  start_lookup(make_id_range(kMaxSmallLookupRows));
  const auto plan = take_message<PlanRequest>();
  EXPECT_FALSE(plan.message.is_bulk);
  EXPECT_EQ(plan.message.items.size(), kMaxSmallLookupRows);
}

TEST_F(FlowControl, RefusedBulkLookupsQueueUpToTheRowsOfOnePlan) {
  for (const size_t expected_plan_count : {1, 1, 0}) {
    start_lookup(make_id_range(300));
    const auto plans = network_.take_messages<PlanRequest>();
    ASSERT_EQ(plans.size(), expected_plan_count);
    for (const auto& plan : plans) refuse_plan(plan, ReplyCode::kBusy, 100);
  }
}

TEST_F(FlowControl, SmallLookupDoesNotWaitBehindALargeOne) {
  const PendingCall& call = start_lookup(make_id_range(20'000));
  for (const auto& plan : network_.take_messages<PlanRequest>()) refuse_plan(plan, ReplyCode::kBusy, 100);
  start_lookup({kRow});
  const auto small_plan = take_message<PlanRequest>(1ms);
  EXPECT_EQ(small_plan.message.items.size(), 1);
  answer_reads(answer_plan(small_plan));
  serve_until_complete(call);
  expect_rows(call);
}

TEST_F(FlowControl, HeldLookupFailsWithBusy) {
  fill_window(/*retry_after_rounds=*/500);
  const PendingCall& held = start_lookup({kRow}, 100ms);
  run_for(100ms);
  EXPECT_TRUE(network_.take_messages<PlanRequest>().empty());
  expect_failure(held, ErrorCode::kBusy,
                 "fill its window for group 0; the client, the network or the cluster is overloaded");
}

TEST_F(FlowControl, HeldLookupsStartInOrderExceptThosePastHalfTheirTimeout) {
  fill_window(/*retry_after_rounds=*/50);
  start_lookup(make_id_range(4), 150ms);
  start_lookup(make_id_range(2), 10s);
  start_lookup(make_id_range(3), 1s);
  std::vector<size_t> plan_sizes;
  for (Duration elapsed{}; elapsed < 150ms; elapsed += 1ms) {
    for (const auto& plan : network_.take_messages<PlanRequest>()) {
      plan_sizes.push_back(plan.message.items.size());
      answer_reads(answer_plan(plan));
    }
    run_for(1ms);
  }
  EXPECT_THAT(plan_sizes, ::testing::ElementsAre(64, 2, 3, 4));
}

TEST_F(FlowControl, UnreadableRowsHoldBackNoOtherLookup) {
  for (Member& member : view_.members) member.state = MemberState::kOut;
  for (int index = 0; index < 10; ++index) {
    start_lookup(make_id_range(64));
    serve_window(0ms);
  }
  start_lookup({kRow});
  const auto plans = network_.take_messages<PlanRequest>();
  EXPECT_EQ(std::ranges::count(plans, 1, [](const auto& plan) { return plan.message.items.size(); }), 1);
}

TEST(CongestionWindowTest, GrowsOnlyWhileItIsUsed) {
  CongestionWindow window(8, 100);
  window.add_open_cost(10);
  window.record_completion(10, 2);
  EXPECT_EQ(window.get_size(), 100);
  window.add_open_cost(90);
  window.record_completion(100, 2);
  EXPECT_EQ(window.get_size(), 200);
}

TEST(CongestionWindowTest, CompetingClientsApproachEqualSharesAtTheTargetDelay) {
  constexpr Duration kServiceTime = 200us;
  std::array windows{CongestionWindow(8, 8), CongestionWindow(8, 5000)};
  Duration delay{};
  for (int round_trip = 0; round_trip < 200; ++round_trip) {
    delay = kServiceTime * (windows[0].get_size() + windows[1].get_size());
    for (CongestionWindow& window : windows) {
      const size_t cost = window.get_size();
      window.add_open_cost(cost);
      window.record_completion(cost, compute_window_factor(delay, kTargetQueueDelay, {}));
      window.remove_open_cost(cost);
    }
  }
  EXPECT_LT(std::chrono::abs(delay - kTargetQueueDelay), kTargetQueueDelay / 10);
  EXPECT_GT(windows[0].get_size(), windows[1].get_size() * 9 / 10);
}

TEST(BaseLatencyTest, FollowsAPathThatBecomesSlower) {
  BaseLatency base;
  base.add_sample(0s, 1ms);
  for (Duration now = 1s; now < 20s; now += 1s) base.add_sample(now, 200ms);
  EXPECT_EQ(base.get_value(), 1ms);
  base.add_sample(20s, 300ms);
  EXPECT_EQ(base.get_value(), 200ms);
}

}  // namespace
}  // namespace batchstore::client
