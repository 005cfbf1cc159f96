// Plans one round's jobs into a calendar, for servers with a read budget.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "scheduler/admission_control.h"
#include "scheduler/bulk_admission.h"
#include "scheduler/calendar.h"
#include "scheduler/copy_planner.h"
#include "scheduler/plan_job.h"
#include "scheduler/price_table.h"
#include "scheduler/set_selector.h"
#include "scheduler/utilization_meter.h"

namespace batchstore {

class BudgetedPlanner {
 public:
  BudgetedPlanner(std::shared_ptr<const Layout> layout, uint32_t quantum_rounds, uint64_t seed);

  void set_down_positions(const PositionSet& down, const PositionSet& slow);

  // Plans from the calendar's current round, from which the grants' offsets count.
  void plan_jobs(Calendar& calendar, std::span<PlanJob* const> jobs);

  CopyPlanner& get_copy_planner() { return copies_; }
  double get_bulk_utilization() const { return bulk_utilization_.get_utilization(); }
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
    uint32_t deadline = PriceTable::kNoDeadline;
    PositionSet avoided;
    bool is_tight = false;  // Close to the limit of one round, where the choice by price often misses.
  };

  // The three methods below plan small_jobs_.
  void plan_small_jobs(Calendar& calendar);
  BatchGuarantee find_guarantee(const Calendar& calendar, size_t request_count, uint32_t max_wait) const;
  // Returns the longest wait granted. With `plans_loads`, later jobs can read the copies of earlier ones.
  uint32_t plan_by_price(Calendar& calendar, bool plans_loads);
  void plan_bulk_job(Calendar& calendar, PlanJob& job);
  // Like try_grant_job, for the drafted requests and then the others.
  uint32_t try_grant_bulk_job(Calendar& calendar, PlanJob& job, uint32_t offset_limit);
  BulkAdmission::GroupLoad measure_load(const Calendar& calendar) const;
  void price_small_lane(const Calendar& calendar, uint32_t deadline);

  // The methods below work in the lane of prices_.
  //
  // Grants the job's cheapest sets, and returns their longest wait. If that would pass `wait_limit`, grants
  // nothing and returns the first such wait.
  uint32_t try_grant_job(Calendar& calendar, PlanJob& job, uint32_t wait_limit);
  uint32_t grant_cheapest_sets(Calendar& calendar, PlanJob& job, uint32_t wait_limit);
  uint32_t find_wait(const Calendar& calendar, const Source& source) const;
  Source select_hot_source(const Calendar& calendar, const HotRow& row, const PlanJob& job);
  void take_set(Calendar& calendar, std::span<const Position> set, std::vector<Grant>& grants);
  void take_copy_round(Calendar& calendar, const CopyRead& read);
  void update_location_price(CopyLocation location);
  // Adds to delayed_rows_ the job's hot rows whose reads are coded or wait.
  void list_delayed_rows(const Calendar& calendar, const PlanJob& job);
  // Plans a new copy for those of delayed_rows_ that deserve one, from reads that wait up to `wait_limit`.
  // Those are in the small lane, and the delayed reads in `delayed_lane`.
  void plan_loads(Calendar& calendar, Lane delayed_lane, uint32_t wait_limit);
  void release_grants(Calendar& calendar, PlanJob& job);
  void replan_with_disjoint_sets(Calendar& calendar, const PositionSet& avoided);

  std::shared_ptr<const Layout> layout_;
  SetSelector selector_;
  PriceTable prices_;
  AdmissionControl admission_;
  BulkAdmission bulk_admission_;
  UtilizationMeter small_utilization_;
  UtilizationMeter bulk_utilization_;
  CopyPlanner copies_;
  PositionSet down_;
  PositionSet slow_;
  uint64_t job_count_ = 0;
  std::vector<PlanJob*> small_jobs_;
  std::vector<std::pair<HotRow*, uint32_t>> delayed_rows_;  // With the wait of the read.
  std::vector<PlannedLoad> loads_;
};

}  // namespace batchstore
