#include "code/batch_code.h"

#include <numeric>

namespace batchstore {

Weight BatchCode::bound_min_weight(std::span<const Weight> weights) const {
  return compute_min_weight(list_columns(), shape_.dimension, weights);
}

std::vector<uint32_t> BatchCode::list_diagonals() const {
  std::vector<uint32_t> diagonals(shape_.length);
  std::iota(diagonals.begin(), diagonals.end(), 0);
  return diagonals;
}

}  // namespace batchstore
