// Lists the layouts that suit a cluster.
#pragma once

#include <functional>
#include <limits>

#include "code/layout.h"

namespace batchstore {

struct CodeRequirements {
  uint32_t server_count = 0;
  double max_storage_overhead = std::numeric_limits<double>::infinity();
  uint32_t min_batch_size = 1;
  // Returns a symbol's disk space as a multiple of a row's size, for a code with that many rows per stripe.
  std::function<double(uint32_t)> get_symbol_factor = [](uint32_t /*slot_count*/) { return 1.0; };
};

// Returns layouts that meet `requirements`, in decreasing t: of all products, each one that no other beats
// in both t and storage; the default code; and replication. If none does, the error says what would fit.
absl::StatusOr<std::vector<LayoutParameters>> recommend_layouts(const CodeRequirements& requirements);

// Returns the least t of a layout that survives `fault_limit` lost servers per group.
uint32_t get_batch_size_for_faults(uint32_t fault_limit);

// With hot copies, steady goodput depends on the number of members rather than on the code. So this returns
// the layout with the least storage among those that leave at most a tenth of the servers as spares, or else
// the one with the fewest spares. Requires that recommend_layouts succeeds.
std::string choose_cheapest_spec(const CodeRequirements& requirements);

}  // namespace batchstore
