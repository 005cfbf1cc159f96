#include "protocol/row_update.h"

#include <absl/container/fixed_array.h>
#include <fmt/core.h>

#include <array>
#include <numeric>

#include "common/bytes.h"
#include "common/vector_clones.h"
#include "protocol/float_elements.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

// Indexed by OptimizerKind. Stored in the catalog as the names of the state tables.
constexpr std::array<std::string_view, 5> kOptimizerNames = {"sgd", "adagrad", "row_wise_adagrad", "adam",
                                                             "adam"};

bool is_adam(OptimizerKind kind) {
  return kind == OptimizerKind::kAdam || kind == OptimizerKind::kAdamWithoutStepCount;
}

template <typename Format>
bool has_only_finite_elements(Bytes values) {
  uint32_t has_other_element = 0;
  for (size_t i = 0; i < values.size() / sizeof(typename Format::Element); ++i) {
    has_other_element |= std::isfinite(load_element<Format>(values.data(), i)) ? 0 : 1;
  }
  return has_other_element == 0;
}

// Aligned and uninitialized. Only a row of several KiB needs an allocation.
template <typename Value>
using ValueArray = absl::FixedArray<Value, 4096 / sizeof(Value)>;

template <typename Value>
std::span<Value> copy_values(Bytes bytes, std::span<Value> values) {
  std::ranges::copy(bytes, std::as_writable_bytes(values).begin());
  return values;
}

// The partial sums are independent, so the loop vectorizes, with the same result for each vector width.
template <typename Value>
double sum_squares(std::span<const Value> values) {
  std::array<double, 8> sums{};
  for (; values.size() >= sums.size(); values = values.subspan(sums.size())) {
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += double{values[i]} * values[i];
  }
  for (size_t i = 0; i < values.size(); ++i) sums[i] += double{values[i]} * values[i];
  return std::accumulate(sums.begin(), sums.end(), 0.0);
}

// Returns the step size. `step_count` is the part of Adam's state after the moving averages, which may be
// empty.
template <typename Value>
double count_adam_step(const OptimizerStep& step, std::span<Value> step_count) {
  auto exponent = static_cast<double>(step.step_number);
  if (!step_count.empty()) {
    exponent = std::max(exponent, double{step_count[0]} + 1);
    step_count[0] = static_cast<Value>(exponent);
  }
  return step.learning_rate * std::sqrt(1 - std::pow(step.beta2, exponent)) /
         (1 - std::pow(step.beta1, exponent));
}

// Advances `state`, and replaces `gradient` by the direction of the step. Returns the step size.
template <typename Value>
double precondition_gradient(const OptimizerStep& step, std::span<Value> gradient, std::span<Value> state) {
  const size_t dimension = gradient.size();
  const auto epsilon = static_cast<Value>(step.epsilon);
  const auto initial_accumulator = static_cast<Value>(step.initial_accumulator);
  if (step.kind == OptimizerKind::kAdagrad) {
    for (size_t i = 0; i < dimension; ++i) {
      state[i] += gradient[i] * gradient[i];
      gradient[i] /= std::sqrt(initial_accumulator + state[i]) + epsilon;
    }
  } else if (step.kind == OptimizerKind::kRowWiseAdagrad) {
    state[0] += static_cast<Value>(sum_squares<Value>(gradient) / static_cast<double>(dimension));
    const Value divisor = std::sqrt(initial_accumulator + state[0]) + epsilon;
    for (Value& element : gradient) element /= divisor;
  } else if (is_adam(step.kind)) {
    const auto mean_weight = static_cast<Value>(1 - step.beta1);
    const auto square_weight = static_cast<Value>(1 - step.beta2);
    const std::span<Value> squares = state.subspan(dimension);
    for (size_t i = 0; i < dimension; ++i) {
      state[i] += (gradient[i] - state[i]) * mean_weight;
      squares[i] += (gradient[i] * gradient[i] - squares[i]) * square_weight;
      gradient[i] = state[i] / (std::sqrt(squares[i]) + epsilon);
    }
    return count_adam_step(step, state.subspan(2 * dimension));
  }
  return step.learning_rate;
}

// Both 16-bit formats are sign and magnitude, so adjacent values of one sign have adjacent encodings.
template <typename Format>
float round_stochastically(float value, uint64_t random_bits) {
  const uint16_t encoding = Format::encode_element(value);
  const float nearest = Format::decode_element(encoding);
  if (nearest == value || !std::isfinite(nearest)) return nearest;
  const float other =
      Format::decode_element(std::abs(value) > std::abs(nearest) ? encoding + 1 : encoding - 1);
  const float threshold = static_cast<float>(random_bits >> 40U) * 0x1p-24F;
  return threshold < (value - nearest) / (other - nearest) ? other : nearest;
}

template <typename Format>
bool apply_gradient(const OptimizerStep& step, uint64_t random_seed, Bytes gradient, MutableBytes content,
                    MutableBytes state) {
  using Value = decltype(Format::decode_element({}));
  ValueArray<Value> value_storage(gradient.size() / sizeof(Value));
  ValueArray<Value> state_storage(state.size() / sizeof(Value));
  ValueArray<std::byte> content_storage(content.size());
  // A store could alias the arrays' own members, so only loops over spans vectorize.
  const std::span<Value> values = copy_values<Value>(gradient, value_storage);
  const std::span<Value> new_state = copy_values<Value>(state, state_storage);
  const MutableBytes new_content = content_storage;
  const auto step_size = static_cast<Value>(precondition_gradient<Value>(step, values, new_state));
  for (size_t i = 0; i < values.size(); ++i)
    values[i] = load_element<Format>(content.data(), i) - step_size * values[i];
  if constexpr (sizeof(typename Format::Element) == 2) {
    for (size_t i = 0; step.stochastic_rounding && i < values.size(); ++i) {
      values[i] = round_stochastically<Format>(values[i], mix_bits(mix_bits(random_seed) + i));
    }
  }
  for (size_t i = 0; i < values.size(); ++i) store_element<Format>(new_content.data(), i, values[i]);
  const Bytes state_bytes = std::as_bytes(std::span(new_state));
  if (!has_only_finite_elements<Format>(new_content) ||
      !has_only_finite_elements<NativeFloatFormat<Value>>(state_bytes)) {
    return false;
  }
  std::ranges::copy(new_content, content.begin());
  std::ranges::copy(state_bytes, state.begin());
  return true;
}

BATCHSTORE_FLATTENED_VECTOR_CLONES bool apply_typed_gradient(DataType data_type, const OptimizerStep& step,
                                                             uint64_t random_seed, Bytes gradient,
                                                             MutableBytes content, MutableBytes state) {
  return visit_float_format(data_type, [&]<typename Format>(Format) {
    return apply_gradient<Format>(step, random_seed, gradient, content, state);
  });
}

}  // namespace

std::string_view get_optimizer_name(OptimizerKind kind) {
  const auto index = static_cast<size_t>(kind);
  return index < kOptimizerNames.size() ? kOptimizerNames[index] : "unknown";
}

TableOptions get_state_options(const TableOptions& table, OptimizerKind kind) {
  TableOptions state{.row_count = table.row_count,
                     .data_type = get_gradient_type(table.data_type),
                     .key_type = table.key_type};
  if (kind == OptimizerKind::kAdagrad) state.dimension = table.dimension;
  if (kind == OptimizerKind::kRowWiseAdagrad) state.dimension = 1;
  if (is_adam(kind)) state.dimension = 2 * table.dimension;
  if (kind == OptimizerKind::kAdam && get_row_bytes(state) < kMaxRowBytes) ++state.dimension;
  return state;
}

size_t get_update_bytes(const TableOptions& table, const RowUpdate& update) {
  if (update.replaces_state) return get_row_bytes(get_state_options(table, update.step.kind));
  return size_t{table.dimension} * get_element_bytes(get_gradient_type(table.data_type));
}

absl::Status validate_optimizer_step(const TableOptions& table, const OptimizerStep& step) {
  const auto refuse = [](std::string_view parameter, auto value, std::string_view expectation) {
    return absl::InvalidArgumentError(fmt::format("{} is {}; expected {}", parameter, value, expectation));
  };
  if (!is_floating_point(table.data_type)) {
    return refuse("the table's data type", get_data_type_name(table.data_type), "floating point");
  }
  if (step.kind > OptimizerKind::kAdam) return refuse("kind", static_cast<int>(step.kind), "an optimizer");
  if (!std::isfinite(step.learning_rate))
    return refuse("learning_rate", step.learning_rate, "a finite value");
  for (const auto& [name, value] :
       {std::pair{"epsilon", step.epsilon}, std::pair{"initial_accumulator", step.initial_accumulator}}) {
    if (!std::isfinite(value) || value < 0) return refuse(name, value, "a finite value of at least 0");
  }
  for (const auto& [name, value] : {std::pair{"beta1", step.beta1}, std::pair{"beta2", step.beta2}}) {
    if (std::isnan(value) || value < 0 || value >= 1) return refuse(name, value, "a value in [0, 1)");
  }
  if (step.step_number == 0) return refuse("step_number", 0, "at least 1");
  if (const uint64_t bytes = get_row_bytes(get_state_options(table, step.kind)); bytes > kMaxRowBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the {} state of dimension {} has {} bytes per row; the limit is {}",
                    get_optimizer_name(step.kind), table.dimension, bytes, kMaxRowBytes));
  }
  return absl::OkStatus();
}

bool is_all_finite(DataType data_type, Bytes values) {
  return visit_float_format(
      data_type, [&]<typename Format>(Format) { return has_only_finite_elements<Format>(values); });
}

bool apply_row_update(const TableOptions& table, const RowUpdate& update, uint64_t random_seed, Bytes input,
                      MutableBytes content, MutableBytes state) {
  BATCHSTORE_CHECK(input.size() == get_update_bytes(table, update) && content.size() == get_row_bytes(table));
  const auto has_state_of = [&](OptimizerKind kind) {
    return state.size() == get_row_bytes(get_state_options(table, kind));
  };
  BATCHSTORE_CHECK(has_state_of(update.step.kind) ||
                   (update.step.kind == OptimizerKind::kAdam && !update.replaces_state &&
                    has_state_of(OptimizerKind::kAdamWithoutStepCount)));
  if (update.replaces_state) {
    if (!is_all_finite(get_gradient_type(table.data_type), input)) return false;
    const size_t part_bytes = get_update_bytes(table, {});
    uint64_t kept_parts = update.step.step_number - 1;
    for (size_t offset = 0; offset < state.size(); offset += part_bytes, kept_parts >>= 1U) {
      if ((kept_parts & 1U) != 0) continue;
      std::ranges::copy(input.subspan(offset, std::min(part_bytes, state.size() - offset)),
                        state.subspan(offset).begin());
    }
    return true;
  }
  return apply_typed_gradient(table.data_type, update.step, random_seed, input, content, state);
}

}  // namespace batchstore
