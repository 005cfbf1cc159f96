// The bulk lane, alone and beside small lookups, on slow and fast disks.
#include <map>

#include "checked_scheduler.h"

namespace batchstore {
namespace {

constexpr uint32_t kServerCount = 49;
constexpr size_t kLookupRows = 4096;

// The parameter is the rounds per quantum.
class BulkLaneTest : public testing::TestWithParam<uint32_t> {
 protected:
  struct LoopResult {
    double rows_per_round = 0;
    size_t refusal_count = 0;
    std::vector<Round> latencies;  // Sorted.
  };

  uint32_t count_rounds(uint32_t quantum_count) const { return quantum_count * GetParam(); }

  PlanJob draw_bulk_job() {
    PlanJob job = scheduler_.draw_job(kLookupRows);
    job.lane = Lane::kBulk;
    return job;
  }

  // Each client starts a lookup when its last has ended, and retries when it is told to.
  LoopResult run_closed_loop(size_t client_count, size_t lookup_count) {
    struct Client {
      PlanJob job;
      Round start_round = 0;
    };
    std::multimap<Round, Client> clients;
    for (size_t count = 0; count < client_count; ++count) clients.emplace(0, Client{draw_bulk_job()});
    LoopResult result;
    Round end_round = 0;
    while (result.latencies.size() < lookup_count) {
      auto entry = clients.extract(clients.begin());
      auto& [job, start_round] = entry.mapped();
      scheduler_.plan_round(entry.key(), {&job, 1});
      if (is_admitted(job)) {
        end_round = entry.key() += job.wait_rounds;
        result.latencies.push_back(end_round - std::exchange(start_round, end_round));
        job = draw_bulk_job();
      } else {
        entry.key() += job.retry_after_rounds;
        ++job.refusal_count;
        ++result.refusal_count;
      }
      clients.insert(std::move(entry));
    }
    std::ranges::sort(result.latencies);
    result.rows_per_round = static_cast<double>(lookup_count * kLookupRows) / static_cast<double>(end_round);
    return result;
  }

  CheckedScheduler scheduler_{"simplex7,simplex7", 0, {.quantum_rounds = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(QuantumRounds, BulkLaneTest, testing::Values(1, 20));

TEST_P(BulkLaneTest, ManyClientsTakeTurnsAtTheRoofline) {
  const LoopResult result = run_closed_loop(100, 400);
  EXPECT_GT(result.rows_per_round, 0.95 * kServerCount);
  EXPECT_LT(result.latencies.back(), result.latencies[200] * 3 / 2);
  EXPECT_LT(result.refusal_count, 2 * 500);
}

TEST_P(BulkLaneTest, ASlowServerIsNotReadWhileTheBacklogIsBelowTheHorizon) {
  constexpr Position kSlowPosition = 7;
  PositionSet slow;
  slow.insert(kSlowPosition);
  scheduler_.set_down_positions({}, slow);
  for (Round backlog = 0; backlog < count_rounds(kBulkHorizonQuanta / 2);) {
    PlanJob job = draw_bulk_job();
    scheduler_.plan_round(0, {&job, 1});
    ASSERT_TRUE(is_admitted(job));
    EXPECT_TRUE(
        std::ranges::none_of(job.grants, [](Grant grant) { return grant.position == kSlowPosition; }));
    backlog = job.wait_rounds;
  }
}

TEST_P(BulkLaneTest, DownServersCostOnlyTheirTokensAndTheirRowsSecondReads) {
  constexpr uint32_t kDownCount = 5;
  scheduler_.set_down_positions(scheduler_.draw_positions(kDownCount));
  const double tokens_per_row = 1 + static_cast<double>(kDownCount) / kServerCount;
  EXPECT_GT(run_closed_loop(40, 300).rows_per_round, 0.92 * (kServerCount - kDownCount) / tokens_per_row);
}

TEST_P(BulkLaneTest, ASmallBatchGetsDisjointSetsAndNoWaitBehindBulkReads) {
  std::vector jobs = {draw_bulk_job()};
  scheduler_.plan_round(0, jobs);
  jobs = {{.requests = std::vector(scheduler_.get_parameters().batch_size, scheduler_.draw_request())}};
  scheduler_.plan_round(1, jobs);
  ASSERT_TRUE(is_admitted(jobs[0]));
  EXPECT_EQ(jobs[0].wait_rounds, 0);
  PositionSet positions;
  for (const Grant grant : jobs[0].grants) positions.insert(grant.position);
  EXPECT_EQ(positions.size(), jobs[0].grants.size());
}

TEST_P(BulkLaneTest, GetsAQuarterOfTheTokensBesideAnOverloadOfSmallLookups) {
  PlanJob bulk_job = draw_bulk_job();
  Round bulk_round = 0;
  size_t small_row_count = 0;
  size_t bulk_row_count = 0;
  constexpr Round kRoundCount = 12'000;
  for (Round round = 0; round < kRoundCount; ++round) {
    std::vector jobs = {scheduler_.draw_job(32), scheduler_.draw_job(32)};
    scheduler_.plan_round(round, jobs);
    for (const PlanJob& job : jobs) small_row_count += job.set_sizes.size();
    if (round < bulk_round) continue;
    scheduler_.plan_round(round, {&bulk_job, 1});
    bulk_round = round + bulk_job.retry_after_rounds;
    bulk_job.refusal_count = is_admitted(bulk_job) ? 0 : bulk_job.refusal_count + 1;
    bulk_row_count += bulk_job.set_sizes.size();
    if (is_admitted(bulk_job)) bulk_job = draw_bulk_job();
  }
  const auto token_count = static_cast<double>(kRoundCount * kServerCount);
  EXPECT_GT(static_cast<double>(bulk_row_count), 0.23 * token_count);
  EXPECT_NEAR(static_cast<double>(small_row_count) / token_count, 0.76, 0.06);
}

TEST_P(BulkLaneTest, ALookupThatWouldTimeOutGetsNoTokens) {
  std::vector<PlanJob> jobs(GetParam());
  for (PlanJob& job : jobs) job = draw_bulk_job();
  scheduler_.plan_round(0, jobs);
  jobs = {draw_bulk_job()};
  jobs[0].remaining_rounds = count_rounds(60);
  scheduler_.plan_round(0, jobs);
  EXPECT_FALSE(is_admitted(jobs[0]));
  EXPECT_GT(scheduler_.get_max_backlog(0), count_rounds(80));
}

TEST_P(BulkLaneTest, TheLargestJobFitsOnOnePosition) {
  CheckedScheduler scheduler("replica3", 3, {.quantum_rounds = GetParam()});
  PlanJob job{.requests = std::vector(kMaxPlanItems, scheduler.draw_request()), .lane = Lane::kBulk};
  job.excluded = scheduler.draw_positions(2);
  scheduler.plan_round(0, {&job, 1});
  EXPECT_EQ(job.wait_rounds, kMaxPlanItems - 1);
}

TEST_P(BulkLaneTest, OneHotRowDoesNotOverflowItsServersQueues) {
  constexpr uint32_t kQueueCapacity = 1000;
  CheckedScheduler scheduler("replica3", 72, {.quantum_rounds = GetParam()});
  std::vector jobs(4, PlanJob{.requests = std::vector(kQueueCapacity, scheduler.draw_request()),
                              .lane = Lane::kBulk,
                              .queue_capacity = kQueueCapacity});
  scheduler.plan_round(0, jobs);
  EXPECT_TRUE(is_admitted(jobs[0]));
  EXPECT_LE(get_last_offset(jobs), kQueueCapacity);
}

// Every taken round is checked for reuse, and every backlog against the taken rounds.
TEST_P(BulkLaneTest, SharesNoRoundWithSmallReadsOrMaintenance) {
  Round round = 0;
  for (int step = 0; step < 300; ++step) {
    round += scheduler_.draw_below(step % 50 == 0 ? count_rounds(3000) : 100);
    std::vector jobs = {scheduler_.draw_job(1 + scheduler_.draw_below(200)), draw_bulk_job()};
    jobs[1].requests.resize(1 + scheduler_.draw_below(kLookupRows));
    for (PlanJob& job : jobs) job.remaining_rounds = scheduler_.draw_below(count_rounds(200));
    scheduler_.plan_round(round, jobs);
    scheduler_.claim_idle_rounds(scheduler_.draw_position(), round, scheduler_.draw_below(count_rounds(600)));
    scheduler_.reserve_rounds(scheduler_.draw_position(), round, scheduler_.draw_below(100),
                              count_rounds(250));
    scheduler_.get_max_backlog(round);
  }
}

}  // namespace
}  // namespace batchstore
