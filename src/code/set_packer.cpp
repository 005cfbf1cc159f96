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
      const int slack =
          std::count_if(demand.next_set, demand.end_set, [&](Mask set) { return (set & used) == 0; }) -
          demand.count;
      if (slack < 0) return nullptr;
      if (slack >= least_slack) continue;
      least_slack = slack;
      tightest = &demand;
    }
    return tightest;
  }

  // Tries each demand's first free sets, without backtracking. That settles most batches.
  bool serve_greedily(Mask used) {
    for (Demand demand : std::span(demands.data(), demand_count)) {
      for (; demand.requests != 0; demand.requests &= demand.requests - 1) {
        demand.next_set =
            std::find_if(demand.next_set, demand.end_set, [&](Mask set) { return (set & used) == 0; });
        if (demand.next_set == demand.end_set) return false;
        used |= chosen_sets[std::countr_zero(demand.requests)] = *demand.next_set++;
      }
    }
    return true;
  }

  bool serve_requests(size_t open_count, Mask used) {
    if (open_count == 0) return true;
    Demand* demand = find_tightest_demand(used);
    if (demand == nullptr) return false;
    const Demand saved = *demand;
    demand->requests &= demand->requests - 1;
    --demand->count;
    while (demand->next_set != demand->end_set && steps_left != 0) {
      const Mask set = *demand->next_set++;
      if ((set & used) != 0) continue;
      --steps_left;
      if (!serve_requests(open_count - 1, used | set)) continue;
      chosen_sets[std::countr_zero(saved.requests)] = set;
      return true;
    }
    *demand = saved;
    return false;
  }

  std::array<Demand, SetPacker::kMaxLength> demands;
  size_t demand_count = 0;
  uint64_t steps_left = 0;
  std::array<Mask, SetPacker::kMaxLength> chosen_sets;  // By request index.
};

}  // namespace

bool SetPacker::assign_owners(std::span<const Position> requests, std::span<Owner> owners,
                              uint64_t step_limit) const {
  std::ranges::fill(owners, kNoOwner);
  Search search;
  search.steps_left = step_limit;
  std::array<uint8_t, kMaxLength> demand_indexes;
  Mask used = 0;
  Mask repeated = 0;
  Mask open_requests = 0;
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
    open_requests |= Mask{1} << index;
  }
  if (!search.serve_greedily(used) && !search.serve_requests(std::popcount(open_requests), used))
    return false;
  for (; open_requests != 0; open_requests &= open_requests - 1) {
    const Owner owner = std::countr_zero(open_requests);
    for (Mask rest = search.chosen_sets[owner]; rest != 0; rest &= rest - 1)
      owners[std::countr_zero(rest)] = owner;
  }
  return true;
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
