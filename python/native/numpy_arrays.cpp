#include "numpy_arrays.h"

#include <cstring>
#include <memory>

namespace batchstore::python {

namespace nb = nanobind;

NumpyArrays::NumpyArrays(nb::handle arrays_module) {
  const nb::object numpy = arrays_module.attr("np");
  array_type_ = numpy.attr("ndarray");
  allocate_array_ = numpy.attr("empty");
  get_dtype_ = arrays_module.attr("get_numpy_dtype");
  id_dtype_ = get_dtype_("int64");
}

std::optional<size_t> NumpyArrays::append_ids(nb::handle array, std::vector<int64_t>& ids) const {
  if (!array.type().is(array_type_) || !nb::getattr(array, dtype_name_).is(id_dtype_)) return std::nullopt;
  Py_buffer view{};
  if (PyObject_GetBuffer(array.ptr(), &view, PyBUF_ND) != 0) {
    PyErr_Clear();  // It is not contiguous.
    return std::nullopt;
  }
  const std::unique_ptr<Py_buffer, decltype(&PyBuffer_Release)> release(&view, PyBuffer_Release);
  if (view.ndim != 1) return std::nullopt;
  const size_t count = static_cast<size_t>(view.len) / sizeof(int64_t);
  ids.resize(ids.size() + count);
  if (count != 0) std::memcpy(&ids[ids.size() - count], view.buf, count * sizeof(int64_t));
  return count;
}

nb::object NumpyArrays::allocate_rows(size_t row_count, const TableOptions& options) {
  const std::pair shape(row_count, options.dimension);
  if (std::exchange(last_shape_, shape) != shape || !shape_.is_valid())
    shape_ = nb::make_tuple(row_count, options.dimension);
  if (std::exchange(last_data_type_, options.data_type) != options.data_type || !dtype_.is_valid())
    dtype_ = get_dtype_(nb::cast(options.data_type).attr("name"));
  return allocate_array_(shape_, dtype_);
}

}  // namespace batchstore::python
