// Properties that every layout must have.
#include <algorithm>
#include <random>

#include "unit/code/layout_checks.h"

namespace batchstore {
namespace {

class LayoutPropertyTest : public testing::TestWithParam<const char*> {
 protected:
  uint32_t draw_below(size_t bound) { return random_() % bound; }

  SymbolRequest draw_request() {
    const Pattern pattern = draw_below(parameters_.pattern_count);
    return {pattern, layout_->get_plain_position(pattern, draw_below(parameters_.slot_count))};
  }

  // Draws `count` positions from the holders of one row, or from all positions.
  PositionSet draw_down(size_t count, Pattern pattern, Slot slot, bool is_among_holders) {
    const PositionSet holders = layout_->get_holders(pattern, slot);
    PositionSet down;
    while (down.size() < count) {
      const Position position = draw_below(parameters_.position_count);
      if (!is_among_holders || holders.contains(position)) down.insert(position);
    }
    return down;
  }

  std::shared_ptr<const Layout> layout_ = make_layout(GetParam(), 512).value();
  const LayoutParameters& parameters_ = layout_->get_parameters();
  std::mt19937_64 random_{1};
};

TEST_P(LayoutPropertyTest, PatternsAreSystematicAndHoldersMatchSymbols) {
  for (Pattern pattern = 0; pattern < parameters_.pattern_count; ++pattern) {
    const Slot slot = draw_below(parameters_.slot_count);
    SlotSet expected_slots;
    expected_slots.insert(slot);
    ASSERT_EQ(layout_->get_symbol_slots(pattern, layout_->get_plain_position(pattern, slot)), expected_slots);
    const PositionSet holders = layout_->get_holders(pattern, slot);
    ASSERT_GE(holders.size(), parameters_.distance);
    for (Position position = 0; position < parameters_.position_count; ++position) {
      ASSERT_EQ(holders.contains(position), layout_->get_symbol_slots(pattern, position).contains(slot));
    }
  }
}

TEST_P(LayoutPropertyTest, EachSlotIsPlainEquallyOftenAtEveryPosition) {
  for (Slot slot = 0; slot < parameters_.slot_count; ++slot) {
    std::vector<int> counts(parameters_.position_count);
    for (Pattern pattern = 0; pattern < parameters_.pattern_count; ++pattern) {
      ++counts[layout_->get_plain_position(pattern, slot)];
    }
    // lifted8 has no cyclic symmetry: only slot 0, which stores the lowest row ids, is exactly balanced.
    const int tolerance = parameters_.spec == "lifted8" && slot != 0 ? 2 : 0;
    ASSERT_LE(std::ranges::max(counts) - std::ranges::min(counts), tolerance) << "slot " << slot;
  }
}

TEST_P(LayoutPropertyTest, ListedSetsDecodeAndAreSortedBySize) {
  std::vector<std::span<const Position>> sets;
  for (int trial = 0; trial < 500; ++trial) {
    const SymbolRequest request = draw_request();
    layout_->list_recovery_sets(request, sets);
    ASSERT_GE(sets.size(), parameters_.batch_size);
    ASSERT_TRUE(std::ranges::equal(sets[0], std::array{request.position}));
    ASSERT_TRUE(std::ranges::is_sorted(sets, {}, &std::span<const Position>::size));
    for (const auto set : sets) {
      ASSERT_EQ(xor_symbols(*layout_, request.pattern, set),
                layout_->get_symbol_slots(request.pattern, request.position));
    }
  }
}

TEST_P(LayoutPropertyTest, SolvesEveryBatchUpToBatchSizeMinusDown) {
  for (int trial = 0; trial < 3000; ++trial) {
    std::vector<SymbolRequest> hot(1 + draw_below(trial % 3 == 0 ? parameters_.batch_size : 5));
    std::ranges::generate(hot, [&] { return draw_request(); });
    const size_t down_count = trial % 4 == 0 ? 0 : draw_below(parameters_.batch_size);
    const Slot hot_slot = *layout_->get_symbol_slots(hot[0].pattern, hot[0].position).begin();
    const PositionSet down = draw_down(down_count, hot[0].pattern, hot_slot, trial % 2 == 0);
    std::vector<SymbolRequest> requests(parameters_.batch_size - down_count);
    std::ranges::generate(requests, [&] { return hot[draw_below(1 + draw_below(hot.size()))]; });
    ASSERT_TRUE(check_batch_is_solved(*layout_, requests, down)) << "trial " << trial;
  }
}

// The holders of a row are the support of a codeword, so the row is lost with them.
TEST_P(LayoutPropertyTest, FindsRecoverySetExactlyWhenRowIsDecodable) {
  for (int trial = 0; trial < 200; ++trial) {
    const Pattern pattern = draw_below(parameters_.pattern_count);
    const Slot slot = draw_below(parameters_.slot_count);
    const SymbolRequest request{pattern, layout_->get_plain_position(pattern, slot)};
    ASSERT_FALSE(layout_->find_recovery_set(request, layout_->get_holders(pattern, slot)));
    const PositionSet down = draw_down(parameters_.distance - 1, pattern, slot, trial % 2 == 0);
    const std::optional<PositionSet> set = layout_->find_recovery_set(request, down);
    ASSERT_TRUE(set && !set->intersects(down));
    ASSERT_EQ(xor_symbols(*layout_, pattern, *set), layout_->get_symbol_slots(pattern, request.position));
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, LayoutPropertyTest,
                         testing::Values("simplex3", "simplex7", "simplex15", "parity5", "simplex7,simplex7",
                                         "simplex7,simplex15", "simplex15,simplex15",
                                         "parity3,parity3,parity3,parity3,parity3",
                                         "parity4,simplex7,simplex15", "parity4,parity8,simplex15",
                                         "simplex31", "simplex63", "simplex127", "parity3,parity5,simplex31",
                                         "qc27_10,simplex15", "qc17_8,qc27_10", "qc20_6,qc24_8",
                                         "qc14_8,simplex31", "lifted8", "replica1", "replica3", "replica14"),
                         [](const auto& info) {
                           std::string name = info.param;
                           std::ranges::replace(name, ',', '_');
                           return name;
                         });

}  // namespace
}  // namespace batchstore
