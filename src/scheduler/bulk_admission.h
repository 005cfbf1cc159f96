// Admits the jobs of the bulk lane in order of arrival. See docs/scheduler.md and journal/runs.md.
#pragma once

#include <absl/container/btree_map.h>

#include "scheduler/plan_job.h"

namespace batchstore {

// A new bulk lookup is admitted while the mean backlog is at most this long.
inline constexpr uint32_t kBulkHorizonQuanta = 128;
// Likewise for background jobs that have used up their share.
inline constexpr uint32_t kBackgroundHorizonQuanta = 8;
// The fraction of the group's tokens that background jobs get however busy it is.
inline constexpr double kBackgroundShare = 0.03;

// The leader holds no job. A refused one gets an appointment: a retry time at which the backlog will have
// room for it, if everyone refused earlier keeps theirs. New jobs wait for all appointments.
class BulkAdmission {
 public:
  struct GroupLoad {
    uint32_t position_count = 1;  // Of those that are not down.
    double mean_backlog = 0;
    double small_share = 0;  // Of the recent tokens.
  };

  explicit BulkAdmission(uint32_t quantum_rounds) : quantum_rounds_(quantum_rounds) {}

  // Call it before the other methods for each job.
  void start_job(Round round, const GroupLoad& load);

  // Returns whether the lookup of `job` must wait for earlier ones, whatever its reads would be.
  bool must_wait(const PlanJob& job) const;
  // Returns the highest offset that `job` may be granted.
  uint32_t get_offset_limit(const PlanJob& job) const;
  // Returns the rounds until a bulk read at `offset` is served, with the small reads that will overtake it.
  uint32_t estimate_wait(double offset) const;

  void record_admission(const PlanJob& job);
  // Returns the rounds until the retry of a job that must wait, or whose reads would reach `last_offset`.
  uint32_t record_refusal(const PlanJob& job, uint32_t last_offset);

 private:
  // Costs are in rounds of the whole group.
  struct Appointments {
    void remove_until(Round round);

    absl::btree_multimap<Round, double> costs;
    double total_cost = 0;
  };

  static bool has_started(const PlanJob& job) { return job.progress.has_grants || job.refusal_count != 0; }
  double get_horizon(const PlanJob& job) const;
  double get_lookup_cost(const PlanJob& job) const;
  // Returns the backlog and the appointments that precede `job`, in rounds.
  double get_queue_length(const PlanJob& job) const;
  bool is_too_late(const PlanJob& job, double queue_length) const;

  uint32_t quantum_rounds_;
  Round round_ = 0;
  GroupLoad load_;
  Appointments new_lookups_;
  Appointments started_lookups_;  // They do not wait for new_lookups_.
  uint64_t refusal_count_ = 0;
  double background_credit_ = 0;  // In tokens.
};

}  // namespace batchstore
