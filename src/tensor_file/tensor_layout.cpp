#include "tensor_file/tensor_layout.h"

#include <algorithm>

namespace batchstore {

const ElementType& get_element_type(DataType data_type) {
  return *std::find_if(std::begin(kElementTypes), std::end(kElementTypes),
                       [&](const ElementType& element) { return element.data_type == data_type; });
}

std::optional<uint64_t> get_data_bytes(const TensorLayout& layout) {
  int64_t data_bytes = layout.element.bytes;
  for (const uint64_t length : layout.shape) {
    if (__builtin_mul_overflow(data_bytes, length, &data_bytes)) return std::nullopt;
  }
  return data_bytes;
}

absl::Status check_file_size(const TensorLayout& layout, uint64_t file_bytes) {
  const std::optional<uint64_t> expected_bytes = get_data_bytes(layout);
  if (!expected_bytes)
    return make_invalid_argument("shape {} exceeds 2^63 bytes", format_shape(layout.shape));
  const uint64_t actual_bytes = file_bytes - layout.data_offset;
  if (actual_bytes == *expected_bytes) return absl::OkStatus();
  return make_invalid_argument("the file is {}: shape {} of {} needs {} bytes of data, but the file has {}",
                               actual_bytes < *expected_bytes ? "truncated" : "longer than its shape",
                               format_shape(layout.shape), layout.element.name, *expected_bytes,
                               actual_bytes);
}

std::string format_shape(const std::vector<uint64_t>& shape) {
  return fmt::format("({}{})", fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
}

}  // namespace batchstore
