#include "scheduler/bulk_admission.h"

#include <algorithm>

#include "scheduler/admission_control.h"
#include "scheduler/calendar.h"

namespace batchstore {
namespace {

// Mean backlogs, as multiples of the horizon. Below the first, the group would soon be idle, so nothing
// waits. An appointment aims at the second, and is honored up to the third.
constexpr double kIdleBacklog = 0.25;
constexpr double kTargetBacklog = 0.75;
constexpr double kMaxBacklog = 2;
// Later lookups wait only for this much of a very large one, and then share the tokens with it.
constexpr double kMaxAppointmentCost = 4;
// A lookup starts only if it has this multiple of its expected wait left. Its other groups, its slowest
// server and the lookups that have started elsewhere take longer, and would waste the tokens that it got
// here.
constexpr double kDeadlineMargin = 1.5;
constexpr size_t kMaxAppointmentCount = 65536;

}  // namespace

void BulkAdmission::Appointments::remove_until(Round round) {
  for (; !costs.empty() && costs.begin()->first <= round; costs.erase(costs.begin()))
    total_cost -= costs.begin()->second;
  if (costs.empty()) total_cost = 0;
}

void BulkAdmission::start_job(Round round, const GroupLoad& load) {
  const double tokens_per_round = kBackgroundShare * load.position_count;
  background_credit_ = std::min(background_credit_ + tokens_per_round * static_cast<double>(round - round_),
                                tokens_per_round * kHorizonQuanta * quantum_rounds_);
  round_ = round;
  load_ = load;
  new_lookups_.remove_until(round);
  started_lookups_.remove_until(round);
}

double BulkAdmission::get_horizon(const PlanJob& job) const {
  return std::min<double>(kBulkHorizonQuanta * quantum_rounds_, job.queue_capacity / (kMaxBacklog + 1));
}

double BulkAdmission::get_lookup_cost(const PlanJob& job) const {
  const double plan_count = job.progress.has_grants ? 1 : std::max(job.progress.plan_count, 1U);
  return plan_count * static_cast<double>(job.count_requests()) / load_.position_count;
}

double BulkAdmission::get_queue_length(const PlanJob& job) const {
  return load_.mean_backlog + started_lookups_.total_cost + (has_started(job) ? 0 : new_lookups_.total_cost);
}

uint32_t BulkAdmission::estimate_wait(double offset) const {
  const double share = std::max(1 - load_.small_share, 1.0 / kBulkShareDivisor);
  return static_cast<uint32_t>(std::min<double>(offset / share, UINT32_MAX / 2));
}

bool BulkAdmission::is_too_late(const PlanJob& job, double queue_length) const {
  return !job.progress.has_grants &&
         kDeadlineMargin * estimate_wait(queue_length + get_lookup_cost(job)) > job.remaining_rounds;
}

bool BulkAdmission::must_wait(const PlanJob& job) const {
  if (job.is_background)
    return background_credit_ < 0 && load_.mean_backlog > kBackgroundHorizonQuanta * quantum_rounds_;
  const double horizon = get_horizon(job);
  const bool is_idle = load_.mean_backlog <= kIdleBacklog * horizon;
  if (is_idle && job.refusal_count == 0) return false;
  if (is_too_late(job, load_.mean_backlog)) return true;
  return job.refusal_count != 0 ? load_.mean_backlog > kMaxBacklog * horizon
                                : get_queue_length(job) > horizon;
}

uint32_t BulkAdmission::get_offset_limit(const PlanJob& job) const {
  // A request takes at most one round of each position, so any job fits an empty queue.
  const auto request_count = static_cast<uint32_t>(job.count_requests());
  const uint32_t limit = std::min(Calendar::kMaxWaitQuanta * quantum_rounds_ + request_count,
                                  std::max(job.queue_capacity, request_count));
  return std::min(limit, get_last_useful_wait(job, quantum_rounds_));
}

void BulkAdmission::record_admission(const PlanJob& job) {
  if (!job.is_background || background_credit_ < 0) return;
  background_credit_ -= static_cast<double>(job.grants.size());
  for (const GrantRun& run : job.drafted_runs) background_credit_ -= run.count;
}

uint32_t BulkAdmission::record_refusal(const PlanJob& job, uint32_t last_offset) {
  const double horizon = get_horizon(job);
  const uint32_t min_delay =
      std::clamp(static_cast<uint32_t>(kIdleBacklog * horizon), 1U, kMinRetryQuanta * quantum_rounds_);
  if (job.is_background) return min_delay;
  const double queue_length = get_queue_length(job);
  // An appointment would delay others in vain. The queue may shrink, so it tries again at a random time.
  if (is_too_late(job, queue_length) || last_offset > get_last_useful_wait(job, quantum_rounds_))
    return min_delay + static_cast<uint32_t>(mix_bits(round_ + ++refusal_count_) %
                                             (std::min(job.remaining_rounds, UINT32_MAX / 2) + 1));
  const uint32_t delay =
      std::max(estimate_wait(std::max(queue_length - kTargetBacklog * horizon, 0.0)), min_delay);
  Appointments& appointments = has_started(job) ? started_lookups_ : new_lookups_;
  if (appointments.costs.size() < kMaxAppointmentCount) {
    const double cost = std::min(get_lookup_cost(job), kMaxAppointmentCost * horizon);
    appointments.costs.emplace(round_ + delay, cost);
    appointments.total_cost += cost;
  }
  return delay;
}

}  // namespace batchstore
