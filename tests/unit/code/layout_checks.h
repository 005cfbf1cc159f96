// Checks of recovery sets against the generator matrix, independent of the solvers.
#pragma once

#include <gtest/gtest.h>

#include "code/layout.h"

namespace batchstore {

inline SlotSet xor_symbols(const Layout& layout, Pattern pattern, const auto& positions) {
  SlotSet sum;
  for (const Position position : positions) sum ^= layout.get_symbol_slots(pattern, position);
  return sum;
}

// Succeeds if solve_batch returns pairwise disjoint sets that avoid `down` and decode their requests.
inline testing::AssertionResult check_batch_is_solved(const Layout& layout,
                                                      std::span<const SymbolRequest> requests,
                                                      const PositionSet& down) {
  std::vector<PositionSet> sets(requests.size(), down);
  if (!layout.solve_batch(requests, down, sets)) return testing::AssertionFailure() << "solve_batch failed";
  PositionSet used = down;
  for (size_t index = 0; index < requests.size(); ++index) {
    const auto [pattern, position] = requests[index];
    if (sets[index].intersects(used)) {
      return testing::AssertionFailure() << "set " << index << " contains a down or already used position";
    }
    used |= sets[index];
    if (xor_symbols(layout, pattern, sets[index]) != layout.get_symbol_slots(pattern, position)) {
      return testing::AssertionFailure() << "set " << index << " does not decode position " << position;
    }
  }
  return testing::AssertionSuccess();
}

}  // namespace batchstore
