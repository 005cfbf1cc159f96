#include "protocol/row_update.h"

#include <gmock/gmock.h>

#include "protocol/float_formats.h"

namespace batchstore {
namespace {

using Floats = std::vector<float>;

template <typename Element>
bool update_row(DataType data_type, const RowUpdate& update, const Floats& input,
                std::vector<Element>& content, Floats& state, uint64_t random_seed = 0) {
  const TableOptions table{1, static_cast<uint32_t>(content.size()), data_type};
  return apply_row_update(table, update, random_seed, std::as_bytes(std::span(input)),
                          std::as_writable_bytes(std::span(content)),
                          std::as_writable_bytes(std::span(state)));
}

void check_step(const OptimizerStep& step, Floats state, const Floats& expected_content,
                const Floats& expected_state) {
  Floats content = {10, 20};
  ASSERT_TRUE(update_row(DataType::kFloat32, {step}, {3, -4}, content, state));
  EXPECT_THAT(content, testing::Pointwise(testing::FloatEq(), expected_content));
  EXPECT_THAT(state, testing::Pointwise(testing::FloatEq(), expected_state));
}

TEST(RowUpdateTest, ComputesEachOptimizer) {
  check_step({.kind = OptimizerKind::kSgd, .learning_rate = 0.5}, {}, {8.5, 22}, {});
  check_step({.kind = OptimizerKind::kAdagrad, .learning_rate = 2, .epsilon = 1, .initial_accumulator = 9},
             {7, 24}, {9, 21}, {16, 40});
  check_step({.kind = OptimizerKind::kRowWiseAdagrad, .learning_rate = 5, .epsilon = 1}, {3.5}, {7, 24},
             {16});
  // The bias correction is sqrt(1 - 0.75) / (1 - 0.5) = 1.
  check_step({.kind = OptimizerKind::kAdam, .learning_rate = 3, .epsilon = 0, .beta1 = 0.5, .beta2 = 0.75},
             {1, 0, 9, 0, 0}, {8, 23}, {2, -2, 9, 4, 1});
}

TEST(RowUpdateTest, AdamUsesTheLargerOfTheStepCountsOfRowAndTrainer) {
  OptimizerStep step{.kind = OptimizerKind::kAdam, .epsilon = 0, .beta1 = 0.5, .beta2 = 0.75};
  step.learning_rate = 3 * (1 - 0.25) / std::sqrt(1 - 0.5625);  // The size of step 2 is 3.
  check_step(step, {1, 0, 9, 0, 1}, {8, 23}, {2, -2, 9, 4, 2});
  step.step_number = 2;
  check_step(step, {1, 0, 9, 0, 0}, {8, 23}, {2, -2, 9, 4, 2});
  check_step(step, {1, 0, 9, 0}, {8, 23}, {2, -2, 9, 4});  // As stored by 0.4.0.
}

TEST(RowUpdateTest, NonFiniteResultChangesNothing) {
  const RowUpdate update{{.kind = OptimizerKind::kAdagrad, .learning_rate = 1}};
  for (const float element : {std::numeric_limits<float>::quiet_NaN(), HUGE_VALF, 1e30F}) {
    Floats content = {1, 2};
    Floats state = {3, 4};
    EXPECT_FALSE(update_row(DataType::kFloat32, update, {1, element}, content, state));
    EXPECT_EQ(content, (Floats{1, 2}));
    EXPECT_EQ(state, (Floats{3, 4}));
  }
  for (const bool stochastic_rounding : {false, true}) {
    std::vector<uint16_t> content = {0, 0};
    Floats state;
    const RowUpdate overflow{{.learning_rate = 1, .stochastic_rounding = stochastic_rounding}};
    EXPECT_FALSE(update_row(DataType::kFloat16, overflow, {1, 70000}, content, state));
    EXPECT_THAT(content, testing::Each(0));
  }
}

TEST(RowUpdateTest, ReplacesOnlyTheState) {
  const RowUpdate update{.step = {.kind = OptimizerKind::kRowWiseAdagrad}, .replaces_state = true};
  Floats content = {1, 2};
  Floats state = {3};
  EXPECT_TRUE(update_row(DataType::kFloat32, update, {5}, content, state));
  EXPECT_FALSE(update_row(DataType::kFloat32, update, {HUGE_VALF}, content, state));
  EXPECT_EQ(content, (Floats{1, 2}));
  EXPECT_EQ(state, Floats{5});
}

TEST(RowUpdateTest, KeepsTheSelectedPartsOfAdamsState) {
  Floats content = {1, 2};
  Floats state = {1, 1, 1, 1, 1};
  const auto replace_state = [&](uint8_t kept_parts, const Floats& input) {
    return update_row(DataType::kFloat32, make_state_replacement(OptimizerKind::kAdam, 1, kept_parts), input,
                      content, state);
  };
  EXPECT_TRUE(replace_state(0b101, {2, 3, 4, 5, 6}));
  EXPECT_EQ(state, (Floats{1, 1, 4, 5, 1}));
  EXPECT_TRUE(replace_state(0b010, {7, 8, 0, 0, 9}));
  EXPECT_EQ(state, (Floats{7, 8, 4, 5, 9}));
}

// Returns the mean of 256 elements after 500 additions of `increment` to `start`.
template <typename Format>
float accumulate_increments(DataType data_type, float start, float increment, bool stochastic_rounding) {
  std::vector<uint16_t> content(256, Format::encode_element(start));
  Floats state;
  const RowUpdate update{{.learning_rate = -1, .stochastic_rounding = stochastic_rounding}};
  for (uint64_t seed = 0; seed < 500; ++seed) {
    EXPECT_TRUE(update_row(data_type, update, Floats(content.size(), increment), content, state, seed));
  }
  float sum = 0;
  for (const uint16_t element : content) sum += Format::decode_element(element);
  return sum / static_cast<float>(content.size());
}

TEST(RowUpdateTest, StochasticRoundingKeepsSmallIncrements) {
  EXPECT_EQ(accumulate_increments<Bfloat16Format>(DataType::kBfloat16, 1, 1e-3F, false), 1);
  EXPECT_NEAR(accumulate_increments<Bfloat16Format>(DataType::kBfloat16, 1, 1e-3F, true), 1.5, 0.015);
  EXPECT_NEAR(accumulate_increments<Bfloat16Format>(DataType::kBfloat16, -1, 1e-3F, true), -0.5, 0.015);
  EXPECT_NEAR(accumulate_increments<Float16Format>(DataType::kFloat16, 1, 1e-4F, true), 1.05, 0.002);
  EXPECT_NEAR(accumulate_increments<Float16Format>(DataType::kFloat16, 0, -1e-8F, true), -5e-6, 2e-7);
}

TEST(RowUpdateTest, ValidationNamesTheParameter) {
  const auto get_message = [](const TableOptions& table, const OptimizerStep& step) {
    return std::string(validate_optimizer_step(table, step).message());
  };
  const TableOptions table{1, 8192};
  EXPECT_EQ(get_message(table, {.kind = OptimizerKind::kAdam}), "");
  EXPECT_THAT(get_message({1, 8193}, {.kind = OptimizerKind::kAdam}), testing::HasSubstr("dimension 8193"));
  EXPECT_THAT(get_message({1, 4, DataType::kInt32}, {}), testing::HasSubstr("int32"));
  EXPECT_THAT(get_message(table, {.learning_rate = HUGE_VAL}), testing::HasSubstr("learning_rate is inf"));
  EXPECT_THAT(get_message(table, {.epsilon = -1}), testing::HasSubstr("epsilon is -1"));
  EXPECT_THAT(get_message(table, {.beta2 = 1}), testing::HasSubstr("beta2 is 1"));
  EXPECT_THAT(get_message(table, {.step_number = 0}), testing::HasSubstr("step_number is 0"));
}

}  // namespace
}  // namespace batchstore
