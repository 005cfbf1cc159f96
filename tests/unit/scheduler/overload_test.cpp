// Admission at three times the group's capacity.
#include "checked_scheduler.h"

namespace batchstore {
namespace {

constexpr Round kWarmUpRounds = 100;
constexpr Round kMeasuredRounds = 1000;

struct OverloadResult {
  double lookup_reads_per_round = 0;
  double late_fraction = 0;  // Of admitted lookups: those that end after the 50-round bound.
  size_t extra_admissions = 0;
  size_t extra_tokens = 0;
};

// Offers lookups of `job_size` requests at 3x capacity, and `extra_job` again whenever its retry delay
// allows.
OverloadResult run_overload(CheckedScheduler& scheduler, size_t job_size, PlanJob extra_job = {},
                            uint32_t hot_percent = 0) {
  OverloadResult result;
  size_t admitted_count = 0;
  size_t late_count = 0;
  Round retry_round = kWarmUpRounds;
  for (Round round = 0; round < kWarmUpRounds + kMeasuredRounds; ++round) {
    std::vector<PlanJob> jobs(3 * scheduler.get_parameters().position_count / job_size + 1);
    for (PlanJob& job : jobs) {
      job = scheduler.draw_job(job_size, extra_job.requests, hot_percent);
      // They are never retried, so they must not fill the retry schedule ahead of `extra_job`.
      if (!extra_job.requests.empty()) job.remaining_rounds = 50;
    }
    const size_t lookup_count = jobs.size();
    if (round >= retry_round) jobs.push_back(extra_job);
    scheduler.plan_round(round, jobs);
    if (round < kWarmUpRounds) continue;
    for (const PlanJob& job : std::span(jobs).first(lookup_count)) {
      admitted_count += is_admitted(job) ? 1 : 0;
      late_count += get_last_offset({&job, 1}) + 2 > 50 ? 1 : 0;
    }
    if (jobs.size() == lookup_count) continue;
    retry_round = round + jobs.back().retry_after_rounds;
    result.extra_admissions += is_admitted(jobs.back()) ? 1 : 0;
    extra_job.refusal_count = is_admitted(jobs.back()) ? 0 : extra_job.refusal_count + 1;
    result.extra_tokens += jobs.back().grants.size();
  }
  result.lookup_reads_per_round = static_cast<double>(admitted_count * job_size) / kMeasuredRounds;
  result.late_fraction = static_cast<double>(late_count) / static_cast<double>(admitted_count);
  return result;
}

TEST(OverloadTest, AdmittedJobsMeetTheBoundAtPeakThroughput) {
  for (const auto& [spec, server_count] :
       {std::pair("simplex15,simplex15", 225), std::pair("replica3", 240), std::pair("simplex7", 7)}) {
    CheckedScheduler scheduler(spec, server_count);
    const OverloadResult result = run_overload(scheduler, 32);
    EXPECT_LT(result.late_fraction, 0.01) << spec;
    EXPECT_GT(result.lookup_reads_per_round, 0.95 * server_count) << spec;
  }
}

TEST(OverloadTest, BurstOnHotRowsEndsTogetherWithinTheHorizon) {
  CheckedScheduler scheduler(kDefaultSpec);
  const PlanJob hot = scheduler.draw_job(10);
  std::vector<PlanJob> jobs(300);
  for (PlanJob& job : jobs) job = scheduler.draw_job(22, hot.requests, 25);
  scheduler.plan_round(1000, jobs);
  EXPECT_TRUE(std::ranges::all_of(jobs, is_admitted));
}

TEST(OverloadTest, BacklogOfANewLeaderGetsDirectReads) {
  CheckedScheduler scheduler(kDefaultSpec);
  std::vector<PlanJob> jobs(250);
  for (PlanJob& job : jobs) job = scheduler.draw_job(32);
  scheduler.plan_round(1000, jobs);
  size_t token_count = 0;
  size_t request_count = 0;
  for (const PlanJob& job : jobs) {
    token_count += job.grants.size();
    request_count += job.set_sizes.size();
  }
  EXPECT_LT(token_count, request_count * 105 / 100);
}

TEST(OverloadTest, SmallJobsDoNotStarveALargeOne) {
  CheckedScheduler scheduler(kDefaultSpec);
  EXPECT_GE(run_overload(scheduler, 32, scheduler.draw_job(256)).extra_admissions, 5);
}

TEST(OverloadTest, JobLongerThanTheHorizonIsAdmittedBesideCompetitorsForItsRow) {
  CheckedScheduler scheduler("replica3", 30);
  const PlanJob repeats = {.requests = std::vector(256, scheduler.draw_request())};
  const OverloadResult result = run_overload(scheduler, 8, repeats, 10);
  EXPECT_GE(result.extra_admissions, 2);
  EXPECT_GT(result.lookup_reads_per_round, 10);
}

TEST(OverloadTest, JobLongerThanTheHorizonIsAdmittedAtOnceWhenIdle) {
  CheckedScheduler scheduler("replica3", 3);
  std::vector jobs = {scheduler.draw_job(256), scheduler.draw_job(256)};
  scheduler.plan_round(0, jobs);
  ASSERT_EQ(std::ranges::count_if(jobs, is_admitted), 1);
  EXPECT_EQ(get_last_offset(jobs), 85);
  EXPECT_GT(std::max(jobs[0].retry_after_rounds, jobs[1].retry_after_rounds), 85 - kHorizonQuanta);
}

// Returns a scheduler whose three replicas each have a backlog of `round_count` in round 0.
std::unique_ptr<CheckedScheduler> make_backlog(size_t round_count) {
  auto scheduler = std::make_unique<CheckedScheduler>("replica3", 3);
  std::vector jobs = {scheduler->draw_job(3 * round_count)};
  scheduler->plan_round(0, jobs);
  return scheduler;
}

TEST(OverloadTest, RefusedJobGoesFirstAndPassesTheHorizon) {
  const auto scheduler = make_backlog(kHorizonQuanta + 3);
  std::vector jobs(10, scheduler->draw_job(3));
  for (PlanJob& job : std::span(jobs).first(5)) job.refusal_count = 2;
  jobs[7].refusal_count = 3;
  scheduler->plan_round(1, jobs);
  EXPECT_TRUE(is_admitted(jobs[7]));
  EXPECT_EQ(std::ranges::count_if(jobs, is_admitted), 1);
}

TEST(OverloadTest, JobThatCannotMeetItsDeadlineIsRefused) {
  const auto scheduler = make_backlog(30);
  std::vector jobs(2, scheduler->draw_job(3));
  jobs[0].remaining_rounds = 25;
  jobs[1].remaining_rounds = 35;
  scheduler->plan_round(1, jobs);
  EXPECT_FALSE(is_admitted(jobs[0]));
  EXPECT_TRUE(is_admitted(jobs[1]));
}

TEST(OverloadTest, RetriesAreSpacedByTheirTokens) {
  const auto scheduler = make_backlog(80);
  std::vector jobs(50, scheduler->draw_job(15));
  scheduler->plan_round(1, jobs);
  std::ranges::sort(jobs, {}, &PlanJob::retry_after_rounds);
  for (size_t index = 20; index < jobs.size(); ++index) EXPECT_EQ(jobs[index].retry_after_rounds, 5 * index);
}

// With 32 groups, a lookup of 64 ids has about two rows in each.
TEST(OverloadTest, RetriesOfSmallJobsAlsoFillTheServers) {
  constexpr uint32_t kPositionCount = 225;
  constexpr uint32_t kRoundCount = 10;
  RetryPacer pacer(kPositionCount, 1);
  PlanJob job;
  job.requests.resize(2);
  for (uint32_t index = 0; index < kRoundCount * kPositionCount / 2; ++index)
    ASSERT_LT(pacer.assign_delay(0, job), kRoundCount);
}

TEST(OverloadTest, OneJobAtATimeOverflowsShortServerQueues) {
  CheckedScheduler scheduler(kDefaultSpec);
  std::vector<PlanJob> jobs(20);
  for (PlanJob& job : jobs) job = {.requests = scheduler.draw_job(256).requests, .queue_capacity = 4};
  scheduler.plan_round(0, jobs);
  EXPECT_GT(scheduler.get_max_backlog(0), 4);
  EXPECT_LT(scheduler.get_max_backlog(0), 12);
}

TEST(OverloadTest, BackgroundJobsKeepTheirShareAndNoMore) {
  for (const size_t job_size : {16, 256}) {
    CheckedScheduler scheduler(kDefaultSpec);
    PlanJob repair = scheduler.draw_job(job_size);
    repair.lane = Lane::kBulk;
    repair.is_background = true;
    const double share =
        static_cast<double>(run_overload(scheduler, 32, repair).extra_tokens) / kMeasuredRounds / 225;
    EXPECT_GT(share, kBackgroundShare * 0.6) << job_size;
    EXPECT_LT(share, kBackgroundShare * 1.2) << job_size;
  }
}

TEST(OverloadTest, BackgroundJobsUseAnIdleGroupWithoutDelayingLookups) {
  CheckedScheduler scheduler(kDefaultSpec);
  size_t token_count = 0;
  for (Round round = 0; round < 200; ++round) {
    std::vector<PlanJob> jobs(10);
    for (PlanJob& job : jobs)
      job = {.requests = scheduler.draw_job(32).requests, .lane = Lane::kBulk, .is_background = true};
    scheduler.plan_round(round, jobs);
    for (const PlanJob& job : jobs) token_count += job.grants.size();
  }
  EXPECT_GT(token_count, 200 * 225 / 2);
  EXPECT_LT(scheduler.get_max_backlog(200), 5 * kBackgroundHorizonQuanta);  // That limits the mean.
  std::vector lookups = {scheduler.draw_job(32)};
  scheduler.plan_round(200, lookups);
  EXPECT_EQ(lookups[0].wait_rounds, 0);
}

}  // namespace
}  // namespace batchstore
