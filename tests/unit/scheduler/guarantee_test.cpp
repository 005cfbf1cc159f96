// Properties that hold for every layout, under seeded random traffic.
#include "checked_scheduler.h"

namespace batchstore {
namespace {

class GuaranteeTest : public testing::TestWithParam<std::pair<const char*, uint32_t>> {
 protected:
  // Splits `request_count` requests, most of them for a few rows, into jobs.
  std::vector<PlanJob> draw_skewed_jobs(size_t request_count) {
    const PlanJob hot = scheduler_.draw_job(1 + scheduler_.draw_below(6));
    const uint32_t hot_percent = 50 + scheduler_.draw_below(70);
    std::vector<PlanJob> jobs;
    while (request_count > 0) {
      const size_t size = 1 + scheduler_.draw_below(std::min(request_count, kMaxSmallLookupRows));
      jobs.push_back(scheduler_.draw_job(size, hot.requests, hot_percent));
      request_count -= size;
    }
    return jobs;
  }

  // Takes some positions down, and returns the t - down requests that are then guaranteed.
  std::vector<PlanJob> draw_guaranteed_jobs() {
    const uint32_t down_count = scheduler_.draw_below(scheduler_.get_parameters().fault_limit + 1);
    scheduler_.set_down_positions(scheduler_.draw_positions(down_count));
    return draw_skewed_jobs(scheduler_.get_parameters().batch_size - down_count);
  }

  CheckedScheduler scheduler_{GetParam().first, GetParam().second};
};

TEST_P(GuaranteeTest, NoRoundIsGrantedTwiceOrLeaked) {
  const uint32_t position_count = scheduler_.get_parameters().position_count;
  Round round = 0;
  size_t refused_count = 0;
  for (int step = 0; step < 1500 && !HasFailure(); ++step) {
    round += scheduler_.draw_below(scheduler_.draw_below(100) == 0 ? 3000 : 3);
    if (step % 50 == 0)
      scheduler_.set_down_positions(scheduler_.draw_positions(scheduler_.draw_below(position_count * 2 / 3)));
    std::vector<PlanJob> jobs = draw_skewed_jobs(scheduler_.draw_below(2 * position_count));
    for (PlanJob& job : jobs) {
      job.is_background = scheduler_.draw_below(4) == 0;
      if (scheduler_.draw_below(8) == 0) job.excluded = scheduler_.draw_positions(2);
    }
    scheduler_.plan_round(round, jobs);
    refused_count += jobs.size() - static_cast<size_t>(std::ranges::count_if(jobs, is_admitted));
    scheduler_.claim_idle_rounds(scheduler_.draw_position(), round, scheduler_.draw_below(600));
    scheduler_.reserve_rounds(scheduler_.draw_position(), round, scheduler_.draw_below(20),
                              scheduler_.draw_below(600));
    if (step % 10 == 0) scheduler_.get_max_backlog(round);
  }
  EXPECT_GT(refused_count, 0);
}

TEST_P(GuaranteeTest, BatchWithoutBacklogTakesOneRound) {
  for (Round round = 1'000'000'000'000; round < 1'000'000'001'000; ++round) {
    std::vector<PlanJob> jobs = draw_guaranteed_jobs();
    scheduler_.plan_round(round, jobs);
    ASSERT_TRUE(std::ranges::all_of(jobs, is_admitted));
    ASSERT_EQ(get_last_offset(jobs), 0);
  }
}

TEST_P(GuaranteeTest, BatchEndsOneRoundAfterTheBacklog) {
  for (Round round = 0; round < 60'000; round += 200) {
    std::vector<PlanJob> load =
        draw_skewed_jobs(scheduler_.draw_below(scheduler_.get_parameters().batch_size * 8));
    scheduler_.plan_round(round, load);
    scheduler_.reserve_rounds(scheduler_.draw_position(), round, 5, 25);
    for (Round next = round + 1; next < round + 4; ++next) {
      const uint32_t backlog = scheduler_.get_max_backlog(next);
      std::vector<PlanJob> jobs = draw_guaranteed_jobs();
      scheduler_.plan_round(next, jobs);
      ASSERT_LE(get_last_offset(jobs), backlog);
      ASSERT_TRUE(backlog > kHorizonQuanta || std::ranges::all_of(jobs, is_admitted));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, GuaranteeTest,
                         testing::Values(std::pair("simplex15,simplex15", 0), std::pair("simplex7", 0),
                                         std::pair("simplex7,simplex7", 0),
                                         std::pair("parity4,simplex7,simplex15", 0),
                                         std::pair("replica3", 30), std::pair("replica14", 240)),
                         [](const auto& info) {
                           std::string name = info.param.first;
                           std::ranges::replace(name, ',', '_');
                           return name;
                         });

}  // namespace
}  // namespace batchstore
