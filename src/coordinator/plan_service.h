// The part of planning that stays on the leader's thread: the calendar, hot copies, and small requests.
#pragma once

#include "coordinator/copy_service.h"
#include "coordinator/group_state.h"
#include "coordinator/planner.h"
#include "scheduler/round_scheduler.h"

namespace batchstore {

class PlanService {
 public:
  PlanService(const CoordinatorContext& context, GroupState& group);

  // Applies the PlanLog up to its tail. The methods that are not const and take tasks do so too.
  void read_log();
  // Returns the planner of the leader's thread, as of the last read_log.
  const Planner& get_planner() const { return planner_; }
  const PlannerOptions& get_options() const { return options_; }
  LoadSnapshot measure_load() const;

  // See Planner::prepare_task.
  void prepare_task(PlanTask& task);
  // Returns whether rows are closed, and the term is so new that they are probably about to open.
  bool awaits_recovery() const;
  // Returns whether a view or another readable set has followed the draft of `task`.
  bool is_outdated(const PlanTask& task);
  // Each task needs planning, and is not outdated. Returns the current round.
  Round plan_tasks(std::span<PlanTask* const> tasks);
  // Sets the body fields of `reply`, and returns the others. Call it in the turn of plan_tasks, if the task
  // needed planning, and with its result.
  EncodedPlan fill_reply(PlanTask& task, Round round, PlanReply& reply);
  // Sets the fields of tie_plan_context.
  void fill_context(Round round, const PlanPosition& position, PlanReply& reply) const;

  // Withholds the rounds that the sender of `reply` needs to catch up with its grants.
  void compensate_lag(Position position, const HeartbeatReply& reply);
  MaintenanceRounds grant_maintenance_rounds(Position position, Duration now, const RoundUsage& usage);
  // Call once per heartbeat interval.
  void observe_group();
  std::vector<uint32_t> list_backlogs() const;
  Round get_grant_end() const { return scheduler_.get_grant_end(); }

  // Null if hot copies are off, or there is no read budget.
  CopyService* get_copy_service() { return copies_.get(); }
  Round get_round(Duration time) const {
    return budget_.is_limited() ? static_cast<Round>(time / budget_.round_duration) : Round{};
  }

 private:
  void apply_entry(const std::shared_ptr<const PlanLog::Entry>& entry);
  void record_grants(const PlanJob& job, Round round);

  const CoordinatorContext& context_;
  const GroupState& group_;
  PlanLog& log_;
  const size_t log_reader_ = log_.add_reader();
  const ReadBudget budget_;
  const PlannerOptions options_;
  Planner planner_{options_};
  const PlanState& state_ = planner_.get_state();
  RoundScheduler scheduler_;
  std::unique_ptr<CopyService> copies_;
  LagTracker lags_{context_.get_parameters().position_count, budget_.quantum_rounds};
  // Kept only for their capacity.
  std::vector<PlanJob*> jobs_;
  PlanLog::Entries entries_;
};

}  // namespace batchstore
