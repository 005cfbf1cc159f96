#include "scheduler/admission_control.h"

#include <algorithm>

#include "scheduler/calendar.h"

namespace batchstore {
namespace {

// A job may be too large for any horizon, such as 256 repeats of a row with 3 replicas. It is admitted when
// all waits are short, and otherwise rarely enough to stay out of the 99th percentile.
constexpr uint64_t kJobsPerOversizedJob = 256;
// The wait for the planning round, the last grant's own round, and the messages.
constexpr uint32_t kTransitQuanta = 3;

}  // namespace

uint32_t get_last_useful_wait(const PlanJob& job, uint32_t quantum_rounds) {
  return std::max(job.remaining_rounds, (kShortWaitQuanta + kTransitQuanta) * quantum_rounds) -
         kTransitQuanta * quantum_rounds;
}

void AdmissionControl::start_round(Round round, uint32_t max_wait) {
  round_ = round;
  max_wait_ = max_wait;
  if (max_wait != 0) return;
  // The queued lookups were abandoned.
  retry_pacer_.clear_queue();
  continuation_pacer_.clear_queue();
}

uint32_t AdmissionControl::get_wait_limit(const PlanJob& job) const {
  // Only one job at a time may overflow the servers' queues, since its further grants are wasted.
  const uint32_t last_queued_wait = max_wait_ > job.queue_capacity ? job.queue_capacity : UINT32_MAX;
  return std::min({get_horizon(job), get_last_useful_wait(job, quantum_rounds_), last_queued_wait});
}

uint32_t AdmissionControl::add_aging(uint32_t horizon_quanta, const PlanJob& job) const {
  return (horizon_quanta + std::min(job.refusal_count, kMaxAgingQuanta)) * quantum_rounds_;
}

uint32_t AdmissionControl::get_horizon(const PlanJob& job) const {
  if (round_ < extension_end_) return add_aging(kHorizonQuanta, job);
  const bool admits_oversized =
      max_wait_ <= kShortWaitQuanta * quantum_rounds_ || jobs_since_oversized_ >= kJobsPerOversizedJob;
  return admits_oversized ? Calendar::kMaxWaitQuanta * quantum_rounds_
                          : add_aging(kExtendedHorizonQuanta, job);
}

void AdmissionControl::record_admission(const PlanJob& job, uint32_t last_wait) {
  const uint32_t horizon = add_aging(kHorizonQuanta, job);
  if (last_wait > horizon) extension_end_ = round_ + last_wait - horizon;
  const bool is_oversized = last_wait > add_aging(kExtendedHorizonQuanta, job);
  jobs_since_oversized_ = is_oversized ? 0 : jobs_since_oversized_ + 1;
  max_wait_ = std::max(max_wait_, last_wait + 1);
}

uint32_t AdmissionControl::record_refusal(const PlanJob& job, uint32_t last_wait) {
  const uint32_t excess = last_wait - std::min(last_wait, kHorizonQuanta * quantum_rounds_ + 1);
  RetryPacer& pacer = job.progress.has_grants ? continuation_pacer_ : retry_pacer_;
  return std::max(kMinRetryQuanta * quantum_rounds_ + excess, pacer.assign_delay(round_, job));
}

}  // namespace batchstore
