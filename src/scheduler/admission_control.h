// Decides how far ahead a job's grants may lie before the job is refused. See docs/scheduler.md.
#pragma once

#include <array>

#include "scheduler/plan_job.h"

namespace batchstore {

// Every lookup whose grants are at most this many rounds ahead is admitted.
inline constexpr uint32_t kHorizonRounds = 42;
// One job at a time may pass the horizon up to this offset, so that small jobs cannot starve large ones.
// With the wait for its planning round and the last grant's own round, it still ends within 50 rounds.
inline constexpr uint32_t kExtendedHorizonRounds = 47;
// Each refusal of a job adds a round to both of its horizons, up to this many.
inline constexpr uint32_t kMaxAgingRounds = 16;
// The highest offset of any job but an oversized one. Loads reach it too, since an overloaded row needs them
// most.
inline constexpr uint32_t kMaxLookupOffset = kExtendedHorizonRounds + kMaxAgingRounds;
// The horizon of background jobs that have used up their share. Direct reads alone build backlogs of 8 rounds
// while other servers idle, so a horizon that low would leave those tokens unused.
inline constexpr uint32_t kBackgroundHorizonRounds = 16;
// The fraction of the group's tokens for which background jobs go before lookups.
inline constexpr double kBackgroundShare = 0.03;

class AdmissionControl {
 public:
  explicit AdmissionControl(uint32_t position_count) : position_count_(position_count) {}

  void start_round(Round round, uint32_t max_backlog);

  bool has_background_credit() const { return background_credit_ >= 0; }

  // Returns the highest offset that `job` may be granted.
  uint32_t get_offset_limit(const PlanJob& job) const;

  void record_admission(const PlanJob& job, uint32_t last_offset);
  // Call after setting job.retry_after_rounds.
  void record_refusal(const PlanJob& job);

 private:
  uint32_t get_horizon(const PlanJob& job) const;
  uint32_t get_start_limit(const PlanJob& job) const;
  // Returns whether lookups with up to about half of `plan_count` plans got most of the recent grants.
  bool are_shorter_lookups_dominant(uint32_t plan_count) const;

  uint32_t position_count_;
  Round round_ = 0;
  uint32_t max_backlog_ = 0;
  Round extension_end_ = 0;   // From this round on, every grant is within the horizon again.
  Round start_hold_end_ = 0;  // Until this round, a lookup with grants awaits its retry.
  // Until overtake_end_, the fewest plans of a lookup that has started despite a long backlog.
  uint32_t overtaker_plan_count_ = 0;
  Round overtake_end_ = 0;
  // Indexed by the lookups' ceil(log2(plan_count)). Decays with a time constant of kHorizonRounds.
  std::array<double, 33> recent_grant_counts_{};
  uint64_t jobs_since_oversized_ = 0;  // Admitted since the last job that passed the extended horizon.
  double background_credit_ = 0;       // In tokens.
};

}  // namespace batchstore
