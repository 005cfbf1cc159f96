// Plans one round's jobs into a calendar, for servers with a read budget.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "scheduler/admission_control.h"
#include "scheduler/calendar.h"
#include "scheduler/copy_planner.h"
#include "scheduler/plan_job.h"
#include "scheduler/price_table.h"
#include "scheduler/retry_pacer.h"
#include "scheduler/set_selector.h"

namespace batchstore {

class BudgetedPlanner {
 public:
  BudgetedPlanner(std::shared_ptr<const Layout> layout, uint64_t seed);

  void set_down_positions(const PositionSet& down, const PositionSet& slow);

  // Plans from the calendar's current round, from which the grants' offsets count.
  void plan_jobs(Calendar& calendar, std::span<PlanJob* const> jobs);

  CopyPlanner& get_copy_planner() { return copies_; }
  std::span<const PlannedLoad> get_loads() const { return loads_; }

 private:
  // A recovery set, or else a hot copy.
  struct Source {
    std::span<const Position> set;
    std::optional<CopyRead> copy;
  };

  // What the layout proves for one round's requests: disjoint sets that avoid `avoided`, and so end by
  // `deadline`.
  struct BatchGuarantee {
    uint32_t deadline = Calendar::kMaxOffset;
    PositionSet avoided;
    bool is_tight = false;  // Close to the limit of one round, where the choice by price often misses.
  };

  uint32_t find_max_backlog(const Calendar& calendar) const;
  BatchGuarantee find_guarantee(const Calendar& calendar, std::span<PlanJob* const> jobs,
                                uint32_t max_backlog) const;
  // Returns the highest offset granted. With `plans_loads`, later jobs can read the copies of earlier ones.
  uint32_t plan_by_price(Calendar& calendar, std::span<PlanJob* const> jobs, bool plans_loads);
  // Grants the job's cheapest sets or refuses it. Returns the highest offset granted.
  uint32_t plan_job(Calendar& calendar, PlanJob& job);
  // Returns the highest offset granted. If that would pass `offset_limit`, stops and returns that offset.
  uint32_t grant_cheapest_sets(Calendar& calendar, PlanJob& job, uint32_t offset_limit);
  Source select_hot_source(const Calendar& calendar, const HotRow& row, const PlanJob& job);
  void take_set(Calendar& calendar, std::span<const Position> set, std::vector<Grant>& grants);
  void take_copy_round(Calendar& calendar, const CopyRead& read);
  void update_location_price(const Calendar& calendar, CopyLocation location);
  // Adds to delayed_rows_ the job's hot rows whose reads are coded or wait.
  void list_delayed_rows(const PlanJob& job);
  // Plans a new copy for those of delayed_rows_ that deserve one, from grants up to `offset_limit`.
  void plan_loads(Calendar& calendar, uint32_t offset_limit);
  void release_grants(Calendar& calendar, PlanJob& job);
  void replan_with_disjoint_sets(Calendar& calendar, std::span<PlanJob* const> jobs,
                                 const PositionSet& avoided);

  std::shared_ptr<const Layout> layout_;
  SetSelector selector_;
  PriceTable prices_;
  AdmissionControl admission_;
  RetryPacer retry_pacer_;
  RetryPacer continuation_pacer_;  // For lookups with grants, which do not queue behind the others.
  CopyPlanner copies_;
  PositionSet down_;
  PositionSet slow_;
  uint64_t job_count_ = 0;
  std::vector<PlanJob*> lookup_jobs_;
  std::vector<PlanJob*> deferred_jobs_;
  std::vector<std::pair<HotRow*, uint32_t>> delayed_rows_;  // With the offset of the read.
  std::vector<PlannedLoad> loads_;
};

}  // namespace batchstore
