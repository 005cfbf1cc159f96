#include "protocol/row_values.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/check.h"
#include "common/vector_clones.h"
#include "protocol/float_elements.h"

namespace batchstore {
namespace {

constexpr size_t kMaxTableNameBytes = 255;
constexpr float kMaxFloat16 = 65504;
constexpr float kMaxBfloat16 = 0x1.fep127F;

// Indexed by DataType.
constexpr std::array<std::string_view, 8> kDataTypeNames = {"float32", "float16", "bfloat16", "float64",
                                                            "int8",    "uint8",   "int32",    "int64"};

template <typename... Arguments>
absl::Status make_invalid_argument(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Returns the length of the UTF-8 sequence that starts `text`, or 0 if it is malformed or a control
// character.
size_t get_printable_sequence_length(std::string_view text) {
  const auto lead = static_cast<uint8_t>(text[0]);
  if (lead < 0x80) return lead >= 0x20 && lead != 0x7f ? 1 : 0;
  const auto length = static_cast<size_t>(std::countl_one(lead));
  if (length < 2 || length > 4 || length > text.size()) return 0;
  uint32_t code_point = lead & (0x7fU >> length);
  for (const char character : text.substr(1, length - 1)) {
    const auto byte = static_cast<uint8_t>(character);
    if ((byte & 0xc0U) != 0x80) return 0;
    code_point = code_point << 6U | (byte & 0x3fU);
  }
  constexpr std::array<uint32_t, 3> kMinCodePoints = {0xa0, 0x800, 0x10000};  // Below: overlong or C1.
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  return code_point >= kMinCodePoints[length - 2] && code_point <= 0x10ffff && !is_surrogate ? length : 0;
}

absl::Status validate_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxTableNameBytes) {
    return make_invalid_argument("table name has {} bytes; it must have 1 to {}", name.size(),
                                 kMaxTableNameBytes);
  }
  for (size_t offset = 0; offset < name.size();) {
    const size_t length = get_printable_sequence_length(name.substr(offset));
    if (length == 0) {
      return make_invalid_argument("table name \"{}\" has a control character or invalid UTF-8 at byte {}",
                                   absl::CHexEscape(std::string(name)), offset);
    }
    offset += length;
  }
  return absl::OkStatus();
}

absl::Status validate_random_rows(const TableOptions& options) {
  const std::string_view type_name = get_data_type_name(options.data_type);
  if (!is_floating_point(options.data_type)) {
    return make_invalid_argument("unwritten_rows = random needs a floating-point data_type, not {}",
                                 type_name);
  }
  float limit = std::numeric_limits<float>::max();
  if (options.data_type == DataType::kFloat16) limit = kMaxFloat16;
  if (options.data_type == DataType::kBfloat16) limit = kMaxBfloat16;
  if (options.initial_scale >= 0 && options.initial_scale <= limit) return absl::OkStatus();
  return make_invalid_argument("initial_scale is {}; it must be 0 to {} for {}", options.initial_scale, limit,
                               type_name);
}

// A float has at least 2p + 2 significand bits for both 16-bit formats, so rounding twice equals rounding
// once.
template <typename Format>
void add_elements(std::byte* content, const std::byte* delta, size_t byte_count) {
  for (size_t i = 0; i < byte_count / sizeof(typename Format::Element); ++i) {
    store_element<Format>(content, i, load_element<Format>(content, i) + load_element<Format>(delta, i));
  }
}

// The SplitMix64 sequence from `state`. Part of the disk format: unwritten rows are recomputed on every read.
template <typename Format>
void fill_random_elements(std::byte* content, size_t byte_count, uint64_t state, float scale) {
  for (size_t i = 0; i < byte_count / sizeof(typename Format::Element); ++i) {
    state += 0x9e3779b97f4a7c15ULL;
    // An odd integer in (-2^24, 2^24): exact as a float, and symmetric around 0.
    const int32_t numerator = static_cast<int32_t>(mix_bits(state) >> 32U) >> 7 | 1;
    store_element<Format>(content, i, static_cast<float>(numerator) * 0x1p-24F * scale);
  }
}

BATCHSTORE_FLATTENED_VECTOR_CLONES void add_typed_elements(DataType data_type, MutableBytes content,
                                                           Bytes delta) {
  visit_float_format(data_type, [&]<typename Format>(Format) {
    add_elements<Format>(content.data(), delta.data(), content.size());
  });
}

BATCHSTORE_FLATTENED_VECTOR_CLONES void fill_random_content(const TableOptions& options, uint64_t state,
                                                            MutableBytes content) {
  visit_float_format(options.data_type, [&]<typename Format>(Format) {
    fill_random_elements<Format>(content.data(), content.size(), state, options.initial_scale);
  });
}

}  // namespace

absl::Status validate_table(std::string_view name, const TableOptions& options) {
  if (absl::Status status = validate_name(name); !status.ok()) return status;
  if (options.row_count == 0 || options.row_count > kMaxRowCount) {
    return make_invalid_argument("row_count is {}; it must be 1 to {}", options.row_count, kMaxRowCount);
  }
  if (get_element_bytes(options.data_type) == 0) {
    return make_invalid_argument("data_type {} is unknown", static_cast<int>(options.data_type));
  }
  if (const uint64_t row_bytes = get_row_bytes(options);
      row_bytes < kMinRowBytes || row_bytes > kMaxRowBytes) {
    return make_invalid_argument("dimension {} of {} makes rows of {} bytes; a row must have {} to {}",
                                 options.dimension, get_data_type_name(options.data_type), row_bytes,
                                 kMinRowBytes, kMaxRowBytes);
  }
  if (options.key_type > KeyType::kUint64)
    return make_invalid_argument("key_type {} is unknown", static_cast<int>(options.key_type));
  if (options.unwritten_rows > UnwrittenRows::kError) {
    return make_invalid_argument("unwritten_rows {} is unknown", static_cast<int>(options.unwritten_rows));
  }
  return options.unwritten_rows == UnwrittenRows::kRandom ? validate_random_rows(options) : absl::OkStatus();
}

std::string_view get_data_type_name(DataType data_type) {
  const auto index = static_cast<size_t>(data_type);
  return index < kDataTypeNames.size() ? kDataTypeNames[index] : "unknown";
}

absl::StatusOr<DataType> parse_data_type(std::string_view name) {
  const auto* found = std::ranges::find(kDataTypeNames, name);
  if (found != kDataTypeNames.end()) return static_cast<DataType>(found - kDataTypeNames.begin());
  return make_invalid_argument("data_type \"{}\" is unknown; use one of {}", name,
                               fmt::join(kDataTypeNames, ", "));
}

bool is_floating_point(DataType data_type) {
  return data_type == DataType::kFloat32 || data_type == DataType::kFloat16 ||
         data_type == DataType::kBfloat16 || data_type == DataType::kFloat64;
}

void add_row_content(DataType data_type, MutableBytes content, Bytes delta) {
  BATCHSTORE_CHECK(content.size() == delta.size());
  add_typed_elements(data_type, content, delta);
}

void fill_initial_content(const TableOptions& options, uint64_t row, MutableBytes content) {
  if (options.unwritten_rows != UnwrittenRows::kRandom) {
    std::ranges::fill(content, std::byte{0});
    return;
  }
  fill_random_content(options, mix_bits(mix_bits(options.initial_seed) + row), content);
}

}  // namespace batchstore
