// The kernel of batchstore/torch/_pooling.py.
#pragma once

#include <nanobind/nanobind.h>

namespace batchstore::python {

// Defines sum_rows(source, source_indices, target, target_indices) on CPU matrices with contiguous rows. It
// clears `target`, and then adds source[source_indices[i]] to target[target_indices[i]] for each i in order.
void bind_row_sums(nanobind::module_& module);

}  // namespace batchstore::python
