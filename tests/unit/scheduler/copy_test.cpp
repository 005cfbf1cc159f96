#include <gmock/gmock.h>

#include "scheduler/loan_policy.h"
#include "scheduler/round_scheduler.h"

namespace batchstore {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;

TEST(RequestSketch, KeepsAHotRowAmongManyColdOnes) {
  RequestSketch sketch;
  const uint64_t hot = RequestSketch::hash_row({0, 1, 0});
  for (StripeId stripe = 1; stripe <= 100'000; ++stripe) {
    sketch.add_request(RequestSketch::hash_row({stripe, 1, 0}));
    if (stripe % 500 == 0) sketch.add_request(hot);
  }
  EXPECT_NEAR(sketch.get_count(hot), 195, 5);
  EXPECT_LE(sketch.get_count(RequestSketch::hash_row({7, 1, 0})), 1);
}

TEST(Loans, EqualizeUtilizationOnlyWhenAGroupIsBusy) {
  const std::vector<GroupDemand> groups{{130, 100, 130}, {80, 100}, {60, 100}, {}};
  EXPECT_THAT(compute_loans(groups, 0), Each(0));
  EXPECT_THAT(compute_loans(groups, 1), ElementsAre(DoubleNear(10, 1e-9), 0, 0, 0));
  EXPECT_THAT(compute_loans(groups, 2), ElementsAre(DoubleNear(30, 1e-9), 0, 0, 0));
  EXPECT_THAT(compute_loans(std::vector<GroupDemand>{{49, 100, 49}, {1, 100}}, 1), Each(0));
}

TEST(Loans, DoNotExceedTheReadsOfHotRows) {
  EXPECT_THAT(compute_loans(std::vector<GroupDemand>{{130, 100, 5}, {70, 100}}, 1),
              ElementsAre(DoubleNear(5, 1e-9), 0));
}

TEST(LoanCalendar, ADelayedLoanFreesNoGrantedRound) {
  LoanCalendar calendar;
  calendar.add_loan(10, {.term = 3, .round = 1000}, {5, {40, 41}});
  calendar.take_round(5, 50);
  calendar.add_loan(46, {.term = 3, .round = 1016}, {5, {30}});
  std::vector<Round> rounds;
  for (Round round; (round = calendar.find_next_round(5, 46)) != LoanCalendar::kNoRound;) {
    rounds.push_back(calendar.get_source(5, round).round);
    calendar.take_round(5, round);
  }
  EXPECT_THAT(rounds, ElementsAre(1041, 1046));
  calendar.remove_expired_servers(46);
  EXPECT_TRUE(calendar.get_servers().empty());
}

TEST(Spares, KeepTheirGrantedRoundsWhenTheyExchangePositionsWithMembers) {
  RoundScheduler scheduler(make_layout("simplex7", 0).value(), {.spare_count = 1});
  std::vector<Round> rounds;
  scheduler.reserve_rounds(2, 100, 20, 20, rounds);
  scheduler.reserve_rounds(7, 100, 5, 5, rounds);
  scheduler.replace_member(2, 7);
  EXPECT_EQ(scheduler.get_backlog(2, 100), 5);
  EXPECT_EQ(scheduler.get_backlog(7, 100), 20);
}

TEST(CopyDirectory, CountsNoMoreRequestsThanTheGroupCanServe) {
  constexpr uint32_t kPositionCount = 7;
  CopyDirectory directory(kPositionCount, /*quantum_rounds=*/1, /*seed=*/1);
  std::vector<PlanJob> backlog(10'000, {.rows = {{1, 1, 0}}});
  std::vector<PlanJob*> jobs;
  for (PlanJob& job : backlog) jobs.push_back(&job);
  directory.count_requests(1, jobs, [](const RowKey& key) { return std::optional(HotRow{key}); });
  EXPECT_GE(backlog.front().hot_rows.front()->count, kHalfLifeQuanta * kPositionCount - 1);
  EXPECT_LE(backlog.front().hot_rows.front()->count, 2 * kHalfLifeQuanta * kPositionCount + 1);
}

// The hottest of 34 groups borrows most of its tokens. See journal/large-clusters.md.
TEST(CopyLoads, CoverLoansLargerThanTheGroup) {
  constexpr uint32_t kLentServerCount = 200;
  constexpr uint16_t kLoanIntervalRounds = 4;
  constexpr uint32_t kRequestsPerRound = 50;  // Of the 57 tokens.
  const std::shared_ptr<const Layout> layout = make_layout("simplex7", 0).value();
  RoundScheduler scheduler(layout, {});
  CopyPlanner& planner = scheduler.get_copy_planner();
  const SymbolRequest request{0, layout->get_plain_position(0, 0)};
  size_t refusal_count = 0;
  for (Round round = 1; round <= 1500; ++round) {
    for (ServerId server = round % kLoanIntervalRounds; server < kLentServerCount;
         server += kLoanIntervalRounds)
      planner.get_loans().add_loan(round, {.term = 1, .round = round}, {server, {kHorizonQuanta}});
    std::vector<PlanJob> jobs(kRequestsPerRound, {.requests = {request}, .rows = {{1, 1, 0}}});
    std::vector<PlanJob*> pointers;
    for (PlanJob& job : jobs) pointers.push_back(&job);
    planner.get_directory().count_requests(round, pointers, [&](const RowKey& key) {
      return std::optional(HotRow{key, request});
    });
    scheduler.plan_round(round, pointers);
    for (const PlannedLoad& load : scheduler.get_planned_loads())
      planner.get_directory().record_report(load.location, load.row->key, load.row->id, true);
    for (const PlanJob& job : jobs) refusal_count += round > 1000 && job.retry_after_rounds != 0 ? 1 : 0;
  }
  EXPECT_EQ(refusal_count, 0);
}

TEST(CopyLoads, StayOnSufficientHoldersIfAVersionLastsFewRoundTrips) {
  const std::shared_ptr<const Layout> layout = make_layout("simplex15,simplex15", 0).value();
  const auto count_outside_locations = [&](uint32_t round_trip_rounds, uint32_t request_count) {
    CopyPlanner planner(layout->get_parameters(), /*quantum_rounds=*/1, /*seed=*/1);
    planner.get_directory().set_round_trip(round_trip_rounds);
    const Calendar calendar(layout->get_parameters().position_count, 0, 1);
    int outside_count = 0;
    for (int draw = 0; draw < 20; ++draw) {
      HotRow row{.holders = layout->get_holders(0, 0)};
      row.count = request_count;
      row.commit_count = 2;  // One commit per 64 rounds.
      const std::optional<CopyLocation> location =
          planner.choose_new_location(calendar, Lane::kSmall, row, kMinCopyGainQuanta);
      outside_count += location && !row.is_holder(*location) ? 1 : 0;
    }
    return outside_count;
  };
  EXPECT_GT(count_outside_locations(1, 500), 0);
  EXPECT_EQ(count_outside_locations(50, 500), 0);
  EXPECT_GT(count_outside_locations(50, 5000), 0);
}

TEST(CopyLoads, NeverDelayAGuaranteedBatch) {
  const std::shared_ptr<const Layout> layout = make_layout("simplex15,simplex15", 0).value();
  RoundScheduler scheduler(layout, {});
  const auto get_request = [&](uint32_t slot) {
    return SymbolRequest{0, layout->get_plain_position(0, slot)};
  };
  size_t load_count = 0;
  size_t copy_read_count = 0;
  for (Round round = 1; round <= 2000; ++round) {
    PlanJob job;
    for (uint64_t index = 0; index <= mix_bits(round) % 64; ++index) {
      job.rows.push_back(
          {round / 100, 1, static_cast<uint32_t>(mix_bits(round * 64 + index) % (1 + round % 4))});
      job.requests.push_back(get_request(job.rows.back().slot));
    }
    const std::array jobs{&job};
    scheduler.get_copy_planner().get_directory().count_requests(round, jobs, [&](const RowKey& key) {
      return std::optional(HotRow{key, get_request(key.slot), layout->get_holders(0, key.slot)});
    });
    scheduler.plan_round(round, jobs);
    ASSERT_EQ(job.retry_after_rounds, 0);
    ASSERT_EQ(std::ranges::count(job.set_sizes, 0), job.copy_reads.size());
    for (Position position = 0; position < 225; ++position)
      ASSERT_LE(scheduler.get_backlog(position, round), 1);
    for (const PlannedLoad& load : scheduler.get_planned_loads()) {
      scheduler.get_copy_planner().get_directory().record_report(load.location, load.row->key, load.row->id,
                                                                 true);
    }
    load_count += scheduler.get_planned_loads().size();
    copy_read_count += job.copy_reads.size();
  }
  EXPECT_GT(load_count, 100);
  EXPECT_GT(copy_read_count, 4 * load_count);
}

}  // namespace
}  // namespace batchstore
