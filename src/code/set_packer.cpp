#include "code/set_packer.h"

#include <algorithm>
#include <array>
#include <climits>

#include "code/linear_algebra.h"

namespace batchstore {
namespace {

using Mask = SetPacker::Mask;

// The repeated requests for one position.
struct Demand {
  const Mask* next_set;  // Sets are taken in list order, because the requests are interchangeable.
  const Mask* end_set;
  Mask requests;  // Indexes of those without a set.
  int count;
};

struct Search {
  // Returns the open demand with the fewest spare sets, or nullptr if one has fewer sets than requests.
  Demand* find_tightest_demand(Mask used) {
    Demand* tightest = nullptr;
    int least_slack = INT_MAX;
    for (Demand& demand : std::span(demands.data(), demand_count)) {
      if (demand.count == 0) continue;
      int slack = -demand.count;
      for (const Mask* set = demand.next_set; set != demand.end_set; ++set)
        slack += (*set & used) == 0 ? 1 : 0;
      if (slack >= least_slack) continue;
      least_slack = slack;
      tightest = &demand;
    }
    return least_slack < 0 ? nullptr : tightest;
  }

  bool serve_requests(size_t open_count, Mask used) {
    if (open_count == 0) return true;
    if (steps_left == 0) return false;
    --steps_left;
    Demand* demand = find_tightest_demand(used);
    if (demand == nullptr) return false;
    const Demand saved = *demand;
    demand->requests &= demand->requests - 1;
    --demand->count;
    while (demand->next_set != demand->end_set) {
      const Mask set = *demand->next_set++;
      if ((set & used) != 0 || !serve_requests(open_count - 1, used | set)) continue;
      for (Mask rest = set; rest != 0; rest &= rest - 1) {
        owners[std::countr_zero(rest)] = std::countr_zero(saved.requests);
      }
      return true;
    }
    *demand = saved;
    return false;
  }

  std::array<Demand, SetPacker::kMaxLength> demands;
  size_t demand_count = 0;
  uint64_t steps_left = 0;
  std::span<Owner> owners;
};

}  // namespace

bool SetPacker::assign_owners(std::span<const Position> requests, std::span<Owner> owners,
                              uint64_t step_limit) const {
  std::ranges::fill(owners, kNoOwner);
  Search search;
  search.steps_left = step_limit;
  search.owners = owners;
  std::array<uint8_t, kMaxLength> demand_indexes;
  Mask used = 0;
  Mask repeated = 0;
  size_t open_count = 0;
  for (size_t index = 0; index < requests.size(); ++index) {
    const Position position = requests[index];
    const Mask bit = Mask{1} << position;
    if ((used & bit) == 0) {
      used |= bit;
      owners[position] = index;
      continue;
    }
    if ((repeated & bit) == 0) {
      repeated |= bit;
      demand_indexes[position] = search.demand_count;
      const std::vector<Mask>& sets = sets_[position];
      search.demands[search.demand_count++] = {sets.data(), sets.data() + sets.size(), 0, 0};
    }
    Demand& demand = search.demands[demand_indexes[position]];
    demand.requests |= Mask{1} << index;
    ++demand.count;
    ++open_count;
  }
  return search.serve_requests(open_count, used);
}

std::vector<std::vector<Mask>> list_minimal_sets(std::span<const SlotSet> columns, size_t max_set_size) {
  ColumnBasis<BitSet<64>> basis;
  std::vector<Mask> check_basis;
  for (size_t position = 0; position < columns.size(); ++position) {
    if (basis.insert_column(columns[position], position)) continue;
    check_basis.push_back(basis.find_combination(columns[position]).value().words[0] | Mask{1} << position);
  }
  std::vector<Mask> checks;
  Mask check = 0;
  for (uint64_t step = 1; step >> check_basis.size() == 0; ++step) {  // In Gray code order.
    check ^= check_basis[std::countr_zero(step)];
    if (static_cast<size_t>(std::popcount(check)) <= max_set_size + 1) checks.push_back(check);
  }
  std::ranges::sort(checks, {}, [](Mask mask) { return std::pair(std::popcount(mask), mask); });
  std::vector<std::vector<Mask>> sets(columns.size());
  std::vector<Mask> minimal_checks;
  for (const Mask mask : checks) {
    if (std::ranges::any_of(minimal_checks, [&](Mask smaller) { return (smaller & ~mask) == 0; })) continue;
    minimal_checks.push_back(mask);
    for (Mask rest = mask; rest != 0; rest &= rest - 1) {
      sets[std::countr_zero(rest)].push_back(mask ^ (rest & -rest));
    }
  }
  return sets;
}

}  // namespace batchstore
