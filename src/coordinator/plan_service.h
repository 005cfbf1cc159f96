// Plans the requests of one round together, and adds the read index, its pins and the changed cache hits.
#pragma once

#include "config/read_budget.h"
#include "coordinator/change_service.h"
#include "coordinator/copy_service.h"
#include "coordinator/group_state.h"
#include "scheduler/round_scheduler.h"

namespace batchstore {

// One request on its way through the PlanService. It can be reused, and then keeps its memory.
struct PlanTask {
  bool needs_planning() const { return code == ReplyCode::kOk && !request.items.empty(); }

  PlanRequest request;
  ReplyCode code = ReplyCode::kOk;  // Any other is a refusal.
  uint16_t refused_table_index = 0;
  std::vector<ChangedItem> changed_items;
  PlanJob job;
};

class PlanService {
 public:
  PlanService(const CoordinatorContext& context, const GroupState& group);

  // Validates task.request and its cache hits, and sets the other fields. Requires an open term.
  void prepare_task(PlanTask& task);
  // Returns whether a row of `task` is closed, and the term is so new that it is probably about to open.
  bool awaits_recovery(const PlanTask& task) const;
  // Each task needs planning. Returns the current round.
  Round plan_tasks(std::span<PlanTask* const> tasks);
  // Sets the body fields of `reply`, and returns the others. Call it in the turn of plan_tasks, if the task
  // needed planning, and with its result.
  EncodedPlan fill_reply(PlanTask& task, Round round, PlanReply& reply);
  // Sets the fields of tie_plan_context.
  void fill_context(Round round, PlanReply& reply) const;

  // Withholds the rounds that the sender of `reply` needs to catch up with its grants.
  void compensate_lag(Position position, const HeartbeatReply& reply);
  MaintenanceRounds grant_maintenance_rounds(Position position, Duration now, const RoundUsage& usage);
  // Call once per heartbeat interval.
  void observe_group();
  std::vector<uint32_t> list_backlogs() const;
  Round get_grant_end() const { return scheduler_.get_grant_end(); }

  // Null if hot copies are off, or there is no read budget.
  CopyService* get_copy_service() { return copies_.get(); }
  RoundScheduler& get_scheduler() { return scheduler_; }
  Round get_round(Duration time) const {
    return budget_.is_limited() ? static_cast<Round>(time / budget_.round_duration) : Round{};
  }

 private:
  ReplyCode check_table(const PlanTable& table);
  // Refuses `task` unless `check` returns kOk for all its tables. Any other code precedes kRetry.
  static void check_tables(PlanTask& task, absl::FunctionRef<ReplyCode(const PlanTable&)> check);
  bool build_job(PlanTask& task) const;
  bool is_row_closed(const PlanRequest& request, const PlanItem& item) const;
  void remove_closed_rows(PlanTask& task) const;

  const CoordinatorContext& context_;
  const GroupState& group_;
  const ReadBudget budget_;
  RoundScheduler scheduler_;
  std::unique_ptr<CopyService> copies_;
  LagTracker lags_{context_.get_parameters().position_count, budget_.quantum_rounds};
  std::vector<PlanJob*> jobs_;
  ChangeService changes_{group_.commits};
};

}  // namespace batchstore
