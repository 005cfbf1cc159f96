// Decides how long the reads of a small lookup may wait before its job is refused. See docs/scheduler.md.
#pragma once

#include "scheduler/plan_job.h"
#include "scheduler/retry_pacer.h"

namespace batchstore {

// Every small lookup whose reads wait at most this long is admitted.
inline constexpr uint32_t kHorizonQuanta = 42;
// One job at a time may pass the horizon up to this wait, so that small jobs cannot starve larger ones. With
// the wait for its planning round and the last grant's own round, it still ends within 50 quanta.
inline constexpr uint32_t kExtendedHorizonQuanta = 47;
// Each refusal of a job adds a quantum to both of its horizons, up to this many.
inline constexpr uint32_t kMaxAgingQuanta = 16;
// The longest wait of any small job but an oversized one. Loads reach it too, since an overloaded row needs
// them most.
inline constexpr uint32_t kMaxLookupQuanta = kExtendedHorizonQuanta + kMaxAgingQuanta;
// A wait up to this long is not overload, so it causes no refusal.
inline constexpr uint32_t kShortWaitQuanta = 10;
inline constexpr uint32_t kMinRetryQuanta = 4;

// Returns the longest wait after which the lookup of `job` has not timed out, but at least a short one.
uint32_t get_last_useful_wait(const PlanJob& job, uint32_t quantum_rounds);

class AdmissionControl {
 public:
  AdmissionControl(uint32_t position_count, uint32_t quantum_rounds)
      : quantum_rounds_(quantum_rounds),
        retry_pacer_(position_count, quantum_rounds),
        continuation_pacer_(position_count, quantum_rounds) {}

  void start_round(Round round, uint32_t max_wait);

  // Returns the longest wait, in rounds, that `job` may be granted.
  uint32_t get_wait_limit(const PlanJob& job) const;

  void record_admission(const PlanJob& job, uint32_t last_wait);
  // Returns the rounds until the retry of a job that would have waited for `last_wait`.
  uint32_t record_refusal(const PlanJob& job, uint32_t last_wait);

 private:
  uint32_t get_horizon(const PlanJob& job) const;
  uint32_t add_aging(uint32_t horizon_quanta, const PlanJob& job) const;

  uint32_t quantum_rounds_;
  RetryPacer retry_pacer_;
  RetryPacer continuation_pacer_;  // For lookups with grants, which do not queue behind the others.
  Round round_ = 0;
  uint32_t max_wait_ = 0;
  Round extension_end_ = 0;            // From this round on, every grant is within the horizon again.
  uint64_t jobs_since_oversized_ = 0;  // Admitted since the last job that passed the extended horizon.
};

}  // namespace batchstore
