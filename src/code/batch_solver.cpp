#include "code/batch_solver.h"

#include <algorithm>
#include <array>

#include "code/linear_algebra.h"

namespace batchstore {
namespace {

PositionSet make_position_set(std::span<const Position> positions) {
  PositionSet set;
  for (const Position position : positions) set.insert(position);
  return set;
}

}  // namespace

BatchSolver::BatchSolver(std::unique_ptr<BatchCode> code)
    : code_(std::move(code)),
      columns_(code_->list_columns()),
      members_(columns_.size()),
      small_sets_(columns_.size()) {
  for (size_t position = 0; position < columns_.size(); ++position) {
    std::vector<PositionList> sets = code_->list_recovery_sets(position);
    std::ranges::stable_sort(sets, {}, &PositionList::size);
    PositionList& members = members_[position];
    for (const PositionList& set : sets) members.insert(members.end(), set.begin(), set.end());
    const Position* first = members.data();
    for (const PositionList& set : sets) {
      small_sets_[position].emplace_back(first, set.size());
      first += set.size();
    }
  }
}

bool BatchSolver::solve_batch(std::span<const SymbolRequest> requests, const PositionSet& down,
                              std::span<PositionSet> sets) const {
  if (solve_greedily(requests, down, sets)) return true;
  if (requests.size() + down.size() > code_->get_shape().batch_size) return false;
  solve_exactly(requests, down, sets);
  return true;
}

std::optional<PositionSet> BatchSolver::find_recovery_set(Position position, const PositionSet& down) const {
  if (const SmallSet* set = find_small_set(position, down)) return make_position_set(*set);
  ColumnBasis<PositionSet> basis;
  for (size_t source = 0; source < columns_.size(); ++source) {
    if (!down.contains(source)) basis.insert_column(columns_[source], source);
  }
  return basis.find_combination(columns_[position]);
}

const BatchSolver::SmallSet* BatchSolver::find_small_set(Position position, const PositionSet& used) const {
  for (const SmallSet& set : small_sets_[position]) {
    if (std::ranges::none_of(set, [&](Position member) { return used.contains(member); })) return &set;
  }
  return nullptr;
}

bool BatchSolver::solve_greedily(std::span<const SymbolRequest> requests, const PositionSet& down,
                                 std::span<PositionSet> sets) const {
  PositionSet used = down;
  for (size_t index = 0; index < requests.size(); ++index) {
    sets[index] = {};
    if (!used.contains(requests[index].position)) sets[index].insert(requests[index].position);
    used.insert(requests[index].position);
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    if (!sets[index].empty()) continue;
    const SmallSet* set = find_small_set(requests[index].position, used);
    if (set == nullptr) return false;
    sets[index] = make_position_set(*set);
    used |= sets[index];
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
