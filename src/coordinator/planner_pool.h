// Hands large requests to the planner threads, together with the PlanLog up to its tail.
#pragma once

#include "coordinator/plan_service.h"

namespace batchstore {

class PlannerPool {
 public:
  using Tasks = std::vector<std::unique_ptr<PlanTask>>;

  // `on_drafted` gets each task back, in any order and never inside a call to this class.
  PlannerPool(const CoordinatorContext& context, PlanLog& log, const PlanService& plans,
              absl::AnyInvocable<void(std::unique_ptr<PlanTask>)> on_drafted);

  bool should_draft(const EncodedPlanRequest& request) const {
    const size_t min_bytes = context_.environment.min_draft_bytes;
    return !threads_.empty() && request.body.size() > min_bytes &&
           (min_bytes == 0 || is_bulk_request(request));
  }
  bool is_full() const;
  // Requires an open term.
  void submit_task(std::unique_ptr<PlanTask> task);
  // Call when the log has grown, and once per heartbeat interval.
  void resume_drafting();

 private:
  // A running job owns it, and may outlive the pool.
  struct Assignment {
    PlannerOptions options;
    std::optional<Planner> planner;  // Created on its thread, so that a takeover does not wait for it.
    PlanLog::Entries entries;
    LoadSnapshot load;
    Tasks tasks;
  };
  struct Thread {
    JobRunner& runner;
    size_t reader = 0;
    std::unique_ptr<Assignment> assignment;  // Null while a job runs.
  };

  static void run_assignment(Assignment& assignment);
  void start_jobs();
  void start_job(size_t thread_index, size_t max_task_count);
  void finish_job(size_t thread_index, std::unique_ptr<Assignment> assignment);

  const CoordinatorContext& context_;
  PlanLog& log_;
  const PlanService& plans_;
  absl::AnyInvocable<void(std::unique_ptr<PlanTask>)> on_drafted_;
  std::unique_ptr<Timer> start_timer_;
  std::vector<Thread> threads_;
  std::deque<std::unique_ptr<PlanTask>> waiting_tasks_;
  size_t waiting_bytes_ = 0;
  std::shared_ptr<PlannerPool*> self_ = std::make_shared<PlannerPool*>(this);  // Expires for running jobs.
};

}  // namespace batchstore
