#include "coordinator/planner.h"

#include <algorithm>
#include <numeric>

#include "common/check.h"
#include "coordinator/snapshot_policy.h"

namespace batchstore {
namespace {

// Refuses `task` unless `check` returns kOk for all its tables. Any other code precedes kRetry.
void check_tables(PlanTask& task, absl::FunctionRef<ReplyCode(const PlanTable&)> check) {
  for (const PlanTable& table : task.request.tables) {
    if (task.code != ReplyCode::kOk && task.code != ReplyCode::kRetry) return;
    if (const ReplyCode code = check(table); code != ReplyCode::kOk) {
      task.code = code;
      task.refused_table_index = static_cast<uint16_t>(&table - task.request.tables.data());
    }
  }
}

}  // namespace

PositionSet find_down_positions(const Layout& layout, const PositionSet& readable) {
  PositionSet down;
  for (Position position = 0; position < layout.get_parameters().position_count; ++position) {
    if (!readable.contains(position)) down.insert(position);
  }
  return down;
}

bool decode_task(PlanTask& task, Bytes body) {
  if (decode_plan_request({task.request.remaining_rounds, body}, task.request.request_id, task.request))
    return true;
  task.request.tables.clear();
  task.code = ReplyCode::kInvalidArgument;
  task.is_prepared = true;
  task.is_drafted = false;
  return false;
}

Planner::Planner(PlannerOptions options) : options_(std::move(options)) {
  BATCHSTORE_CHECK(parameters_.pattern_count <= UINT16_MAX);  // PlanItem::pattern.
}

void Planner::prepare_task(PlanTask& task) {
  changes_.validate_cached_items(task.request, task.changed_items);
  task.code = build_job(task) ? ReplyCode::kOk : ReplyCode::kInvalidArgument;
  check_tables(task, [this](const PlanTable& table) { return check_table(table); });
  task.generations = find_generations(task.request);
  task.pins.clear();
  task.closed_items.clear();
  task.is_prepared = true;
  task.is_drafted = false;
}

ReplyCode Planner::check_table(const PlanTable& table) const {
  const auto& [id, creation_id, extents] = table;
  const TableEntry* entry = state_.tables->find_visible_table(id);
  if (entry == nullptr) return state_.tables->get_missing_table_code(id);
  if (extents.row_count > entry->spec.options.row_count ||
      extents.hash != hash_extents(entry->spec, extents.row_count)) {
    return extents.generation <= state_.tables->get_catalog().generation ? ReplyCode::kUnknownTable
                                                                         : ReplyCode::kRetry;
  }
  return creation_id == 0 || (has_identity(entry->spec, creation_id) && !entry->spec.has_moved())
             ? ReplyCode::kOk
             : ReplyCode::kUnknownTable;
}

bool Planner::build_job(PlanTask& task) const {
  const PlanRequest& message = task.request;
  PlanJob& job = task.job;
  if (message.items.size() > (message.is_bulk ? kMaxPlanItems : kMaxSmallLookupRows) ||
      (message.is_background && !message.is_bulk))
    return false;
  if (message.excluded_servers.size() > kMaxExcludedServers) return false;
  job.rows.clear();
  job.excluded_locations.clear();
  job.drafted_request_count = 0;
  job.drafted_counts.clear();
  job.clear_result();
  job.lane = message.is_bulk ? Lane::kBulk : Lane::kSmall;
  job.is_background = message.is_background;
  job.refusal_count = message.refusal_count;
  job.remaining_rounds = message.remaining_rounds;
  job.progress = message.progress;
  job.queue_capacity = options_.budget.queued_reads;
  job.excluded = {};
  for (const Position position : message.excluded) {
    if (position >= parameters_.position_count) return false;
    job.excluded.insert(position);
  }
  job.requests.resize(message.items.size());
  auto request = job.requests.begin();
  for (const PlanItem& item : message.items) {
    if (item.position >= parameters_.position_count || item.pattern >= parameters_.pattern_count)
      return false;
    *request++ = {item.pattern, item.position};
  }
  return true;
}

GenerationRange Planner::find_generations(const PlanRequest& request) const {
  GenerationRange range;
  for (const PlanTable& table : request.tables)
    range.intersect_with(find_generation_range(state_.tables->get_catalog(), *state_.view, table.id));
  return range;
}

bool Planner::is_closed(const PlanRequest& request, const PlanItem& item) const {
  const RowClass row_class = item.pattern * parameters_.slot_count + item.slot;
  return item.slot != kNoSlot && state_.is_closed(request.get_row_key(item), row_class);
}

bool Planner::has_closed_item(const PlanRequest& request) const {
  return std::ranges::any_of(request.items, [&](const PlanItem& item) { return is_closed(request, item); });
}

void Planner::read_row_states(PlanTask& task) const {
  const PlanRequest& request = task.request;
  // A drop has ended the recovery of the table's closed rows, which may be outdated.
  check_tables(task, [this](const PlanTable& table) {
    return state_.tables->find_visible_table(table.id) != nullptr
               ? ReplyCode::kOk
               : state_.tables->get_missing_table_code(table.id);
  });
  task.position = state_.get_position();
  state_.pins.list_pins(request.tables, request.items, task.pins);
  if (!state_.has_closed_rows()) return;
  for (uint32_t index = 0; index < request.items.size(); ++index) {
    if (is_closed(request, request.items[index])) task.closed_items.push_back(index);
  }
}

void Planner::draft_tasks(std::span<const std::unique_ptr<PlanTask>> tasks, const LoadSnapshot& load) {
  const auto& [readable, slow] = state_.positions;
  const bool is_first_draft = !drafter_;
  if (is_first_draft) {
    const ReadBudget& budget = options_.budget;
    drafter_.emplace(options_.layout,
                     budget.is_limited() ? std::optional(budget.quantum_rounds) : std::nullopt);
    hot_rows_.emplace(parameters_.position_count, budget.quantum_rounds);
  }
  if (is_first_draft || readable != drafter_positions_.readable || slow != drafter_positions_.slow) {
    drafter_->set_down_positions(find_down_positions(*options_.layout, readable), slow);
    drafter_positions_ = state_.positions;
  }
  drafter_->set_backlogs(load.backlogs);
  hot_rows_->set_load(load.bulk_utilization, load.backlogs);
  for (const std::unique_ptr<PlanTask>& task : tasks) {
    if (!decode_task(*task, task->body)) continue;
    prepare_task(*task);
    if (!task->needs_planning()) continue;
    read_row_states(*task);
    draft_sets(*task);
  }
}

// The scheduler keeps the small lane, for its batch guarantee, and the rows that may have hot copies.
void Planner::draft_sets(PlanTask& task) {
  std::vector<uint32_t>& kept_requests = task.draft.kept_requests;
  kept_requests.resize(task.request.is_bulk ? 0 : task.request.items.size());
  std::iota(kept_requests.begin(), kept_requests.end(), 0);
  if (task.request.is_bulk && task.request.allows_copies && options_.uses_copies)
    hot_rows_->list_hot_items(task.request, kept_requests);
  drafter_->draft_sets(task.job, task.draft);
  task.is_drafted = true;
}

}  // namespace batchstore
