#include "scheduler/loan_policy.h"

#include <algorithm>

namespace batchstore {

std::vector<double> compute_loans(std::span<const GroupDemand> groups, GroupId lender) {
  std::vector<double> loans(groups.size());
  if (groups[lender].capacity == 0) return loans;
  GroupDemand total;
  for (const GroupDemand& group : groups)
    total = {total.demand + group.demand, total.capacity + group.capacity};
  const double utilization = std::max(total.demand / total.capacity, kMinBusyUtilization);
  const auto get_surplus = [&](const GroupDemand& group) {
    return utilization * group.capacity - group.demand;
  };
  const double own_surplus = get_surplus(groups[lender]);
  if (own_surplus <= 0) return loans;
  double total_surplus = 0;
  for (const GroupDemand& group : groups) total_surplus += std::max(get_surplus(group), 0.0);
  std::ranges::transform(groups, loans.begin(), [&](const GroupDemand& group) {
    return std::clamp(-get_surplus(group), 0.0, group.hot_demand) * own_surplus / total_surplus;
  });
  return loans;
}

}  // namespace batchstore
