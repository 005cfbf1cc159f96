// The work of a plan that grows with its rows and needs no calendar. A planner reads only the PlanLog, so it
// can run on any thread and lag behind the leader. Pure. See docs/planners.md.
#pragma once

#include "config/read_budget.h"
#include "coordinator/change_service.h"
#include "coordinator/plan_task.h"
#include "scheduler/hot_row_filter.h"

namespace batchstore {

struct PlannerOptions {
  std::shared_ptr<const Layout> layout;
  ReadBudget budget;
  bool uses_copies = false;
  size_t remembered_changes = 0;
  uint64_t change_log_id = 0;
};

// The scheduler's state when it handed out some tasks. It affects only the choice among valid sets.
struct LoadSnapshot {
  std::vector<uint32_t> backlogs;  // By position.
  double bulk_utilization = 0;
};

// Returns the positions of `layout` that are not in `readable`.
PositionSet find_down_positions(const Layout& layout, const PositionSet& readable);

class Planner {
 public:
  explicit Planner(PlannerOptions options);

  void apply_entry(const std::shared_ptr<const PlanLog::Entry>& entry) {
    state_.apply_entry(entry);
    changes_.follow_log();
  }
  const PlanState& get_state() const { return state_; }
  const ChangeService& get_changes() const { return changes_; }

  // The rest requires an open term, and all entries from before the requests' arrival.
  //
  // Validates task.request and its cache hits.
  void prepare_task(PlanTask& task);
  // For a task that needs planning. Refuses it if a table has been dropped since prepare_task.
  void read_row_states(PlanTask& task) const;
  // decode_task and both steps for each task, and a SetDraft for those that need planning.
  void draft_tasks(std::span<const std::unique_ptr<PlanTask>> tasks, const LoadSnapshot& load);

  bool has_closed_item(const PlanRequest& request) const;
  GenerationRange find_generations(const PlanRequest& request) const;

 private:
  ReplyCode check_table(const PlanTable& table) const;
  bool build_job(PlanTask& task) const;
  bool is_closed(const PlanRequest& request, const PlanItem& item) const;
  void draft_sets(PlanTask& task);

  const PlannerOptions options_;
  const LayoutParameters& parameters_ = options_.layout->get_parameters();
  PlanState state_{options_.remembered_changes, options_.change_log_id};
  ChangeService changes_{state_};
  // Both are created by the first draft.
  std::optional<SetDrafter> drafter_;
  std::optional<HotRowFilter> hot_rows_;
  ReadablePositions drafter_positions_;
};

// Decodes `body` into task.request, whose request_id and remaining_rounds stay. Refuses the task and returns
// false if it is malformed.
bool decode_task(PlanTask& task, Bytes body);

}  // namespace batchstore
