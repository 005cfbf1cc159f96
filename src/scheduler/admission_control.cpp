#include "scheduler/admission_control.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "scheduler/calendar.h"

namespace batchstore {
namespace {

// A job may be too large for any horizon, such as 256 repeats of a row with 3 replicas. It is admitted when
// the backlog is at most kShortBacklogRounds, and otherwise rarely enough to stay out of the 99th percentile.
constexpr uint32_t kShortBacklogRounds = 10;
constexpr uint64_t kJobsPerOversizedJob = 256;
// The wait for the planning round, the last grant's own round, and one for the messages.
constexpr uint32_t kTransitRounds = 3;
// Up to this backlog, a client's window may hold several plans of a lookup. Beyond it, they run one by one.
constexpr uint32_t kPipelinedBacklogRounds = 24;
constexpr double kDominantGrantShare = 0.75;

size_t get_size_class(uint32_t plan_count) { return std::bit_width(std::max(plan_count, 1U) - 1); }

uint32_t get_aging_rounds(const PlanJob& job) { return std::min(job.refusal_count, kMaxAgingRounds); }

}  // namespace

void AdmissionControl::start_round(Round round, uint32_t max_backlog) {
  const double tokens_per_round = kBackgroundShare * position_count_;
  // The unused share accumulates for as many rounds as a job can be granted ahead.
  background_credit_ = std::min(background_credit_ + tokens_per_round * static_cast<double>(round - round_),
                                tokens_per_round * kHorizonRounds);
  const double decay = std::exp(-static_cast<double>(round - round_) / kHorizonRounds);
  for (double& count : recent_grant_counts_) count = count < 0.01 ? 0 : count * decay;  // Avoids subnormals.
  round_ = round;
  max_backlog_ = max_backlog;
}

uint32_t AdmissionControl::get_offset_limit(const PlanJob& job) const {
  // A later grant would be spent on a lookup that has timed out. A short backlog is not overload, though.
  const uint32_t last_useful_offset =
      std::max(job.remaining_rounds, kShortBacklogRounds + kTransitRounds) - kTransitRounds;
  // Only one job at a time may overflow the servers' queues, since its further grants are wasted.
  const uint32_t last_queued_offset = max_backlog_ > job.queue_capacity ? job.queue_capacity : UINT32_MAX;
  return std::min({get_horizon(job), get_start_limit(job), last_useful_offset, last_queued_offset});
}

// Limits the first plan of a lookup that needs several. If all such lookups shared the tokens, all would time
// out.
uint32_t AdmissionControl::get_start_limit(const PlanJob& job) const {
  const auto [plan_count, has_grants] = job.progress;
  if (plan_count <= 1 || has_grants || max_backlog_ <= kShortBacklogRounds) return UINT32_MAX;
  // Much shorter lookups would take the tokens that it yields, and keep the backlog above its limit for ever.
  if (job.refusal_count != 0 && round_ < overtake_end_ && 2 * overtaker_plan_count_ <= plan_count &&
      are_shorter_lookups_dominant(plan_count))
    return UINT32_MAX;
  // It yields at most once per plan, so that longer lookups cannot starve it.
  if (round_ < start_hold_end_ && job.refusal_count < plan_count) return kShortBacklogRounds;
  return std::max(job.remaining_rounds / plan_count, kPipelinedBacklogRounds);
}

bool AdmissionControl::are_shorter_lookups_dominant(uint32_t plan_count) const {
  const auto sum_counts = [this](size_t class_count) {
    return std::accumulate(recent_grant_counts_.begin(), recent_grant_counts_.begin() + class_count, 0.0);
  };
  return sum_counts(get_size_class(plan_count / 2) + 1) >=
         kDominantGrantShare * sum_counts(recent_grant_counts_.size());
}

void AdmissionControl::record_refusal(const PlanJob& job) {
  if (job.progress.has_grants)
    start_hold_end_ = std::max<Round>(start_hold_end_, round_ + job.retry_after_rounds + kHorizonRounds);
}

uint32_t AdmissionControl::get_horizon(const PlanJob& job) const {
  if (job.is_background && !has_background_credit() && max_backlog_ > 0) return kBackgroundHorizonRounds;
  if (round_ < extension_end_) return kHorizonRounds + get_aging_rounds(job);
  const bool admits_oversized =
      max_backlog_ <= kShortBacklogRounds || jobs_since_oversized_ >= kJobsPerOversizedJob;
  return admits_oversized ? Calendar::kMaxOffset : kExtendedHorizonRounds + get_aging_rounds(job);
}

void AdmissionControl::record_admission(const PlanJob& job, uint32_t last_offset) {
  if (job.is_background && has_background_credit())
    background_credit_ -= static_cast<double>(job.grants.size());
  if (!job.is_background)
    recent_grant_counts_[get_size_class(job.progress.plan_count)] += static_cast<double>(job.grants.size());
  if (!job.is_background && !job.progress.has_grants && last_offset > kPipelinedBacklogRounds &&
      (round_ >= overtake_end_ || job.progress.plan_count <= overtaker_plan_count_)) {
    overtaker_plan_count_ = job.progress.plan_count;
    overtake_end_ = round_ + kHorizonRounds;
  }
  const uint32_t horizon = kHorizonRounds + get_aging_rounds(job);
  if (last_offset > horizon) extension_end_ = round_ + last_offset - horizon;
  const bool is_oversized = last_offset > kExtendedHorizonRounds + get_aging_rounds(job);
  jobs_since_oversized_ = is_oversized ? 0 : jobs_since_oversized_ + 1;
  max_backlog_ = std::max(max_backlog_, last_offset + 1);
}

}  // namespace batchstore
