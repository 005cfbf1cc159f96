// Writes that involve a row's optimizer state, and their arithmetic. Everything here is a pure function.
//
// The state of one optimizer is a hidden table with the placement of its parent. A row and its state thus
// have the same stripe, slot, primary and holders, and every write to the state goes through the parent's
// row.
#pragma once

#include <absl/status/status.h>

#include <string_view>

#include "batchstore/optimizer.h"
#include "common/wire.h"

namespace batchstore {

// The parameters that all rows of one call share.
struct RowUpdate {
  OptimizerStep step;
  TableId state_table = 0;      // 0 for OptimizerKind::kSgd.
  bool replaces_state = false;  // The input is a new state instead of a gradient.
  BATCHSTORE_FIELDS(step.kind, step.learning_rate, step.epsilon, step.initial_accumulator, step.beta1,
                    step.beta2, step.step_number, step.stochastic_rounding, state_table, replaces_state)
};

// Bit i of `kept_parts` keeps the stored elements whose index, divided by the parent's dimension, is i. It is
// sent as step.step_number - 1, which a replacement does not otherwise use.
inline RowUpdate make_state_replacement(OptimizerKind kind, TableId state_table, uint8_t kept_parts) {
  return {.step = {.kind = kind, .step_number = uint64_t{kept_parts} + 1},
          .state_table = state_table,
          .replaces_state = true};
}

std::string_view get_optimizer_name(OptimizerKind kind);

// Returns the options of the state table. Its dimension is 0 for kSgd.
TableOptions get_state_options(const TableOptions& table, OptimizerKind kind);

// Returns the size of the input for one row.
size_t get_update_bytes(const TableOptions& table, const RowUpdate& update);

// The error names the parameter and its value.
absl::Status validate_optimizer_step(const TableOptions& table, const OptimizerStep& step);

// Returns whether every element of `values` is finite. `data_type` must be floating-point.
bool is_all_finite(DataType data_type, Bytes values);

// Applies a valid `update` to a row's `content` and `state`, both without trailers. Returns false and changes
// nothing if an element of the result would not be finite. `random_seed` must differ between writes.
[[nodiscard]] bool apply_row_update(const TableOptions& table, const RowUpdate& update, uint64_t random_seed,
                                    Bytes input, MutableBytes content, MutableBytes state);

}  // namespace batchstore
