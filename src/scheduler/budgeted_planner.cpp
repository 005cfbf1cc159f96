#include "scheduler/budgeted_planner.h"

#include <algorithm>

#include "common/check.h"
#include "scheduler/loan_policy.h"

namespace batchstore {
namespace {

// Like kRequestsPerMinPrice, for a round with many jobs.
constexpr uint64_t kJobsPerMinPrice = 8;
// A new copy is ready later than its source is free. If the earlier one always won, each version of an often
// written row would fill its sources' rounds first, and their backlog would grow.
constexpr uint32_t kWrittenRowCopyBiasQuanta = 3;

// Returns the highest offset taken, or else one above `offset_limit` that the job would need.
uint32_t take_drafted_rounds(Calendar& calendar, PlanJob& job, uint32_t offset_limit) {
  uint32_t last_offset = 0;
  for (Position position = 0; position < job.drafted_counts.size(); ++position) {
    for (uint32_t count = job.drafted_counts[position]; count != 0;) {
      const uint32_t offset = calendar.get_wait(position, Lane::kBulk);
      last_offset = std::max(last_offset, offset + count - 1);
      if (last_offset > offset_limit) return last_offset;
      const uint32_t taken_count = calendar.take_next_bulk_rounds(position, count);
      job.drafted_runs.push_back({position, offset, taken_count});
      count -= taken_count;
    }
  }
  return last_offset;
}

}  // namespace

BudgetedPlanner::BudgetedPlanner(std::shared_ptr<const Layout> layout, uint32_t quantum_rounds, uint64_t seed)
    : layout_(std::move(layout)),
      selector_(layout_),
      prices_(layout_->get_parameters().position_count, quantum_rounds),
      admission_(layout_->get_parameters().position_count, quantum_rounds),
      bulk_admission_(quantum_rounds),
      small_utilization_(layout_->get_parameters().position_count, kHalfLifeQuanta * quantum_rounds),
      bulk_utilization_(small_utilization_),
      copies_(layout_->get_parameters(), quantum_rounds, seed) {}

void BudgetedPlanner::set_down_positions(const PositionSet& down, const PositionSet& slow) {
  down_ = down;
  slow_ = slow;
  prices_.set_slow_positions(slow);
  copies_.set_down_positions(down, slow);
}

void BudgetedPlanner::plan_jobs(Calendar& calendar, std::span<PlanJob* const> jobs) {
  loads_.clear();
  small_jobs_.clear();
  for (PlanJob* job : jobs) {
    job->clear_result();
    if (job->lane == Lane::kSmall) small_jobs_.push_back(job);
  }
  small_utilization_.add_requests(calendar.get_round(), 0);
  bulk_utilization_.add_requests(calendar.get_round(), 0);
  if (!small_jobs_.empty()) plan_small_jobs(calendar);
  for (PlanJob* job : jobs) {
    if (job->lane == Lane::kBulk) plan_bulk_job(calendar, *job);
  }
}

void BudgetedPlanner::price_small_lane(const Calendar& calendar, uint32_t deadline) {
  const double utilization = small_utilization_.get_utilization() + bulk_utilization_.get_utilization();
  prices_.reprice_positions(calendar.get_waits(Lane::kSmall), Lane::kSmall, down_, deadline,
                            utilization < kMinBusyUtilization);
}

void BudgetedPlanner::plan_small_jobs(Calendar& calendar) {
  size_t request_count = 0;
  for (const PlanJob* job : small_jobs_) request_count += job->requests.size();
  // This round's requests count, or else the backlog after a pause or a takeover would get the idle price.
  small_utilization_.add_requests(calendar.get_round(), request_count);
  uint32_t max_wait = 0;
  for (const uint32_t wait : calendar.get_waits(Lane::kSmall)) max_wait = std::max(max_wait, wait);
  const BatchGuarantee guarantee = find_guarantee(calendar, request_count, max_wait);
  admission_.start_round(calendar.get_round(), max_wait);
  // A short queue is full before its backlog makes a larger recovery set the cheaper one.
  const uint32_t deadline = std::min(guarantee.deadline, small_jobs_.front()->queue_capacity - 1);
  price_small_lane(calendar, deadline);
  if (guarantee.deadline == PriceTable::kNoDeadline) {
    plan_by_price(calendar, /*plans_loads=*/true);
    return;
  }
  if (guarantee.is_tight) {
    // Every usable position has the same price, so the solver's smallest sets are also the cheapest.
    replan_with_disjoint_sets(calendar, guarantee.avoided);
    for (const PlanJob* job : small_jobs_) admission_.record_admission(*job, 0);
  } else if (plan_by_price(calendar, /*plans_loads=*/false) > guarantee.deadline) {
    replan_with_disjoint_sets(calendar, guarantee.avoided);
  }
  // Loads get only the rounds that the guaranteed requests have left, so they delay no later batch either.
  for (const PlanJob* job : small_jobs_) list_delayed_rows(calendar, *job);
  plan_loads(calendar, Lane::kSmall, std::min(deadline, calendar.count_rounds(kMaxLookupQuanta)));
}

uint32_t BudgetedPlanner::plan_by_price(Calendar& calendar, bool plans_loads) {
  // The first job is the likeliest to be admitted, so the order starts at a pseudorandom index.
  const auto start = static_cast<ptrdiff_t>(mix_bits(calendar.get_round()) % small_jobs_.size());
  std::ranges::rotate(small_jobs_, small_jobs_.begin() + start);
  if (!std::ranges::is_sorted(small_jobs_, std::greater(), &PlanJob::refusal_count)) {
    std::ranges::stable_sort(small_jobs_, std::greater(), &PlanJob::refusal_count);
  }
  uint32_t max_wait = 0;
  for (PlanJob* job : small_jobs_) {
    const uint32_t wait_limit = admission_.get_wait_limit(*job);
    if (const uint32_t wait = try_grant_job(calendar, *job, wait_limit); wait <= wait_limit) {
      admission_.record_admission(*job, job->wait_rounds = wait);
    } else {
      job->retry_after_rounds = admission_.record_refusal(*job, wait);
    }
    max_wait = std::max(max_wait, job->wait_rounds);
    if (!plans_loads) continue;
    list_delayed_rows(calendar, *job);
    plan_loads(calendar, Lane::kSmall,
               std::min(job->queue_capacity - 1, calendar.count_rounds(kMaxLookupQuanta)));
  }
  return max_wait;
}

BudgetedPlanner::BatchGuarantee BudgetedPlanner::find_guarantee(const Calendar& calendar,
                                                                size_t request_count,
                                                                uint32_t max_wait) const {
  const size_t batch_size = layout_->get_parameters().batch_size;
  if (request_count > batch_size) return {};
  PositionSet unavailable = down_ | slow_;
  for (const PlanJob* job : small_jobs_) unavailable |= job->excluded;
  size_t count = request_count + unavailable.size();
  if (count > batch_size) return {};

  // While few positions have a backlog, treating them as down still proves a single round.
  const std::span<const uint32_t> waits = calendar.get_waits(Lane::kSmall);
  PositionSet avoided = unavailable;
  for (size_t position = 0; position < waits.size(); ++position) {
    if (waits[position] == 0 || unavailable.contains(position)) continue;
    if (++count > batch_size) return {.deadline = max_wait, .avoided = unavailable};
    avoided.insert(position);
  }
  return {.deadline = 0, .avoided = avoided, .is_tight = 4 * request_count > 3 * batch_size};
}

BulkAdmission::GroupLoad BudgetedPlanner::measure_load(const Calendar& calendar) const {
  const std::span<const uint32_t> backlogs = calendar.get_waits(Lane::kBulk);
  BulkAdmission::GroupLoad load{.position_count = std::max<uint32_t>(backlogs.size() - down_.size(), 1),
                                .small_share = small_utilization_.get_utilization()};
  uint64_t total_backlog = 0;
  for (Position position = 0; position < backlogs.size(); ++position) {
    total_backlog += down_.contains(position) ? 0 : backlogs[position];
  }
  load.mean_backlog = static_cast<double>(total_backlog) / load.position_count;
  return load;
}

void BudgetedPlanner::plan_bulk_job(Calendar& calendar, PlanJob& job) {
  bulk_admission_.start_job(calendar.get_round(), measure_load(calendar));
  if (bulk_admission_.must_wait(job)) {
    BATCHSTORE_PROBE("scheduler.bulk_job_queued");
    job.retry_after_rounds = bulk_admission_.record_refusal(job, 0);
    return;
  }
  const uint32_t offset_limit = bulk_admission_.get_offset_limit(job);
  if (const uint32_t offset = try_grant_bulk_job(calendar, job, offset_limit); offset <= offset_limit) {
    bulk_admission_.record_admission(job);
    bulk_utilization_.add_requests(calendar.get_round(), job.count_requests());
    job.wait_rounds = bulk_admission_.estimate_wait(offset);
  } else {
    job.retry_after_rounds = bulk_admission_.record_refusal(job, offset);
  }
  list_delayed_rows(calendar, job);
  if (delayed_rows_.empty()) return;
  price_small_lane(calendar, job.queue_capacity - 1);
  plan_loads(calendar, Lane::kBulk,
             std::min(job.queue_capacity - 1, calendar.count_rounds(kMaxLookupQuanta)));
}

uint32_t BudgetedPlanner::try_grant_bulk_job(Calendar& calendar, PlanJob& job, uint32_t offset_limit) {
  const uint32_t drafted_offset = take_drafted_rounds(calendar, job, offset_limit);
  if (drafted_offset > offset_limit) release_grants(calendar, job);
  if (drafted_offset > offset_limit || job.requests.empty()) return drafted_offset;
  prices_.reprice_positions(calendar.get_waits(Lane::kBulk), Lane::kBulk, down_, job.queue_capacity - 1,
                            /*is_idle=*/false);
  return std::max(drafted_offset, try_grant_job(calendar, job, offset_limit));
}

uint32_t BudgetedPlanner::try_grant_job(Calendar& calendar, PlanJob& job, uint32_t wait_limit) {
  if (++job_count_ % kJobsPerMinPrice == 0) prices_.refresh_min_price();
  const PositionSet excluded = job.excluded - down_;
  for (const Position position : excluded) prices_.exclude_position(position);
  const uint32_t last_wait = grant_cheapest_sets(calendar, job, wait_limit);
  for (const Position position : excluded) prices_.update_price(position);
  if (last_wait > wait_limit) release_grants(calendar, job);
  return last_wait;
}

uint32_t BudgetedPlanner::find_wait(const Calendar& calendar, const Source& source) const {
  uint32_t wait = source.copy ? source.copy->wait : 0;
  for (const Position position : source.set)
    wait = std::max(wait, calendar.get_wait(position, prices_.get_lane()));
  return wait;
}

uint32_t BudgetedPlanner::grant_cheapest_sets(Calendar& calendar, PlanJob& job, uint32_t wait_limit) {
  uint32_t last_wait = 0;
  for (uint32_t index = 0; index < job.requests.size(); ++index) {
    if (index % kRequestsPerMinPrice == kRequestsPerMinPrice - 1) prices_.refresh_min_price();
    HotRow* const row = job.hot_rows.empty() ? nullptr : job.hot_rows[index];
    Source source = row != nullptr ? select_hot_source(calendar, *row, job)
                                   : Source{selector_.select_set(job.requests[index], prices_.get_prices(),
                                                                 prices_.get_min_price(), job_count_)};
    last_wait = std::max(last_wait, find_wait(calendar, source));
    if (last_wait > wait_limit) {
      if (row != nullptr) delayed_rows_.emplace_back(row, last_wait);
      return last_wait;
    }
    job.set_sizes.push_back(static_cast<uint16_t>(source.set.size()));
    take_set(calendar, source.set, job.grants);
    if (!source.copy) continue;
    source.copy->request = index;
    take_copy_round(calendar, job.copy_reads.emplace_back(*source.copy));
  }
  return last_wait;
}

BudgetedPlanner::Source BudgetedPlanner::select_hot_source(const Calendar& calendar, const HotRow& row,
                                                           const PlanJob& job) {
  const std::span<const float> prices = prices_.get_prices();
  const std::optional<CopyRead> copy = copies_.find_earliest_copy(calendar, prices_.get_lane(), row, job);
  const std::span<const Position> set =
      selector_.select_set(row.request, prices, prices_.get_min_price(), job_count_);
  float set_price = set.empty() ? kUnavailablePrice : 0;
  for (const Position position : set) set_price += prices[position];
  if (!copy) return {set};
  const uint32_t bias =
      std::min(copy->wait, row.commit_count > 1 ? calendar.count_rounds(kWrittenRowCopyBiasQuanta) : 0);
  return prices_.get_price(copy->wait - bias) <= set_price ? Source{.copy = copy} : Source{set};
}

void BudgetedPlanner::take_set(Calendar& calendar, std::span<const Position> set,
                               std::vector<Grant>& grants) {
  for (const Position position : set) {
    grants.push_back({position, calendar.take_next_round(position, prices_.get_lane())});
    prices_.update_price(position);
  }
}

void BudgetedPlanner::take_copy_round(Calendar& calendar, const CopyRead& read) {
  copies_.take_round(calendar, prices_.get_lane(), read);
  update_location_price(read.location);
}

void BudgetedPlanner::update_location_price(CopyLocation location) {
  if (is_member_location(location)) prices_.update_price(static_cast<Position>(location));
}

void BudgetedPlanner::list_delayed_rows(const Calendar& calendar, const PlanJob& job) {
  if (job.hot_rows.empty()) return;
  const uint32_t min_gain = calendar.count_rounds(kMinCopyGainQuanta);
  size_t first_grant = 0;
  for (size_t index = 0; index < job.set_sizes.size(); first_grant += job.set_sizes[index++]) {
    if (job.hot_rows[index] == nullptr || job.set_sizes[index] == 0) continue;
    const Grant grant = job.grants[first_grant];
    const uint32_t wait = grant.round_offset - calendar.count_overtaken_rounds(grant.position, job.lane) +
                          (job.set_sizes[index] > 1 ? min_gain : 0);
    if (wait >= min_gain) delayed_rows_.emplace_back(job.hot_rows[index], wait);
  }
  for (const CopyRead& read : job.copy_reads) {
    if (read.wait >= min_gain) delayed_rows_.emplace_back(job.hot_rows[read.request], read.wait);
  }
}

void BudgetedPlanner::plan_loads(Calendar& calendar, Lane delayed_lane, uint32_t wait_limit) {
  const PlanJob without_exclusions;
  for (const auto& [row, read_wait] : delayed_rows_) {
    const std::optional<CopyLocation> location =
        copies_.choose_new_location(calendar, delayed_lane, *row, read_wait);
    if (!location) continue;
    ++job_count_;  // Prices may have fallen since the last job.
    const Source source = select_hot_source(calendar, *row, without_exclusions);
    const uint32_t wait = find_wait(calendar, source);
    if (wait > wait_limit || (source.set.empty() && !source.copy)) continue;
    take_set(calendar, source.set, loads_.emplace_back(PlannedLoad{row, *location, {}, source.copy}).grants);
    if (source.copy) take_copy_round(calendar, *source.copy);
    copies_.add_copy(*row, *location, calendar.get_round() + wait);
  }
  delayed_rows_.clear();
}

void BudgetedPlanner::release_grants(Calendar& calendar, PlanJob& job) {
  for (const Grant grant : job.grants) {
    calendar.release_round(grant.position, grant.round_offset, job.lane);
    prices_.update_price(grant.position);
  }
  for (const CopyRead& read : job.copy_reads) {
    copies_.release_round(calendar, job.lane, read);
    update_location_price(read.location);
  }
  // A bulk job's prices are not used again.
  for (const GrantRun& run : job.drafted_runs) {
    for (uint32_t index = 0; index < run.count; ++index)
      calendar.release_round(run.position, run.round_offset + index, Lane::kBulk);
  }
  job.clear_result();
}

void BudgetedPlanner::replan_with_disjoint_sets(Calendar& calendar, const PositionSet& avoided) {
  BATCHSTORE_PROBE("scheduler_exact_solver");
  std::vector<SymbolRequest> requests;
  for (PlanJob* job : small_jobs_) {
    if (job->retry_after_rounds != 0) continue;
    release_grants(calendar, *job);
    requests.insert(requests.end(), job->requests.begin(), job->requests.end());
  }
  std::vector<PositionSet> sets(requests.size());
  BATCHSTORE_CHECK(layout_->solve_batch(requests, avoided, sets));
  auto set = sets.begin();
  for (PlanJob* job : small_jobs_) {
    if (job->retry_after_rounds != 0) continue;
    for (size_t i = 0; i < job->requests.size(); ++i, ++set) {
      const size_t first_grant = job->grants.size();
      set->visit_members([&](Position position) {
        job->wait_rounds = std::max(job->wait_rounds, calendar.get_wait(position, Lane::kSmall));
        take_set(calendar, {&position, 1}, job->grants);
      });
      job->set_sizes.push_back(static_cast<uint16_t>(job->grants.size() - first_grant));
    }
  }
}

}  // namespace batchstore
