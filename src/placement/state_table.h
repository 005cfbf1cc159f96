// The hidden table that holds one optimizer's state for the rows of its parent. See protocol/row_update.h.
#pragma once

#include "placement/table_spec.h"

namespace batchstore {

inline bool is_state_table_of(const TableSpec& table, const TableSpec& parent, OptimizerKind optimizer) {
  const bool is_older_format =
      optimizer == OptimizerKind::kAdam && table.optimizer == OptimizerKind::kAdamWithoutStepCount;
  return table.parent_id == parent.id && (table.optimizer == optimizer || is_older_format);
}

}  // namespace batchstore
