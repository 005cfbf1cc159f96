// Bulk jobs whose sets are chosen from a snapshot of the backlogs.
#include <deque>
#include <numeric>

#include "checked_scheduler.h"
#include "scheduler/hot_row_filter.h"

namespace batchstore {
namespace {

TEST(SetDrafter, GrantsValidSetsAroundReservedRoundsAndKeptRequests) {
  for (const auto& [spec, server_count] : {std::pair{"simplex7,simplex7", 0}, std::pair{"replica3", 12}}) {
    CheckedScheduler scheduler(spec, server_count, {.quantum_rounds = 20});
    scheduler.set_down_positions(scheduler.draw_positions(2));
    const std::vector<uint32_t> outdated_backlogs = scheduler.list_backlogs(0);
    for (Round round = 0; round < 3000; round += 100) {
      scheduler.reserve_rounds(scheduler.draw_position(), round, 20, 100);
      PlanJob job = scheduler.draw_job(1000);
      job.excluded = scheduler.draw_positions(1);
      std::vector<uint32_t> kept_requests;
      for (uint32_t index = scheduler.draw_below(2); index < 1000; index += 1 + scheduler.draw_below(30))
        kept_requests.push_back(index);
      scheduler.plan_with_draft(round, job, outdated_backlogs, kept_requests);
      ASSERT_TRUE(is_admitted(job));
      EXPECT_GE(job.wait_rounds, get_last_offset({&job, 1}));
      scheduler.get_max_backlog(round);
    }
  }
}

TEST(SetDrafter, GrantsValidSetsWithoutABudget) {
  CheckedScheduler scheduler(kDefaultSpec, 0, {.has_budget = false});
  scheduler.set_down_positions(scheduler.draw_positions(24));
  PlanJob job = scheduler.draw_job(4096);
  scheduler.plan_with_draft(7, job, scheduler.list_backlogs(7));
  EXPECT_GT(job.grants.size(), 4096);
  EXPECT_EQ(get_last_offset({&job, 1}), 0);
}

TEST(SetDrafter, RefusedJobKeepsNoRound) {
  // Either the drafted requests or the kept ones pass the job's deadline.
  for (const uint32_t kept_count : {0, 2900}) {
    CheckedScheduler scheduler("simplex7");
    PlanJob job = scheduler.draw_job(3000);
    job.remaining_rounds = 400;
    std::vector<uint32_t> kept_requests(kept_count);
    std::iota(kept_requests.begin(), kept_requests.end(), 0);
    scheduler.plan_with_draft(0, job, scheduler.list_backlogs(0), kept_requests);
    EXPECT_FALSE(is_admitted(job));
    EXPECT_EQ(scheduler.get_max_backlog(0), 0);
  }
}

// A tenth of the requests are for one symbol, so the group keeps up only by balancing its coded reads.
TEST(SetDrafter, BalancesAsWellAsTheSchedulerFromOutdatedBacklogs) {
  constexpr size_t kUnseenJobCount = 8;
  const auto measure_backlog = [](bool uses_drafts) {
    CheckedScheduler scheduler("simplex7,simplex7", 0, {.quantum_rounds = 20});
    const SymbolRequest hot_request = scheduler.draw_request();
    std::deque<std::vector<uint32_t>> snapshots(kUnseenJobCount, scheduler.list_backlogs(0));
    Round round = 0;
    for (int count = 0; count < 300; ++count, snapshots.pop_front()) {
      round += 25;  // 1,225 tokens.
      PlanJob job = scheduler.draw_job(1000, {&hot_request, 1}, 10);
      job.lane = Lane::kBulk;
      uses_drafts ? scheduler.plan_with_draft(round, job, snapshots.front())
                  : scheduler.plan_round(round, {&job, 1});
      EXPECT_TRUE(is_admitted(job));
      snapshots.push_back(scheduler.list_backlogs(round));
    }
    return scheduler.get_max_backlog(round);
  };
  EXPECT_LT(measure_backlog(/*uses_drafts=*/true), measure_backlog(/*uses_drafts=*/false) * 3 / 2);
}

// Each request has the row of stripe 0 as its item 5. The other rows never repeat.
std::vector<uint32_t> list_last_hot_items(size_t item_count, double utilization, uint32_t backlog = 0) {
  HotRowFilter filter(/*position_count=*/49, /*quantum_rounds=*/20);
  filter.set_load(utilization, std::vector<uint32_t>(49, backlog));
  PlanRequest request{.tables = {{.id = 1}}, .items = std::vector<PlanItem>(item_count)};
  std::vector<uint32_t> hot_items;
  for (StripeId stripe = 0; stripe < 200'000;) {
    for (PlanItem& item : request.items) item = {.stripe = ++stripe, .slot = 0};
    request.items[5].stripe = 0;
    hot_items.clear();
    filter.list_hot_items(request, hot_items);
  }
  return hot_items;
}

TEST(HotRowFilter, FindsARowThatTakesATenthOfAServer) {
  EXPECT_EQ(list_last_hot_items(300, 0.9), std::vector<uint32_t>{5});  // 15% of a server's tokens.
  EXPECT_TRUE(list_last_hot_items(300, 0.3).empty());                  // 5%.
  EXPECT_TRUE(list_last_hot_items(700, 1).empty());                    // 7%.
  EXPECT_EQ(list_last_hot_items(700, 1, /*backlog=*/1000), std::vector<uint32_t>{5});
  EXPECT_TRUE(list_last_hot_items(4096, 1).empty());  // 1%.
}

}  // namespace
}  // namespace batchstore
