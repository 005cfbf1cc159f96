// Access to the floating-point elements of a row, which need not be aligned.
#pragma once

#include <cstddef>
#include <cstring>

#include "batchstore/table_options.h"
#include "common/check.h"
#include "protocol/float_formats.h"

namespace batchstore {

// Calls `function` with the format of `data_type`, which must be floating-point.
template <typename Function>
auto visit_float_format(DataType data_type, Function function) {
  switch (data_type) {
    case DataType::kFloat32:
      return function(NativeFloatFormat<float>{});
    case DataType::kFloat16:
      return function(Float16Format{});
    case DataType::kBfloat16:
      return function(Bfloat16Format{});
    default:
      BATCHSTORE_CHECK(data_type == DataType::kFloat64);
      return function(NativeFloatFormat<double>{});
  }
}

template <typename Format>
auto load_element(const std::byte* data, size_t index) {
  typename Format::Element element;
  std::memcpy(&element, data + index * sizeof element, sizeof element);
  return Format::decode_element(element);
}

template <typename Format, typename Value>
void store_element(std::byte* data, size_t index, Value value) {
  const typename Format::Element element = Format::encode_element(value);
  std::memcpy(data + index * sizeof element, &element, sizeof element);
}

}  // namespace batchstore
