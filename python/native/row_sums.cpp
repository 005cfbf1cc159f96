#include "row_sums.h"

#include <nanobind/ndarray.h>

#include <cstring>
#include <span>

#include "protocol/row_values.h"
#include "waiting.h"

namespace batchstore::python {
namespace {

namespace nb = nanobind;
using Source = nb::ndarray<const float, nb::ndim<2>, nb::device::cpu>;
using Target = nb::ndarray<float, nb::ndim<2>, nb::device::cpu>;
using Indices = nb::ndarray<const int64_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;

bool has_contiguous_rows(const auto& matrix) {
  return matrix.size() <= matrix.shape(0) || matrix.stride(1) == 1;
}

auto get_row(const auto& matrix, int64_t index) {
  return std::span(matrix.data() + index * matrix.stride(0), matrix.shape(1));
}

void check_indices(const Indices& indices, size_t row_count) {
  for (const int64_t index : std::span(indices.data(), indices.size())) {
    if (static_cast<uint64_t>(index) >= row_count) throw nb::index_error("a row index is out of range");
  }
}

void sum_rows(const Source& source, const Indices& source_indices, const Target& target,
              const Indices& target_indices) {
  if (source.shape(1) != target.shape(1) || source_indices.size() != target_indices.size())
    throw nb::value_error("source and target differ in their dimension or index count");
  if (!has_contiguous_rows(source) || !has_contiguous_rows(target))
    throw nb::value_error("the rows of source or target are not contiguous");
  check_indices(source_indices, source.shape(0));
  check_indices(target_indices, target.shape(0));
  run_without_gil([&] {
    for (int64_t index = 0; index < target.shape_ptr()[0]; ++index) {
      const MutableBytes row = std::as_writable_bytes(get_row(target, index));
      std::memset(row.data(), 0, row.size());
    }
    for (size_t i = 0; i < source_indices.size(); ++i) {
      add_row_content(DataType::kFloat32, std::as_writable_bytes(get_row(target, target_indices(i))),
                      std::as_bytes(get_row(source, source_indices(i))));
    }
  });
}

}  // namespace

void bind_row_sums(nb::module_& module) {
  const auto exact = nb::arg().noconvert();
  module.def("sum_rows", &sum_rows, exact, exact, exact, exact);
}

}  // namespace batchstore::python
