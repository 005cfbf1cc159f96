// Lists the layouts that suit a cluster.
#pragma once

#include <limits>

#include "code/layout.h"

namespace batchstore {

struct CodeRequirements {
  uint32_t server_count = 0;
  double max_storage_overhead = std::numeric_limits<double>::infinity();
  uint32_t min_batch_size = 1;
};

// Returns layouts that meet `requirements`, in decreasing t: of all products, each one that no other beats
// in both t and storage; the default code; and replication. If none does, the error says what would fit.
absl::StatusOr<std::vector<LayoutParameters>> recommend_layouts(const CodeRequirements& requirements);

}  // namespace batchstore
