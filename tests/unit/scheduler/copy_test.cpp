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
  const std::vector<GroupDemand> groups{{130, 100}, {80, 100}, {60, 100}, {}};
  EXPECT_THAT(compute_loans(groups, 0), Each(0));
  EXPECT_THAT(compute_loans(groups, 1), ElementsAre(DoubleNear(10, 1e-9), 0, 0, 0));
  EXPECT_THAT(compute_loans(groups, 2), ElementsAre(DoubleNear(30, 1e-9), 0, 0, 0));
  EXPECT_THAT(compute_loans(std::vector<GroupDemand>{{60, 100}, {1, 100}}, 1), Each(0));
}

TEST(AuxiliaryCalendar, ADelayedLoanFreesNoGrantedRound) {
  AuxiliaryCalendar calendar;
  calendar.advance_to(10);
  calendar.add_loan({.term = 3, .round = 1000}, {5, uint64_t{0b11} << 40U});
  calendar.take_round(5, 40);
  calendar.advance_to(46);
  calendar.add_loan({.term = 3, .round = 1016}, {5, uint64_t{1} << 30U});
  std::vector<Round> rounds;
  for (uint32_t offset = 0; (offset = calendar.find_free_offset(5, 0)) != AuxiliaryCalendar::kNoFreeRound;) {
    rounds.push_back(calendar.get_source(5, offset).round);
    calendar.take_round(5, offset);
  }
  EXPECT_THAT(rounds, ElementsAre(1041, 1046));
}

TEST(CopyLoads, StayOnSufficientHoldersIfAVersionLastsFewRoundTrips) {
  const std::shared_ptr<const Layout> layout = make_layout("simplex15,simplex15", 0).value();
  const auto count_outside_hosts = [&](uint32_t round_trip_rounds, uint32_t request_count) {
    CopyPlanner planner(layout->get_parameters(), /*seed=*/1);
    planner.set_round_trip(round_trip_rounds);
    const Calendar calendar(layout->get_parameters().position_count);
    int outside_count = 0;
    for (int draw = 0; draw < 20; ++draw) {
      HotRow row{.holders = layout->get_holders(0, 0)};
      row.count = request_count;
      row.commit_count = 2;  // One commit per 64 rounds.
      outside_count += row.is_holder(planner.choose_new_host(calendar, row, 0).value()) ? 0 : 1;
    }
    return outside_count;
  };
  EXPECT_GT(count_outside_hosts(1, 500), 0);
  EXPECT_EQ(count_outside_hosts(50, 500), 0);
  EXPECT_GT(count_outside_hosts(50, 5000), 0);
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
    scheduler.get_copies(round).get_directory().count_requests(round, jobs, [&](const RowKey& key) {
      return std::optional(HotRow{key, get_request(key.slot), layout->get_holders(0, key.slot)});
    });
    scheduler.plan_round(round, jobs);
    ASSERT_EQ(job.retry_after_rounds, 0);
    ASSERT_EQ(std::ranges::count(job.set_sizes, 0), job.copy_reads.size());
    for (Position position = 0; position < 225; ++position)
      ASSERT_LE(scheduler.get_backlog(position, round), 1);
    for (const PlannedLoad& load : scheduler.get_planned_loads()) {
      scheduler.get_copies(round).get_directory().record_report(load.host, load.row->key, load.row->id, true);
    }
    load_count += scheduler.get_planned_loads().size();
    copy_read_count += job.copy_reads.size();
  }
  EXPECT_GT(load_count, 100);
  EXPECT_GT(copy_read_count, 4 * load_count);
}

}  // namespace
}  // namespace batchstore
