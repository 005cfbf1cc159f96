// Servers that fall behind their grants, or answer slowly.
#include <gmock/gmock.h>

#include "checked_scheduler.h"

namespace batchstore {
namespace {

constexpr Round kReportInterval = 250;

class LagTrackerTest : public testing::Test {
 protected:
  static constexpr Position kPositionCount = 3;

  // Grants every round of one interval. Position i reports the reads up to `delays[i]` rounds ago.
  // Returns the estimate for position 0.
  LagEstimate run_interval(const std::array<Round, kPositionCount>& delays,
                           const std::array<uint32_t, kPositionCount>& queue_lags = {}) {
    for (const Round end = round_ + kReportInterval; round_ < end; ++round_) {
      tracker_.record_grants(round_, std::vector<Grant>{{0, 0}, {1, 0}, {2, 0}});
    }
    PositionSet readable;
    LagEstimate estimate;
    for (Position position = kPositionCount; position-- > 0;) {
      estimate = tracker_.record_report(position, round_, {queue_lags[position], round_ - delays[position]});
      readable.insert(position);
    }
    tracker_.observe_group(readable, std::vector(kPositionCount, backlog_));
    return estimate;
  }

  LagTracker tracker_{kPositionCount};
  Round round_ = 1000;
  uint32_t backlog_ = 0;
};

TEST_F(LagTrackerTest, CountsGrantsThatOneServerReceivesLaterThanTheOthers) {
  run_interval({4, 4, 4});
  EXPECT_NEAR(run_interval({200, 4, 4}).lag, 95, 5);
}

TEST_F(LagTrackerTest, IgnoresADelayThatAllServersShare) {
  run_interval({200, 200, 200});
  EXPECT_EQ(run_interval({220, 200, 200}).lag, 0);
}

TEST_F(LagTrackerTest, OneLateClientCountsOnlyWithItsGrants) {
  tracker_.record_grants(1000, std::vector<Grant>{{0, 0}, {0, 1}, {0, 2}});
  EXPECT_EQ(tracker_.record_report(0, 2000, {.newest_round = 1000}).lag, 1);
  EXPECT_EQ(tracker_.record_report(0, 2250, {.newest_round = 1000}).lag, 0);  // It abandoned the other two.
}

TEST_F(LagTrackerTest, QueueLagWithholdsAShareOnlyWhileTokensAreSpare) {
  backlog_ = kHorizonQuanta;
  run_interval({1, 1, 1});
  const LagEstimate estimate = run_interval({1, 1, 1}, /*queue_lags=*/{100, 0, 0});
  EXPECT_EQ(estimate.lag, 50);
  EXPECT_EQ(estimate.withheld_share, 0);
  backlog_ = 0;
  run_interval({1, 1, 1});
  EXPECT_GT(run_interval({1, 1, 1}, /*queue_lags=*/{100, 0, 0}).withheld_share, 0);
}

TEST_F(LagTrackerTest, WithheldShareFollowsALastingDelayOnly) {
  run_interval({1, 1, 1});
  EXPECT_LT(run_interval({200, 1, 1}).withheld_share, 0.05);
  for (int count = 0; count < 100; ++count) run_interval({200, 1, 1});
  EXPECT_DOUBLE_EQ(run_interval({200, 1, 1}).withheld_share, 0.9);
  for (int count = 0; count < 60; ++count) run_interval({1, 1, 1});
  EXPECT_EQ(run_interval({1, 1, 1}).withheld_share, 0);
}

// The clients' windows limit such queues too, and both together cost throughput.
TEST_F(LagTrackerTest, IgnoresAQueueThatAllServersShare) {
  run_interval({1, 1, 1}, /*queue_lags=*/{100, 100, 100});
  const uint32_t withheld_count = run_interval({1, 1, 1}, /*queue_lags=*/{100, 100, 100}).lag;
  EXPECT_EQ(withheld_count, 0);
}

TEST_F(LagTrackerTest, CountsTheWholeLagAgainAfterASharedQueueHasEnded) {
  run_interval({4, 4, 4}, /*queue_lags=*/{100, 100, 100});
  for (int count = 0; count < 60; ++count) run_interval({4, 4, 4});
  EXPECT_NEAR(run_interval({200, 4, 4}).lag, 95, 5);
}

class WithheldRoundsTest : public testing::Test {
 protected:
  RoundScheduler scheduler_{make_layout(kDefaultSpec, 0).value(), {}};
};

TEST_F(WithheldRoundsTest, LagExtendsTheBacklogOnce) {
  std::vector<Round> reserved;
  scheduler_.reserve_rounds(7, 100, 40, 40, reserved);
  scheduler_.withhold_rounds(7, 100, {.lag = 10}, kReportInterval);
  EXPECT_EQ(scheduler_.get_backlog(7, 100), 50);
  scheduler_.withhold_rounds(7, 125, {.lag = 12}, kReportInterval);
  EXPECT_EQ(scheduler_.get_backlog(7, 125), 27);
}

TEST_F(WithheldRoundsTest, RepeatedReportsWithholdTheShareOnce) {
  for (const Round round : {100, 101}) scheduler_.withhold_rounds(7, round, {.withheld_share = 0.75}, 250);
  std::vector<Round> reserved;
  scheduler_.reserve_rounds(7, 101, 25, 100, reserved);
  ASSERT_EQ(reserved.size(), 25);
  EXPECT_EQ(reserved.back() - reserved.front(), 24 * 4);
  EXPECT_GE(scheduler_.get_backlog(7, 101), 100);
}

// At a read budget of 50,000, reports are 2,500 rounds apart.
TEST_F(WithheldRoundsTest, CoverALongReportInterval) {
  scheduler_.withhold_rounds(7, 100, {.withheld_share = 0.75}, 2500);
  std::vector<Round> reserved;
  scheduler_.reserve_rounds(7, 2000, 100, 100, reserved);
  ASSERT_GE(reserved.size(), 25);
  for (size_t index = 1; index < reserved.size(); ++index)
    EXPECT_EQ(reserved[index] - reserved[index - 1], 4);
}

TEST_F(WithheldRoundsTest, EndWithTheReportIntervalOrTheNextReport) {
  for (const Position position : {7, 8})
    scheduler_.withhold_rounds(position, 100, {.withheld_share = 0.75}, 2500);
  scheduler_.withhold_rounds(8, 200, {}, 2500);
  std::vector<Round> reserved;
  scheduler_.reserve_rounds(8, 2000, 100, 100, reserved);
  scheduler_.reserve_rounds(7, 3000, 100, 100, reserved);
  EXPECT_EQ(reserved.size(), 200);
}

TEST_F(WithheldRoundsTest, BecomeIdleRoundsOncePast) {
  scheduler_.withhold_rounds(7, 0, {.lag = 5}, kReportInterval);
  std::vector<RoundRange> idle;
  scheduler_.claim_idle_rounds(7, 3, 2, idle);
  EXPECT_THAT(idle, testing::ElementsAre(RoundRange{0, 2}));
  scheduler_.claim_idle_rounds(7, 3, 100, idle);
  EXPECT_THAT(idle, testing::ElementsAre(RoundRange{0, 2}, RoundRange{2, 1}));
}

TEST(SlowPositionTest, GetsReadsOnlyWhenTheOthersHaveABacklog) {
  RoundScheduler scheduler(make_layout("simplex15", 0).value(), {});
  PositionSet slow;
  slow.insert(7);
  scheduler.set_down_positions({}, slow);
  const auto count_slow_grants = [&](Round round, size_t request_count) {
    PlanJob job{.requests = std::vector(request_count, SymbolRequest{.position = 7})};
    scheduler.plan_round(round, std::vector{&job});
    EXPECT_TRUE(is_admitted(job));
    return std::ranges::count_if(job.grants, [](Grant grant) { return grant.position == 7; });
  };
  EXPECT_EQ(count_slow_grants(100, 1), 0);
  EXPECT_EQ(count_slow_grants(200, 7), 0);
  EXPECT_GT(count_slow_grants(300, 200), 0);
}

}  // namespace
}  // namespace batchstore
