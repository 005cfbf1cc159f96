#include "scheduler/budgeted_planner.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr uint32_t kMinRetryRounds = 4;
// In a round with many jobs, an outdated least price would send every request through the search of all its
// sets.
constexpr uint64_t kJobsPerMinPrice = 8;

}  // namespace

BudgetedPlanner::BudgetedPlanner(std::shared_ptr<const Layout> layout)
    : layout_(std::move(layout)),
      selector_(layout_),
      prices_(layout_->get_parameters().position_count),
      admission_(layout_->get_parameters().position_count),
      retry_pacer_(layout_->get_parameters().position_count) {}

void BudgetedPlanner::set_down_positions(const PositionSet& down, const PositionSet& slow) {
  down_ = down;
  slow_ = slow;
  prices_.set_slow_positions(slow);
}

void BudgetedPlanner::plan_jobs(Calendar& calendar, std::span<PlanJob* const> jobs) {
  if (jobs.empty()) return;
  const uint32_t max_backlog = find_max_backlog(calendar);
  const BatchGuarantee guarantee = find_guarantee(calendar, jobs, max_backlog);
  admission_.start_round(calendar.get_round(), max_backlog);
  if (max_backlog == 0) retry_pacer_.clear_queue();  // The queued lookups were abandoned.
  // A short queue is full before its backlog makes a larger recovery set the cheaper one.
  prices_.start_round(calendar, down_, std::min(guarantee.deadline, jobs.front()->queue_capacity - 1));
  // Every usable position has the same price, so the solver's smallest sets are also the cheapest.
  if (guarantee.is_tight) {
    for (PlanJob* job : jobs) job->clear_result();
    replan_with_disjoint_sets(calendar, jobs, guarantee.avoided);
    for (const PlanJob* job : jobs) admission_.record_admission(*job, 0);
    return;
  }

  uint32_t last_offset = 0;
  const auto plan = [&](PlanJob* job) { last_offset = std::max(last_offset, plan_job(calendar, *job)); };
  // The first job is the likeliest to be admitted, so the order starts at a pseudorandom index.
  const auto visit_jobs = [&, start = mix_bits(calendar.get_round()) % jobs.size()](auto visitor) {
    std::ranges::for_each(jobs.subspan(start), visitor);
    std::ranges::for_each(jobs.first(start), visitor);
  };
  deferred_jobs_.clear();
  visit_jobs([&](PlanJob* job) {
    if (job->is_background) admission_.has_background_credit() ? plan(job) : deferred_jobs_.push_back(job);
  });
  lookup_jobs_.clear();
  visit_jobs([&](PlanJob* job) {
    if (!job->is_background) lookup_jobs_.push_back(job);
  });
  if (!std::ranges::is_sorted(lookup_jobs_, std::greater(), &PlanJob::refusal_count)) {
    std::ranges::stable_sort(lookup_jobs_, std::greater(), &PlanJob::refusal_count);
  }
  std::ranges::for_each(lookup_jobs_, plan);
  std::ranges::for_each(deferred_jobs_, plan);

  if (last_offset > guarantee.deadline) replan_with_disjoint_sets(calendar, jobs, guarantee.avoided);
}

uint32_t BudgetedPlanner::find_max_backlog(const Calendar& calendar) const {
  const std::span<const uint16_t> backlogs = calendar.get_backlogs();
  uint16_t max_backlog = 0;
  for (const uint16_t backlog : backlogs) max_backlog = std::max(max_backlog, backlog);
  return max_backlog;
}

BudgetedPlanner::BatchGuarantee BudgetedPlanner::find_guarantee(const Calendar& calendar,
                                                                std::span<PlanJob* const> jobs,
                                                                uint32_t max_backlog) const {
  const size_t batch_size = layout_->get_parameters().batch_size;
  size_t request_count = 0;
  PositionSet unavailable = down_ | slow_;
  for (const PlanJob* job : jobs) {
    request_count += job->requests.size();
    if (request_count > batch_size) return {};
    unavailable |= job->excluded;
  }
  size_t count = request_count + unavailable.size();
  if (count > batch_size) return {};

  // While few positions have a backlog, treating them as down still proves a single round.
  const std::span<const uint16_t> backlogs = calendar.get_backlogs();
  PositionSet avoided = unavailable;
  for (size_t position = 0; position < backlogs.size(); ++position) {
    if (backlogs[position] == 0 || unavailable.contains(position)) continue;
    if (++count > batch_size) return {.deadline = max_backlog, .avoided = unavailable};
    avoided.insert(position);
  }
  return {.deadline = 0, .avoided = avoided, .is_tight = 4 * request_count > 3 * batch_size};
}

uint32_t BudgetedPlanner::plan_job(Calendar& calendar, PlanJob& job) {
  job.clear_result();
  if (++job_count_ % kJobsPerMinPrice == 0) prices_.refresh_min_price();
  const PositionSet excluded = job.excluded - down_;
  for (const Position position : excluded) prices_.exclude_position(position);
  const uint32_t offset_limit = admission_.get_offset_limit(job);
  const uint32_t last_offset = grant_cheapest_sets(calendar, job, offset_limit);
  for (const Position position : excluded) prices_.update_price(position, calendar.get_backlogs()[position]);
  if (last_offset <= offset_limit) {
    admission_.record_admission(job, last_offset);
    return last_offset;
  }
  release_grants(calendar, job);
  job.retry_after_rounds = kMinRetryRounds + last_offset - std::min(last_offset, kHorizonRounds + 1);
  if (!job.is_background) {
    job.retry_after_rounds =
        std::max(job.retry_after_rounds, retry_pacer_.assign_delay(calendar.get_round(), job));
  }
  return 0;
}

uint32_t BudgetedPlanner::grant_cheapest_sets(Calendar& calendar, PlanJob& job, uint32_t offset_limit) {
  const std::span<const uint16_t> backlogs = calendar.get_backlogs();
  uint32_t last_offset = 0;
  for (const SymbolRequest request : job.requests) {
    const std::span<const Position> set =
        selector_.select_set(request, prices_.get_prices(), prices_.get_min_price(), job_count_);
    job.set_sizes.push_back(static_cast<uint16_t>(set.size()));
    for (const Position position : set) {
      last_offset = std::max<uint32_t>(last_offset, backlogs[position]);
      if (last_offset > offset_limit) return last_offset;
      job.grants.push_back({position, calendar.take_next_round(position)});
      prices_.update_price(position, backlogs[position]);
    }
  }
  return last_offset;
}

void BudgetedPlanner::release_grants(Calendar& calendar, PlanJob& job) {
  for (const Grant grant : job.grants) {
    calendar.release_round(grant.position, grant.round_offset);
    prices_.update_price(grant.position, calendar.get_backlogs()[grant.position]);
  }
  job.clear_result();
}

void BudgetedPlanner::replan_with_disjoint_sets(Calendar& calendar, std::span<PlanJob* const> jobs,
                                                const PositionSet& avoided) {
  BATCHSTORE_PROBE("scheduler_exact_solver");
  std::vector<SymbolRequest> requests;
  for (PlanJob* job : jobs) {
    if (job->retry_after_rounds != 0) continue;
    release_grants(calendar, *job);
    requests.insert(requests.end(), job->requests.begin(), job->requests.end());
  }
  std::vector<PositionSet> sets(requests.size());
  BATCHSTORE_CHECK(layout_->solve_batch(requests, avoided, sets));
  auto set = sets.begin();
  for (PlanJob* job : jobs) {
    if (job->retry_after_rounds != 0) continue;
    for (size_t i = 0; i < job->requests.size(); ++i, ++set) {
      const size_t first_grant = job->grants.size();
      set->visit_members([&](Position position) {
        job->grants.push_back({position, calendar.take_next_round(position)});
      });
      job->set_sizes.push_back(static_cast<uint16_t>(job->grants.size() - first_grant));
    }
  }
}

}  // namespace batchstore
