#include "scheduler/admission_control.h"

#include <algorithm>

#include "scheduler/calendar.h"

namespace batchstore {
namespace {

// A job may be too large for any horizon, such as 256 repeats of a row with 3 replicas. It is admitted when
// the backlog is at most kShortBacklogRounds, and otherwise rarely enough to stay out of the 99th percentile.
constexpr uint32_t kShortBacklogRounds = 10;
constexpr uint64_t kJobsPerOversizedJob = 256;
// Unused background share accumulates for this long.
constexpr double kMaxCreditRounds = 32;

}  // namespace

void AdmissionControl::start_round(Round round, uint32_t max_backlog) {
  const double tokens_per_round = kBackgroundShare * position_count_;
  background_credit_ = std::min(background_credit_ + tokens_per_round * static_cast<double>(round - round_),
                                tokens_per_round * kMaxCreditRounds);
  round_ = round;
  max_backlog_ = max_backlog;
}

uint32_t AdmissionControl::get_offset_limit(const PlanJob& job) const {
  if (job.is_background && !has_background_credit() && max_backlog_ > 0) return kBackgroundHorizonRounds;
  if (round_ < extension_end_) return kHorizonRounds;
  const bool admits_oversized =
      max_backlog_ <= kShortBacklogRounds || jobs_since_oversized_ >= kJobsPerOversizedJob;
  return admits_oversized ? Calendar::kMaxOffset : kExtendedHorizonRounds;
}

void AdmissionControl::record_admission(const PlanJob& job, uint32_t last_offset) {
  if (job.is_background && has_background_credit())
    background_credit_ -= static_cast<double>(job.grants.size());
  if (last_offset > kHorizonRounds) extension_end_ = round_ + last_offset - kHorizonRounds;
  jobs_since_oversized_ = last_offset > kExtendedHorizonRounds ? 0 : jobs_since_oversized_ + 1;
  max_backlog_ = std::max(max_backlog_, last_offset + 1);
}

}  // namespace batchstore
