// Finds recovery sets of a batch code. Immutable and thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "code/batch_code.h"
#include "code/layout.h"

namespace batchstore {

// The methods have the contracts of Layout's methods of the same names.
class BatchSolver {
 public:
  using SmallSet = std::span<const Position>;

  explicit BatchSolver(std::unique_ptr<BatchCode> code);

  const std::vector<SmallSet>& get_small_sets(Position position) const { return small_sets_[position]; }
  bool solve_batch(std::span<const SymbolRequest> requests, const PositionSet& down,
                   std::span<PositionSet> sets) const;
  std::optional<PositionSet> find_recovery_set(Position position, const PositionSet& down) const;

 private:
  bool solve_greedily(std::span<const SymbolRequest> requests, const PositionSet& down,
                      std::span<PositionSet> sets) const;
  void solve_exactly(std::span<const SymbolRequest> requests, const PositionSet& down,
                     std::span<PositionSet> sets) const;

  std::unique_ptr<BatchCode> code_;
  std::vector<SlotSet> columns_;
  std::vector<PositionList> members_;  // Per position: its small sets, concatenated.
  std::vector<std::vector<SmallSet>> small_sets_;
};

}  // namespace batchstore
