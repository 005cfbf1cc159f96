// Reads and allocates many NumPy arrays, with no code of the Python package per array. Requires the GIL.
#pragma once

#include <nanobind/nanobind.h>

#include <optional>
#include <vector>

#include "batchstore/table_options.h"

namespace batchstore::python {

class NumpyArrays {
 public:
  // `arrays_module` is batchstore._arrays. An import would fail while the interpreter shuts down.
  explicit NumpyArrays(nanobind::handle arrays_module);

  // If `array` is a contiguous ndarray of int64 with one dimension, appends it to `ids` and returns its size.
  std::optional<size_t> append_ids(nanobind::handle array, std::vector<int64_t>& ids) const;
  // Returns an uninitialized array of the shape (row_count, options.dimension).
  nanobind::object allocate_rows(size_t row_count, const TableOptions& options);

 private:
  nanobind::object array_type_;
  nanobind::object allocate_array_;
  nanobind::object get_dtype_;
  nanobind::object id_dtype_;
  nanobind::str dtype_name_{"dtype"};
  // The arguments of the last allocation, which the next one usually shares.
  std::pair<size_t, uint32_t> last_shape_;
  DataType last_data_type_{};
  nanobind::object shape_;
  nanobind::object dtype_;
};

}  // namespace batchstore::python
