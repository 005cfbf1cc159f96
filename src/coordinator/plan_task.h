// One plan request on its way through a leader. It can be reused, and then keeps its memory.
#pragma once

#include "coordinator/plan_state.h"
#include "scheduler/set_drafter.h"

namespace batchstore {

struct PlanTask {
  bool needs_planning() const { return code == ReplyCode::kOk && !request.items.empty(); }

  ConnectionId connection = 0;
  bool is_prepared = false;
  // Of a large request, which a planner thread decodes. request_id and remaining_rounds are set before that.
  Buffer body;
  uint32_t draft_count = 0;
  PlanRequest request;

  // Set by Planner::prepare_task.
  ReplyCode code = ReplyCode::kOk;  // Any other is a refusal.
  uint16_t refused_table_index = 0;
  std::vector<ChangedItem> changed_items;
  GenerationRange generations;  // As of the validation of its cached rows.
  PlanJob job;

  // Set by Planner::read_row_states, as of `position`.
  PlanPosition position;
  std::vector<Pin> pins;
  std::vector<uint32_t> closed_items;  // In increasing order.

  bool is_drafted = false;
  SetDraft draft;
};

}  // namespace batchstore
