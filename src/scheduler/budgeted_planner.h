// Plans one round's jobs into a calendar, for servers with a read budget.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "scheduler/admission_control.h"
#include "scheduler/calendar.h"
#include "scheduler/plan_job.h"
#include "scheduler/price_table.h"
#include "scheduler/retry_pacer.h"
#include "scheduler/set_selector.h"

namespace batchstore {

class BudgetedPlanner {
 public:
  explicit BudgetedPlanner(std::shared_ptr<const Layout> layout);

  void set_down_positions(const PositionSet& down, const PositionSet& slow);

  // Plans from the calendar's current round, from which the grants' offsets count.
  void plan_jobs(Calendar& calendar, std::span<PlanJob* const> jobs);

 private:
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
  // Grants the job's cheapest sets or refuses it. Returns the highest offset granted.
  uint32_t plan_job(Calendar& calendar, PlanJob& job);
  // Returns the highest offset granted. If that would pass `offset_limit`, stops and returns that offset.
  uint32_t grant_cheapest_sets(Calendar& calendar, PlanJob& job, uint32_t offset_limit);
  void release_grants(Calendar& calendar, PlanJob& job);
  void replan_with_disjoint_sets(Calendar& calendar, std::span<PlanJob* const> jobs,
                                 const PositionSet& avoided);

  std::shared_ptr<const Layout> layout_;
  SetSelector selector_;
  PriceTable prices_;
  AdmissionControl admission_;
  RetryPacer retry_pacer_;
  PositionSet down_;
  PositionSet slow_;
  uint64_t job_count_ = 0;
  std::vector<PlanJob*> lookup_jobs_;
  std::vector<PlanJob*> deferred_jobs_;
};

}  // namespace batchstore
