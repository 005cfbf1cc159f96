#include "coordinator/planner_pool.h"

#include <algorithm>

namespace batchstore {
namespace {

constexpr size_t kMaxWaitingBytes = size_t{32} << 20U;
// A job does not see the grants of the other threads' jobs, and its plans wait for its end.
constexpr size_t kMaxJobBytes = 2 * kMaxPlanItems * sizeof(PlanItem);
// An idle planner reads the log at this PlanLog::get_lag, which bounds the log and the delay of its next
// draft.
constexpr uint64_t kMaxIdleLag = 2048;

size_t count_task_bytes(const PlanTask& task) { return sizeof(PlanTask) + task.body.size(); }

}  // namespace

PlannerPool::PlannerPool(const CoordinatorContext& context, PlanLog& log, const PlanService& plans,
                         absl::AnyInvocable<void(std::unique_ptr<PlanTask>)> on_drafted)
    : context_(context),
      log_(log),
      plans_(plans),
      on_drafted_(std::move(on_drafted)),
      start_timer_(context.environment.runtime.create_timer([this] { start_jobs(); })) {
  for (JobRunner* runner : context.environment.planner_threads)
    threads_.push_back({*runner, log.add_reader(), std::make_unique<Assignment>(plans.get_options())});
}

bool PlannerPool::is_full() const { return waiting_bytes_ >= kMaxWaitingBytes; }

void PlannerPool::submit_task(std::unique_ptr<PlanTask> task) {
  waiting_bytes_ += count_task_bytes(*task);
  const bool has_waited = task->draft_count++ != 0;
  waiting_tasks_.insert(has_waited ? waiting_tasks_.begin() : waiting_tasks_.end(), std::move(task));
  resume_drafting();
}

void PlannerPool::resume_drafting() {
  const auto has_work = [this](const Thread& thread) {
    return thread.assignment && (!waiting_tasks_.empty() || log_.get_lag(thread.reader) >= kMaxIdleLag);
  };
  if (!start_timer_->is_set() && std::ranges::any_of(threads_, has_work))
    start_timer_->set_deadline(Duration{});
}

void PlannerPool::start_jobs() {
  auto idle_count = static_cast<size_t>(
      std::ranges::count_if(threads_, [](const Thread& thread) { return thread.assignment != nullptr; }));
  const bool can_draft = !plans_.awaits_recovery();
  for (size_t index = 0; index < threads_.size(); ++index) {
    if (!threads_[index].assignment) continue;
    const size_t task_count = can_draft ? (waiting_tasks_.size() + idle_count - 1) / idle_count : 0;
    --idle_count;
    if (task_count != 0 || log_.get_lag(threads_[index].reader) >= kMaxIdleLag) start_job(index, task_count);
  }
}

void PlannerPool::start_job(size_t thread_index, size_t max_task_count) {
  Thread& thread = threads_[thread_index];
  std::unique_ptr<Assignment> assignment = std::move(thread.assignment);
  log_.take_entries(thread.reader, assignment->entries);
  size_t byte_count = 0;
  for (; assignment->tasks.size() < max_task_count && byte_count < kMaxJobBytes; waiting_tasks_.pop_front())
    byte_count += count_task_bytes(*assignment->tasks.emplace_back(std::move(waiting_tasks_.front())));
  waiting_bytes_ -= byte_count;
  if (max_task_count != 0) assignment->load = plans_.measure_load();
  thread.runner.run_job(
      [self = std::weak_ptr(self_), thread_index, assignment = std::move(assignment)]() mutable {
        run_assignment(*assignment);
        return Callback([self, thread_index, assignment = std::move(assignment)]() mutable {
          if (const auto pool = self.lock()) (*pool)->finish_job(thread_index, std::move(assignment));
        });
      });
}

void PlannerPool::run_assignment(Assignment& assignment) {
  if (!assignment.planner) assignment.planner.emplace(assignment.options);
  for (const auto& entry : assignment.entries) assignment.planner->apply_entry(entry);
  assignment.entries.clear();
  if (!assignment.tasks.empty()) assignment.planner->draft_tasks(assignment.tasks, assignment.load);
}

void PlannerPool::finish_job(size_t thread_index, std::unique_ptr<Assignment> assignment) {
  for (std::unique_ptr<PlanTask>& task : assignment->tasks) on_drafted_(std::move(task));
  assignment->tasks.clear();
  threads_[thread_index].assignment = std::move(assignment);
  resume_drafting();
}

}  // namespace batchstore
