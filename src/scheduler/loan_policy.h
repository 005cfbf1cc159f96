// Decides how many rounds a group lends to each other group, so that all are equally utilized.
#pragma once

#include <span>
#include <vector>

#include "common/types.h"

namespace batchstore {

// Below this utilization a group has tokens to spare: it borrows none, and prefers coded reads to waiting.
inline constexpr double kMinBusyUtilization = 0.5;

// In tokens per round. A group of which nothing is known has zeros.
struct GroupDemand {
  double demand = 0;
  double capacity = 0;
  double hot_demand = 0;  // Only these reads can use lent rounds, since they need copies.

  bool is_busy() const { return demand > kMinBusyUtilization * capacity; }
};

// Returns the tokens per round that `lender` lends to each group. Every lender covers the same share of each
// deficit, so the leaders need not agree on anything but the demands.
std::vector<double> compute_loans(std::span<const GroupDemand> groups, GroupId lender);

}  // namespace batchstore
