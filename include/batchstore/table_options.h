// The shape and element type of a table.
#pragma once

#include <cstdint>

namespace batchstore {

enum class DataType : uint8_t { kFloat32, kFloat16, kBfloat16, kFloat64, kInt8, kUint8, kInt32, kInt64 };

// What a row holds before its first write.
enum class UnwrittenRows : uint8_t {
  kZeros,
  kRandom,  // Uniform in [-initial_scale, initial_scale], a function of (initial_seed, row id).
  kError,   // Reading the row, or adding to it, fails with ErrorCode::kUnwrittenRow.
};

enum class KeyType : uint8_t {
  kRowId,  // The ids are 0 to row_count - 1.
  // A keyed table: each id is a key of 64 bits, row_count is the expected key count, and rows can be deleted.
  // A missing key reads as an unwritten row.
  kUint64,
};

inline constexpr uint64_t kMaxRowCount = uint64_t{1} << 36U;
inline constexpr uint32_t kMinRowBytes = 4;
inline constexpr uint32_t kMaxRowBytes = 65536;
inline constexpr uint64_t kMaxKeyCount = uint64_t{1} << 33U;
inline constexpr uint32_t kMaxKeyedRowBytes = 65504;

struct TableOptions {
  uint64_t row_count = 0;
  uint32_t dimension = 0;
  DataType data_type = DataType::kFloat32;
  UnwrittenRows unwritten_rows = UnwrittenRows::kZeros;
  uint64_t initial_seed = 0;
  float initial_scale = 0.01F;
  KeyType key_type = KeyType::kRowId;
  bool operator==(const TableOptions&) const = default;
};

inline constexpr uint32_t kMaxImportParts = 512;

// One of the `count` processes that share an import.
struct ImportPart {
  uint32_t index = 0;
  uint32_t count = 1;
};

constexpr uint32_t get_element_bytes(DataType data_type) {
  switch (data_type) {
    case DataType::kInt8:
    case DataType::kUint8:
      return 1;
    case DataType::kFloat16:
    case DataType::kBfloat16:
      return 2;
    case DataType::kFloat32:
    case DataType::kInt32:
      return 4;
    case DataType::kFloat64:
    case DataType::kInt64:
      return 8;
  }
  return 0;
}

constexpr uint64_t get_row_bytes(const TableOptions& options) {
  return uint64_t{options.dimension} * get_element_bytes(options.data_type);
}

}  // namespace batchstore
