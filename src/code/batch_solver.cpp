#include "code/batch_solver.h"

#include <algorithm>
#include <array>
#include <utility>

#include "code/linear_algebra.h"

namespace batchstore {

BatchSolver::BatchSolver(std::unique_ptr<BatchCode> code)
    : code_(std::move(code)), columns_(code_->list_columns()), small_sets_(columns_.size()) {}

const std::vector<BatchSolver::SmallSet>& BatchSolver::get_small_sets(Position position) const {
  SmallSets& entry = small_sets_[position];
  std::call_once(entry.listing_flag, [&] {
    std::vector<PositionList> sets = code_->list_recovery_sets(position);
    std::ranges::stable_sort(sets, {}, &PositionList::size);
    for (const PositionList& set : sets) entry.members.insert(entry.members.end(), set.begin(), set.end());
    const Position* first = entry.members.data();
    for (const PositionList& set : sets) {
      entry.sets.emplace_back(first, set.size());
      first += set.size();
    }
  });
  return entry.sets;
}

bool BatchSolver::solve_batch(std::span<const SymbolRequest> requests, const PositionSet& down,
                              std::span<PositionSet> sets) const {
  if (solve_greedily(requests, down, sets)) return true;
  if (requests.size() + down.size() > code_->get_shape().batch_size) return false;
  solve_exactly(requests, down, sets);
  return true;
}

std::optional<PositionSet> BatchSolver::find_recovery_set(Position position, const PositionSet& down) const {
  for (const SmallSet members : get_small_sets(position)) {
    if (std::ranges::any_of(members, [&](Position member) { return down.contains(member); })) continue;
    PositionSet set;
    for (const Position member : members) set.insert(member);
    return set;
  }
  ColumnBasis<PositionSet> basis;
  for (size_t source = 0; source < columns_.size(); ++source) {
    if (!down.contains(source)) basis.insert_column(columns_[source], source);
  }
  return basis.find_combination(columns_[position]);
}

// Direct reads first, then the smallest free set for each other request.
bool BatchSolver::solve_greedily(std::span<const SymbolRequest> requests, const PositionSet& down,
                                 std::span<PositionSet> sets) const {
  if (requests.size() > columns_.size()) return false;
  std::array<bool, kMaxPositions> is_used{};
  for (const Position position : down) is_used[position] = true;
  std::array<Owner, kMaxPositions> deferred;
  size_t deferred_count = 0;
  for (size_t index = 0; index < requests.size(); ++index) {
    const Position position = requests[index].position;
    sets[index] = {};
    sets[index].insert(position);
    deferred[deferred_count] = index;
    deferred_count += std::exchange(is_used[position], true) ? 1 : 0;
  }
  std::array<uint16_t, kMaxPositions> cursors{};  // A set that is blocked once stays blocked.
  for (const Owner index : std::span(deferred.data(), deferred_count)) {
    const Position position = requests[index].position;
    const std::vector<SmallSet>& candidates = get_small_sets(position);
    const auto free =
        std::find_if(candidates.begin() + cursors[position] + 1, candidates.end(), [&](SmallSet set) {
          bool is_blocked = false;
          for (const Position member : set) is_blocked |= is_used[member];
          return !is_blocked;
        });
    if (free == candidates.end()) return false;
    cursors[position] = free - candidates.begin();
    sets[index].erase(position);
    for (const Position member : *free) {
      sets[index].insert(member);
      is_used[member] = true;
    }
  }
  return true;
}

void BatchSolver::solve_exactly(std::span<const SymbolRequest> requests, const PositionSet& down,
                                std::span<PositionSet> sets) const {
  std::array<Position, kMaxPositions> targets;
  size_t count = 0;
  for (const SymbolRequest& request : requests) targets[count++] = request.position;
  for (const Position position : down) targets[count++] = position;
  std::array<Owner, kMaxPositions> owner_storage;
  const std::span<Owner> owners(owner_storage.data(), columns_.size());
  code_->assign_owners({targets.data(), count}, owners);
  // The exchange step: each dummy request takes its down position, whose owner takes the dummy's set.
  for (size_t dummy = requests.size(); dummy < count; ++dummy) {
    const Owner previous = owners[targets[dummy]];
    std::ranges::replace(owners, static_cast<Owner>(dummy), previous);
    owners[targets[dummy]] = dummy;
  }
  std::ranges::fill(sets, PositionSet{});
  for (size_t position = 0; position < owners.size(); ++position) {
    if (owners[position] < sets.size()) sets[owners[position]].insert(position);
  }
}

}  // namespace batchstore
