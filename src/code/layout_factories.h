// The two implementations of Layout. Callers outside this module use make_layout.
#pragma once

#include <algorithm>

#include "code/batch_code.h"
#include "code/layout.h"

namespace batchstore {

inline constexpr uint32_t kMaxReplicaGroupSize = 256;
inline constexpr uint32_t kMaxCopyCount = kMaxReplicaGroupSize / 2;  // The size of the smallest split group.

// Returns the parameters that follow from `shape`: all but pattern_count and write_fan_out.
inline LayoutParameters derive_parameters(std::string_view spec, const CodeShape& shape) {
  const uint32_t fault_limit = std::max(3 * shape.batch_size / 8, shape.batch_size >= 3 ? 1U : 0U);
  return {.spec = std::string(spec),
          .position_count = shape.length,
          .slot_count = shape.dimension,
          .batch_size = shape.batch_size,
          .distance = shape.distance,
          .fault_limit = fault_limit,
          .degraded_batch_size = shape.batch_size - fault_limit,
          .storage_overhead = static_cast<double>(shape.length) / shape.dimension,
          .column_count = shape.column_count};
}

std::shared_ptr<const Layout> make_coded_layout(std::string_view spec, std::unique_ptr<BatchCode> code);

// Requires 1 <= copy_count <= position_count <= kMaxReplicaGroupSize.
std::shared_ptr<const Layout> make_replica_layout(std::string_view spec, uint32_t copy_count,
                                                  uint32_t position_count);

}  // namespace batchstore
