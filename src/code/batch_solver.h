// Finds recovery sets of a batch code. Thread-safe.
#pragma once

#include <memory>
#include <mutex>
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

  const BatchCode& get_code() const { return *code_; }
  const std::vector<SmallSet>& get_small_sets(Position position) const;
  bool solve_batch(std::span<const SymbolRequest> requests, const PositionSet& down,
                   std::span<PositionSet> sets) const;
  std::optional<PositionSet> find_recovery_set(Position position, const PositionSet& down) const;

 private:
  // Listed on first use: a new client needs few of them, and all take longer than its first lookup.
  struct SmallSets {
    std::once_flag listing_flag;
    PositionList members;  // The sets, concatenated.
    std::vector<SmallSet> sets;
  };

  bool solve_greedily(std::span<const SymbolRequest> requests, const PositionSet& down,
                      std::span<PositionSet> sets) const;
  void solve_exactly(std::span<const SymbolRequest> requests, const PositionSet& down,
                     std::span<PositionSet> sets) const;

  std::unique_ptr<BatchCode> code_;
  std::vector<SlotSet> columns_;
  mutable std::vector<SmallSets> small_sets_;  // By position.
};

}  // namespace batchstore
