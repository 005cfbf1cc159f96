#include "scheduler/budgeted_planner.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr uint32_t kMinRetryRounds = 4;
// In a round with many jobs, an outdated least price would send every request through the search of all its
// sets.
constexpr uint64_t kJobsPerMinPrice = 8;
// A new copy is ready later than its source is free. If the earlier one always won, each version of an often
// written row would fill its sources' rounds first, and their backlog would grow.
constexpr uint32_t kWrittenRowCopyBiasRounds = 3;

uint32_t find_last_offset(const Calendar& calendar, std::span<const Position> set) {
  uint16_t offset = 0;
  for (const Position position : set) offset = std::max(offset, calendar.get_backlogs()[position]);
  return offset;
}

}  // namespace

BudgetedPlanner::BudgetedPlanner(std::shared_ptr<const Layout> layout, uint64_t seed)
    : layout_(std::move(layout)),
      selector_(layout_),
      prices_(layout_->get_parameters().position_count),
      admission_(layout_->get_parameters().position_count),
      retry_pacer_(layout_->get_parameters().position_count),
      continuation_pacer_(layout_->get_parameters().position_count),
      copies_(layout_->get_parameters(), seed) {}

void BudgetedPlanner::set_down_positions(const PositionSet& down, const PositionSet& slow) {
  down_ = down;
  slow_ = slow;
  prices_.set_slow_positions(slow);
  copies_.set_down_positions(down, slow);
}

void BudgetedPlanner::plan_jobs(Calendar& calendar, std::span<PlanJob* const> jobs) {
  loads_.clear();
  if (jobs.empty()) return;
  const uint32_t max_backlog = find_max_backlog(calendar);
  const BatchGuarantee guarantee = find_guarantee(calendar, jobs, max_backlog);
  admission_.start_round(calendar.get_round(), max_backlog);
  if (max_backlog == 0) {  // The queued lookups were abandoned.
    retry_pacer_.clear_queue();
    continuation_pacer_.clear_queue();
  }
  // A short queue is full before its backlog makes a larger recovery set the cheaper one.
  const uint32_t deadline = std::min(guarantee.deadline, jobs.front()->queue_capacity - 1);
  size_t request_count = 0;
  for (const PlanJob* job : jobs) request_count += job->requests.size();
  prices_.start_round(calendar, down_, deadline, request_count);
  if (guarantee.deadline == Calendar::kMaxOffset) {
    plan_by_price(calendar, jobs, /*plans_loads=*/true);
    return;
  }
  if (guarantee.is_tight) {
    // Every usable position has the same price, so the solver's smallest sets are also the cheapest.
    for (PlanJob* job : jobs) job->clear_result();
    replan_with_disjoint_sets(calendar, jobs, guarantee.avoided);
    for (const PlanJob* job : jobs) admission_.record_admission(*job, 0);
  } else if (plan_by_price(calendar, jobs, /*plans_loads=*/false) > guarantee.deadline) {
    replan_with_disjoint_sets(calendar, jobs, guarantee.avoided);
  }
  // Loads get only the rounds that the guaranteed requests have left, so they delay no later batch either.
  for (const PlanJob* job : jobs) list_delayed_rows(*job);
  plan_loads(calendar, std::min(deadline, kMaxLookupOffset));
}

uint32_t BudgetedPlanner::plan_by_price(Calendar& calendar, std::span<PlanJob* const> jobs,
                                        bool plans_loads) {
  uint32_t last_offset = 0;
  const auto plan = [&](PlanJob* job) {
    last_offset = std::max(last_offset, plan_job(calendar, *job));
    if (!plans_loads) return;
    list_delayed_rows(*job);
    plan_loads(calendar, std::min(job->queue_capacity - 1, kMaxLookupOffset));
  };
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
  return last_offset;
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
    RetryPacer& pacer = job.progress.has_grants ? continuation_pacer_ : retry_pacer_;
    job.retry_after_rounds = std::max(job.retry_after_rounds, pacer.assign_delay(calendar.get_round(), job));
    admission_.record_refusal(job);
  }
  return 0;
}

uint32_t BudgetedPlanner::grant_cheapest_sets(Calendar& calendar, PlanJob& job, uint32_t offset_limit) {
  uint32_t last_offset = 0;
  for (uint32_t index = 0; index < job.requests.size(); ++index) {
    HotRow* const row = job.hot_rows.empty() ? nullptr : job.hot_rows[index];
    Source source = row != nullptr ? select_hot_source(calendar, *row, job)
                                   : Source{selector_.select_set(job.requests[index], prices_.get_prices(),
                                                                 prices_.get_min_price(), job_count_)};
    last_offset = std::max(last_offset,
                           source.copy ? source.copy->round_offset : find_last_offset(calendar, source.set));
    if (last_offset > offset_limit) {
      if (row != nullptr) delayed_rows_.emplace_back(row, last_offset);
      return last_offset;
    }
    job.set_sizes.push_back(static_cast<uint16_t>(source.set.size()));
    take_set(calendar, source.set, job.grants);
    if (!source.copy) continue;
    source.copy->request = index;
    take_copy_round(calendar, job.copy_reads.emplace_back(*source.copy));
  }
  return last_offset;
}

BudgetedPlanner::Source BudgetedPlanner::select_hot_source(const Calendar& calendar, const HotRow& row,
                                                           const PlanJob& job) {
  const std::span<const float> prices = prices_.get_prices();
  const std::optional<CopyRead> copy = copies_.find_earliest_copy(calendar, row, job);
  const std::span<const Position> set =
      selector_.select_set(row.request, prices, prices_.get_min_price(), job_count_);
  float set_price = set.empty() ? kUnavailablePrice : 0;
  for (const Position position : set) set_price += prices[position];
  if (!copy) return {set};
  const uint32_t bias = std::min(copy->round_offset, row.commit_count > 1 ? kWrittenRowCopyBiasRounds : 0);
  return prices_.get_price(copy->round_offset - bias) <= set_price ? Source{.copy = copy} : Source{set};
}

void BudgetedPlanner::take_set(Calendar& calendar, std::span<const Position> set,
                               std::vector<Grant>& grants) {
  for (const Position position : set) {
    grants.push_back({position, calendar.take_next_round(position)});
    prices_.update_price(position, calendar.get_backlogs()[position]);
  }
}

void BudgetedPlanner::take_copy_round(Calendar& calendar, const CopyRead& read) {
  copies_.take_round(calendar, read);
  update_location_price(calendar, read.location);
}

void BudgetedPlanner::update_location_price(const Calendar& calendar, CopyLocation location) {
  if (is_member_location(location))
    prices_.update_price(static_cast<Position>(location), calendar.get_backlogs()[location]);
}

void BudgetedPlanner::list_delayed_rows(const PlanJob& job) {
  if (job.hot_rows.empty()) return;
  size_t first_grant = 0;
  for (size_t index = 0; index < job.set_sizes.size(); first_grant += job.set_sizes[index++]) {
    if (job.hot_rows[index] == nullptr || job.set_sizes[index] == 0) continue;
    const uint32_t offset =
        job.grants[first_grant].round_offset + (job.set_sizes[index] > 1 ? kMinCopyGainRounds : 0);
    if (offset >= kMinCopyGainRounds) delayed_rows_.emplace_back(job.hot_rows[index], offset);
  }
  for (const CopyRead& read : job.copy_reads) {
    if (read.round_offset >= kMinCopyGainRounds)
      delayed_rows_.emplace_back(job.hot_rows[read.request], read.round_offset);
  }
}

void BudgetedPlanner::plan_loads(Calendar& calendar, uint32_t offset_limit) {
  const PlanJob without_exclusions;
  for (const auto& [row, read_offset] : delayed_rows_) {
    const std::optional<CopyLocation> location = copies_.choose_new_location(calendar, *row, read_offset);
    if (!location) continue;
    ++job_count_;  // Prices may have fallen since the last job.
    const Source source = select_hot_source(calendar, *row, without_exclusions);
    const uint32_t offset = source.copy ? source.copy->round_offset : find_last_offset(calendar, source.set);
    if (offset > offset_limit || (source.set.empty() && !source.copy)) continue;
    take_set(calendar, source.set, loads_.emplace_back(PlannedLoad{row, *location, {}, source.copy}).grants);
    if (source.copy) take_copy_round(calendar, *source.copy);
    copies_.add_copy(*row, *location, calendar.get_round() + offset);
  }
  delayed_rows_.clear();
}

void BudgetedPlanner::release_grants(Calendar& calendar, PlanJob& job) {
  for (const Grant grant : job.grants) {
    calendar.release_round(grant.position, grant.round_offset);
    prices_.update_price(grant.position, calendar.get_backlogs()[grant.position]);
  }
  for (const CopyRead& read : job.copy_reads) {
    copies_.release_round(calendar, read);
    update_location_price(calendar, read.location);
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
      set->visit_members([&](Position position) { take_set(calendar, {&position, 1}, job->grants); });
      job->set_sizes.push_back(static_cast<uint16_t>(job->grants.size() - first_grant));
    }
  }
}

}  // namespace batchstore
