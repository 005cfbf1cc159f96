// Scripted cases: set choice, maintenance rounds, and planning without a budget.
#include <gmock/gmock.h>

#include "checked_scheduler.h"
#include "common/check.h"

namespace batchstore {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr SymbolRequest kHotRequest = {.position = 7};

PlanJob make_repeats(size_t count, SymbolRequest request = kHotRequest) {
  return {.requests = std::vector(count, request)};
}

std::vector<size_t> count_grants(const PlanJob& job) {
  std::vector<size_t> counts(kMaxPositions);
  for (const Grant grant : job.grants) ++counts[grant.position];
  return counts;
}

TEST(RoundSchedulerTest, FortyWorkersGetOneRowInOneRoundWithTwentyFourServersDown) {
  CheckedScheduler scheduler(kDefaultSpec);
  for (Round round = 0; round < 200; ++round) {
    scheduler.set_down_positions(scheduler.draw_positions(24));
    std::vector<PlanJob> jobs(40, scheduler.draw_job(1));
    scheduler.plan_round(round, jobs);
    ASSERT_TRUE(std::ranges::all_of(jobs, is_admitted));
    ASSERT_EQ(get_last_offset(jobs), 0);
  }
}

TEST(RoundSchedulerTest, ExactSolverRunsWhenTheGreedyChoiceMisses) {
  CheckedScheduler scheduler(kDefaultSpec);
  const uint64_t initial_count = get_probe_counter("scheduler_exact_solver");
  for (Round round = 0; round < 200; ++round) {
    std::vector jobs = {scheduler.draw_job(64, scheduler.draw_job(2).requests, 100)};
    scheduler.plan_round(round, jobs);
    ASSERT_EQ(get_last_offset(jobs), 0);
  }
  EXPECT_GT(get_probe_counter("scheduler_exact_solver"), initial_count);
}

TEST(RoundSchedulerTest, FewReservedPositionsDoNotDelayABatch) {
  CheckedScheduler scheduler(kDefaultSpec);
  for (Position position = 0; position < 20; ++position) scheduler.reserve_rounds(position, 5, 3, 3);
  std::vector jobs = {make_repeats(44)};
  scheduler.plan_round(5, jobs);
  EXPECT_TRUE(is_admitted(jobs[0]));
  EXPECT_EQ(get_last_offset(jobs), 0);
}

TEST(RoundSchedulerTest, UnderLoadAShortWaitBeatsTwoTokensButALongOneDoesNot) {
  CheckedScheduler scheduler(kDefaultSpec);
  for (Round round = 0; round < 100; ++round) {
    std::vector<PlanJob> load(1);
    for (Position position = 0; position < 225; ++position) load[0].requests.push_back({0, position});
    scheduler.plan_round(round, load);
  }
  std::vector jobs = {make_repeats(65)};
  scheduler.plan_round(100, jobs);
  EXPECT_THAT(std::span(jobs[0].set_sizes).first(4), Each(1));
  EXPECT_EQ(jobs[0].set_sizes.back(), 2);
  EXPECT_LT(get_last_offset(jobs), 25);
}

TEST(RoundSchedulerTest, AnIdleGroupSpendsTokensToEndABurstEarly) {
  CheckedScheduler scheduler(kDefaultSpec);
  std::vector jobs(300, make_repeats(1));
  scheduler.plan_round(0, jobs);
  EXPECT_TRUE(std::ranges::all_of(jobs, is_admitted));
  EXPECT_LT(get_last_offset(jobs), 8);
}

TEST(RoundSchedulerTest, UndecodableRequestGetsAnEmptySet) {
  CheckedScheduler scheduler("replica3", 3);
  std::vector jobs = {scheduler.draw_job(1), scheduler.draw_job(1)};
  jobs[0].excluded = scheduler.draw_positions(3);
  jobs[0].excluded.insert(kMaxPositions - 1);  // Not in the layout, so it is ignored.
  scheduler.plan_round(0, jobs);
  EXPECT_THAT(jobs[0].set_sizes, ElementsAre(0));
  EXPECT_THAT(jobs[1].set_sizes, ElementsAre(1));
}

TEST(MaintenanceTest, ClaimsEachRecentIdleRoundOnce) {
  CheckedScheduler scheduler(kDefaultSpec);
  std::vector jobs = {make_repeats(1)};
  scheduler.plan_round(10'000, jobs);
  EXPECT_THAT(scheduler.claim_idle_rounds(7, 10'002, 3), ElementsAre(9'998, 9'999, 10'001));
  EXPECT_EQ(scheduler.claim_idle_rounds(7, 10'002, 1000).size(), Calendar::kPastQuanta - 4);
  EXPECT_EQ(scheduler.claim_idle_rounds(7, 10'252, 1000).size(), 250);
  EXPECT_EQ(scheduler.get_max_backlog(10'252), 0);
}

TEST(MaintenanceTest, SpreadsReservationsAndLetsLookupsUseTheGaps) {
  CheckedScheduler scheduler("replica3", 3);
  const std::vector<Round> rounds = scheduler.reserve_rounds(0, 100, 10, 50);
  ASSERT_EQ(rounds.size(), 10);
  for (size_t i = 0; i < rounds.size(); ++i) EXPECT_EQ((rounds[i] - 100) / 5, i);
  std::vector jobs = {scheduler.draw_job(30 * 3 - 6)};
  scheduler.plan_round(100, jobs);
  EXPECT_EQ(get_last_offset(jobs), 29);
}

TEST(MaintenanceTest, ReservationsAreBounded) {
  CheckedScheduler scheduler(kDefaultSpec);
  EXPECT_EQ(scheduler.reserve_rounds(0, 100, UINT32_MAX, 25).size(),
            25 + kExtendedHorizonQuanta + kMaxAgingQuanta + 1);
  EXPECT_TRUE(scheduler.reserve_rounds(0, 100, 1, 25).empty());
}

TEST(MaintenanceTest, PlanForAnEarlierRoundAvoidsClaimedRounds) {
  CheckedScheduler scheduler(kDefaultSpec);
  EXPECT_THAT(scheduler.claim_idle_rounds(7, 101, 1), ElementsAre(100));
  std::vector jobs = {make_repeats(1)};
  scheduler.plan_round(100, jobs);
  EXPECT_EQ(get_last_offset(jobs), 1);
}

TEST(UnbudgetedTest, UniformLoadIsReadDirectlyAtOffsetZero) {
  CheckedScheduler scheduler(kDefaultSpec, 0, {.has_budget = false});
  std::vector<PlanJob> jobs(10, scheduler.draw_job(kMaxPlanItems));
  scheduler.plan_round(0, jobs);
  for (const PlanJob& job : jobs) EXPECT_EQ(job.grants.size(), kMaxPlanItems);
  EXPECT_EQ(get_last_offset(jobs), 0);
}

TEST(UnbudgetedTest, UnavailablePositionIsReadFromAPair) {
  CheckedScheduler scheduler(kDefaultSpec, 0, {.has_budget = false});
  std::vector jobs = {make_repeats(3), make_repeats(3), make_repeats(3, {.position = 8})};
  jobs[0].excluded.insert(7);
  PositionSet down;
  down.insert(8);
  scheduler.set_down_positions(down);
  scheduler.plan_round(0, jobs);
  EXPECT_THAT(jobs[0].set_sizes, Each(2));
  EXPECT_THAT(jobs[1].set_sizes, Each(1));
  EXPECT_THAT(jobs[2].set_sizes, Each(2));
}

TEST(UnbudgetedTest, HotRowSpreadsOverReplicasAndCodedSets) {
  for (const auto& [spec, max_share] :
       {std::pair("replica3", 0.35), std::pair("simplex15,simplex15", 0.25)}) {
    CheckedScheduler scheduler(spec, 225, {.has_budget = false});
    std::vector jobs = {make_repeats(kMaxPlanItems, scheduler.draw_request())};
    scheduler.plan_round(0, jobs);
    EXPECT_LT(std::ranges::max(count_grants(jobs[0])), max_share * kMaxPlanItems) << spec;
  }
}

}  // namespace
}  // namespace batchstore
