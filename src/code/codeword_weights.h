// The exact minimum weight of a binary linear code of small dimension, with a weight for each position.
#pragma once

#include <span>

#include "common/bit_set.h"

namespace batchstore {

// A position's weight, or the sum of those of a codeword's support. At most kMaxPositions.
using Weight = int16_t;

// The time and memory of compute_min_weight double with each dimension: 128 KiB at this limit.
inline constexpr uint32_t kMaxEnumeratedDimension = 16;

// Returns the least sum of `weights` over the support of a nonzero codeword. `columns` is a generator matrix
// of `dimension` <= kMaxEnumeratedDimension rows.
Weight compute_min_weight(std::span<const SlotSet> columns, uint32_t dimension,
                          std::span<const Weight> weights);

}  // namespace batchstore
