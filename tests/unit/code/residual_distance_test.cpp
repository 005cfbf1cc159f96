#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "code/code_spec.h"
#include "code/layout.h"

namespace batchstore {
namespace {

// Enumerates the codewords in Gray code order. Those of a replicated layout are its patterns.
uint32_t enumerate_residual_distance(const Layout& layout, const PositionSet& out) {
  const LayoutParameters& parameters = layout.get_parameters();
  size_t distance = kMaxPositions;
  for (Pattern pattern = 0; pattern < (parameters.is_replicated ? parameters.pattern_count : 1); ++pattern) {
    std::vector<PositionSet> rows;
    for (Slot slot = 0; slot < parameters.slot_count; ++slot)
      rows.push_back(layout.get_holders(pattern, slot) - out);
    PositionSet codeword;
    for (uint32_t index = 1; index < 1U << parameters.slot_count; ++index)
      distance = std::min(distance, (codeword ^= rows[std::countr_zero(index)]).size());
  }
  return distance;
}

std::vector<Position> shuffle_positions(const Layout& layout, std::mt19937& random) {
  std::vector<Position> positions(layout.get_parameters().position_count);
  std::iota(positions.begin(), positions.end(), 0);
  std::ranges::shuffle(positions, random);
  return positions;
}

PositionSet draw_positions(const Layout& layout, std::mt19937& random) {
  std::vector<Position> positions = shuffle_positions(layout, random);
  positions.resize(random() % (positions.size() * 2 / 3 + 1));
  PositionSet set;
  for (const Position position : positions) set.insert(position);
  return set;
}

PositionSet select_diagonals(const Layout& layout, uint32_t zone_count, uint32_t zone) {
  const std::vector<uint32_t> diagonals = layout.list_diagonals();
  PositionSet positions;
  for (size_t position = 0; position < diagonals.size(); ++position) {
    if (diagonals[position] % zone_count == zone) positions.insert(position);
  }
  return positions;
}

TEST(ResidualDistance, EqualsTheEnumerationForEverySubsetOfASmallLayout) {
  for (const auto& [spec, server_count] : {std::pair("simplex3", 0),
                                           {"simplex7", 0},
                                           {"simplex15", 0},
                                           {"parity5", 0},
                                           {"parity3,parity3", 0},
                                           {"qc14_8", 0},
                                           {"replica3", 7}}) {
    const auto layout = make_layout(spec, server_count).value();
    for (uint64_t mask = 0; mask < 1U << layout->get_parameters().position_count; ++mask) {
      const PositionSet out{{mask}};
      ASSERT_EQ(layout->compute_residual_distance(out), enumerate_residual_distance(*layout, out))
          << spec << " " << mask;
    }
  }
}

TEST(ResidualDistance, EqualsTheEnumerationForRandomSubsets) {
  std::mt19937 random(1);
  for (const auto& [spec, server_count] : {std::pair("simplex15,simplex15", 0),
                                           {"simplex7,simplex15", 0},
                                           {"simplex127", 0},
                                           {"parity3,simplex7,simplex3", 0},
                                           {"qc27_10", 0},
                                           {"parity19", 0},
                                           {"replica14", 240}}) {
    const auto layout = make_layout(spec, server_count).value();
    for (int trial = 0; trial < 40; ++trial) {
      const PositionSet out = draw_positions(*layout, random);
      ASSERT_EQ(layout->compute_residual_distance(out), enumerate_residual_distance(*layout, out))
          << spec << " " << trial;
    }
  }
}

TEST(ResidualDistance, TheBoundOfAProductNeverExceedsTheEnumeration) {
  std::mt19937 random(1);
  for (const char* spec : {"parity3,parity4", "simplex7,simplex7", "parity4,simplex15", "qc20_6,parity3",
                           "parity3,simplex7,simplex3", "simplex15,simplex15", "simplex15,simplex31"}) {
    const auto layout = make_layout(spec, 0).value();
    const auto code = parse_code(spec).value();
    for (int trial = 0; trial < (code->get_shape().dimension < 16 ? 500 : 8); ++trial) {
      const PositionSet out = draw_positions(*layout, random);
      std::vector<Weight> weights(code->get_shape().length, 1);
      for (const Position position : out) weights[position] = 0;
      ASSERT_LE(code->bound_min_weight(weights), enumerate_residual_distance(*layout, out))
          << spec << " " << trial;
    }
  }
}

// These codes have too many codewords to enumerate. Losing a row's holders first is the hardest case.
TEST(ResidualDistance, ABoundFallsByAtMostOnePerLossAndIsZeroBeforeARowIsLost) {
  std::mt19937 random(1);
  for (const char* spec : {"lifted8", "parity8,qc27_10", "parity3,parity5,simplex31", "parity129"}) {
    const auto layout = make_layout(spec, 0).value();
    for (Pattern pattern = 0; pattern < 4; ++pattern) {
      std::vector<Position> positions = shuffle_positions(*layout, random);
      const PositionSet holders = layout->get_holders(pattern, 0);
      if (pattern % 2 == 0)
        std::ranges::stable_partition(positions,
                                      [&](Position position) { return holders.contains(position); });
      PositionSet out;
      uint32_t previous_bound = layout->compute_residual_distance(out);
      ASSERT_EQ(previous_bound, layout->get_parameters().distance) << spec;
      for (const Position position : positions) {
        out.insert(position);
        const uint32_t bound = layout->compute_residual_distance(out);
        ASSERT_LE(previous_bound - bound, 1) << spec;
        ASSERT_LE(bound, (holders - out).size()) << spec;
        if (bound == 0) break;
        for (const Position lost : out) {
          if (bound == 1 && previous_bound == 2) {
            ASSERT_TRUE(layout->find_recovery_set({0, lost}, out)) << spec;
          }
        }
        previous_bound = bound;
      }
    }
  }
}

TEST(ResidualDistance, TheBoundsAllowMoreLossesThanACount) {
  const auto product = make_layout("parity3,parity5,simplex31", 0).value();
  const PositionSet third = select_diagonals(*product, 3, 0);
  EXPECT_GT(third.size(), 2 * product->get_parameters().distance);
  EXPECT_TRUE(product->is_durable_without(third));

  const auto lifted = make_layout("lifted8", 0).value();
  std::mt19937 random(1);
  const std::vector<Position> positions = shuffle_positions(*lifted, random);
  PositionSet out;
  for (const Position position : std::span(positions).first(80)) out.insert(position);
  EXPECT_TRUE(lifted->is_durable_without(out));
}

TEST(ResidualDistance, TheDefaultCodeKeepsWWithoutAThirdOrAFifthOfItsDiagonals) {
  const auto layout = make_layout("simplex15,simplex15", 0).value();
  for (const auto& [zone_count, distance] : {std::pair(3U, 40U), {5U, 48U}}) {
    for (uint32_t zone = 0; zone < zone_count; ++zone) {
      const PositionSet out = select_diagonals(*layout, zone_count, zone);
      EXPECT_EQ(out.size(), 225 / zone_count);
      EXPECT_EQ(layout->compute_residual_distance(out), distance);
    }
  }
}

}  // namespace
}  // namespace batchstore
