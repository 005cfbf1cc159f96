// The optimizers that a row's primary applies. Each changes only the rows for which it gets a gradient.
#pragma once

#include <cstdint>

#include "batchstore/table_options.h"

namespace batchstore {

// With row w, gradient g and learning rate r. The state of a row starts as zeros.
enum class OptimizerKind : uint8_t {
  kSgd,             // No state. w -= r * g.
  kAdagrad,         // State s += g^2. w -= r * g / (sqrt(initial_accumulator + s) + epsilon).
  kRowWiseAdagrad,  // Like kAdagrad, with one element of state: s += mean(g^2).
  // The state of kAdam as releases before 0.5.0 stored it. It serves kAdam, with t = step_number.
  kAdamWithoutStepCount,
  // State: the moving averages m of g, then v of g^2, which decay by beta1 and beta2, then the step count t.
  // t = max(t + 1, step_number); w -= r * sqrt(1 - beta2^t) / (1 - beta1^t) * m / (sqrt(v) + epsilon).
  // So t is step_number with one trainer, and counts the steps of all that share the row.
  // If m and v fill the largest row, the state has no t either.
  kAdam,
};

struct OptimizerStep {
  OptimizerKind kind = OptimizerKind::kSgd;
  double learning_rate = 0;  // Negative for gradient ascent.
  double epsilon = 1e-8;
  double initial_accumulator = 0;
  double beta1 = 0.9;
  double beta2 = 0.999;
  uint64_t step_number = 1;
  // Rounds a 16-bit element up or down at random, so that its expected value is the exact result.
  bool stochastic_rounding = false;
};

// The element type of the gradients and of the optimizer state of a table whose rows have `data_type`.
constexpr DataType get_gradient_type(DataType data_type) {
  return data_type == DataType::kFloat64 ? DataType::kFloat64 : DataType::kFloat32;
}

}  // namespace batchstore
