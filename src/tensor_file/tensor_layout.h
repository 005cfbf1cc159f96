// Where and how a file stores one tensor, independent of the file's format.
#pragma once

#include <absl/status/status.h>
#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "batchstore/table_options.h"
#include "common/errors.h"

namespace batchstore {

struct ElementType {
  std::string_view name;              // As in NumPy.
  std::string_view npy_code;          // Without the byte order.
  std::string_view safetensors_code;  // The value of "dtype".
  uint32_t bytes = 0;
  std::optional<DataType> data_type;  // Empty for a type that can hold ids, but not rows.
};

// .npy has no code for bfloat16: NumPy saves it as a 2-byte void.
inline constexpr ElementType kElementTypes[] = {
    {"float32", "f4", "F32", 4, DataType::kFloat32},
    {"float16", "f2", "F16", 2, DataType::kFloat16},
    {"bfloat16", "V2", "BF16", 2, DataType::kBfloat16},
    {"float64", "f8", "F64", 8, DataType::kFloat64},
    {"int8", "i1", "I8", 1, DataType::kInt8},
    {"uint8", "u1", "U8", 1, DataType::kUint8},
    {"int16", "i2", "I16", 2, std::nullopt},
    {"uint16", "u2", "U16", 2, std::nullopt},
    {"int32", "i4", "I32", 4, DataType::kInt32},
    {"uint32", "u4", "U32", 4, std::nullopt},
    {"int64", "i8", "I64", 8, DataType::kInt64},
    {"uint64", "u8", "U64", 8, std::nullopt},
};

const ElementType& get_element_type(DataType data_type);

struct TensorLayout {
  ElementType element;
  std::vector<uint64_t> shape;
  uint64_t data_offset = 0;
  bool is_fortran_order = false;
  bool is_big_endian = false;
  std::string name;                     // Empty in a format without tensor names.
  std::string backup_metadata;          // Empty unless the file is a backup.
  std::vector<uint64_t> shard_offsets;  // In the whole tensor, for each axis. Empty if the file records none.
};

// Returns the size of the tensor's data, or nullopt if it exceeds 2^63 bytes.
std::optional<uint64_t> get_data_bytes(const TensorLayout& layout);

// Checks that a file of `file_bytes` ends exactly where the tensor's data ends.
absl::Status check_file_size(const TensorLayout& layout, uint64_t file_bytes);

// Returns the shape in Python's notation: "(3,)", "(3, 4)".
std::string format_shape(const std::vector<uint64_t>& shape);

}  // namespace batchstore
