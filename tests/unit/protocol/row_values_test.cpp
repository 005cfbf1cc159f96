#include "protocol/row_values.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

namespace batchstore {
namespace {

// A 16-bit format computed from its definition, in double precision.
struct ReferenceFormat {
  DataType data_type;
  int fraction_bits;
  int bias;

  uint16_t get_infinity() const { return static_cast<uint16_t>((2 * bias + 1) << fraction_bits); }

  double decode_bits(uint16_t bits) const {
    const int magnitude = bits & 0x7fff;
    const int exponent = magnitude >> fraction_bits;
    const int significand = magnitude % (1 << fraction_bits) + (exponent > 0 ? 1 << fraction_bits : 0);
    double value = std::ldexp(significand, std::max(exponent, 1) - bias - fraction_bits);
    if (magnitude >= get_infinity()) value = magnitude == get_infinity() ? INFINITY : NAN;
    return bits == magnitude ? value : -value;
  }

  uint16_t encode_value(double value) const {
    if (std::isnan(value)) return static_cast<uint16_t>(get_infinity() | 1 << (fraction_bits - 1));
    const int exponent = std::clamp(std::ilogb(value), 1 - bias, bias);
    const double significand = std::nearbyint(std::ldexp(std::abs(value), fraction_bits - exponent));
    const double magnitude =
        std::min<double>(significand + ((exponent + bias - 1) << fraction_bits), get_infinity());
    return static_cast<uint16_t>(magnitude + (std::signbit(value) ? 0x8000 : 0));
  }
};

constexpr ReferenceFormat kFloat16{DataType::kFloat16, 10, 15};
constexpr ReferenceFormat kBfloat16{DataType::kBfloat16, 7, 127};
constexpr TableOptions kRandomTable{.row_count = 10,
                                    .dimension = 4096,
                                    .unwritten_rows = UnwrittenRows::kRandom,
                                    .initial_seed = 7,
                                    .initial_scale = 2};

// Adds through buffers at odd addresses.
template <typename T>
std::vector<T> add_unaligned(DataType data_type, std::vector<T> content, const std::vector<T>& delta) {
  const size_t size = content.size() * sizeof(T);
  Buffer buffer(2 * size + 1);
  std::memcpy(&buffer[1], content.data(), size);
  std::memcpy(&buffer[1 + size], delta.data(), size);
  add_row_content(data_type, {&buffer[1], size}, {&buffer[1 + size], size});
  std::memcpy(content.data(), &buffer[1], size);
  return content;
}

template <typename T>
std::vector<T> make_initial_row(const TableOptions& options, uint64_t row) {
  std::vector<T> content(options.dimension, T{1});
  fill_initial_content(options, row, std::as_writable_bytes(std::span(content)));
  return content;
}

std::string get_error(std::string_view name, const TableOptions& options) {
  return std::string(validate_table(name, options).message());
}

TEST(RowValuesTest, AddsEvery16BitValueWithCorrectRounding) {
  std::vector<uint16_t> content(65536);
  std::iota(content.begin(), content.end(), 0);
  for (const ReferenceFormat& format : {kFloat16, kBfloat16}) {
    const int infinity = format.get_infinity();
    for (const int operand : {0, 0x8000, 1, 0x8001, 0x3ff, 0x400, 0x3c00, 0xbf81, 0x4c00, 0x1234,
                              infinity - 1, infinity, infinity + 1, infinity | 0x8000}) {
      const std::vector<uint16_t> delta(content.size(), static_cast<uint16_t>(operand));
      const std::vector<uint16_t> sums = add_unaligned(format.data_type, content, delta);
      for (const uint16_t bits : content) {
        ASSERT_EQ(sums[bits], format.encode_value(format.decode_bits(bits) + format.decode_bits(delta[0])))
            << get_data_type_name(format.data_type) << std::hex << ": " << bits << " + " << operand;
      }
    }
  }
}

TEST(RowValuesTest, AddsNativeFloatsAndCanonicalizesNan) {
  EXPECT_THAT(add_unaligned<float>(DataType::kFloat32, {1, 0x1p-149F, 0x1p24F, 3e38F, -2},
                                   {2, 0x1p-149F, 1, 3e38F, 2}),
              testing::ElementsAre(3, 0x1p-148F, 0x1p24F, INFINITY, 0));
  EXPECT_THAT(add_unaligned<double>(DataType::kFloat64, {1, 0x1p24, -1}, {0x1p-52, 1, 0.5}),
              testing::ElementsAre(1 + 0x1p-52, 0x1p24 + 1, -0.5));
  EXPECT_THAT(add_unaligned<uint32_t>(DataType::kFloat32, {0x7f800000, 0xffc01234}, {0xff800000, 0}),
              testing::Each(0x7fc00000));
}

TEST(RowValuesTest, RandomRowsAreUniformAndDependOnSeedAndRow) {
  const std::vector<float> row = make_initial_row<float>(kRandomTable, 3);
  EXPECT_THAT(row, testing::Each(testing::AllOf(testing::Ge(-2), testing::Le(2))));
  for (const float lower : {-2.F, -1.F, 0.F, 1.F}) {
    EXPECT_NEAR(std::ranges::count_if(row, [&](float value) { return std::floor(value) == lower; }), 1024,
                120);
  }
  EXPECT_EQ(row, make_initial_row<float>(kRandomTable, 3));
  EXPECT_NE(row, make_initial_row<float>(kRandomTable, 4));
  TableOptions options = kRandomTable;
  options.initial_seed = 8;
  EXPECT_NE(row, make_initial_row<float>(options, 3));
  options.unwritten_rows = UnwrittenRows::kZeros;
  EXPECT_THAT(make_initial_row<float>(options, 3), testing::Each(0));
}

TEST(RowValuesTest, Random16BitRowsAreTheRoundedFloat32Rows) {
  for (const ReferenceFormat& format : {kFloat16, kBfloat16}) {
    for (const float scale : {1e-7F, 1e-4F, 1.F, 65504.F}) {
      TableOptions options = kRandomTable;
      options.initial_scale = scale;
      std::vector<uint16_t> expected;
      for (const float value : make_initial_row<float>(options, 5))
        expected.push_back(format.encode_value(value));
      options.data_type = format.data_type;
      EXPECT_EQ(make_initial_row<uint16_t>(options, 5), expected);
    }
  }
}

TEST(RowValuesTest, AcceptsOnlyPrintableUtf8Names) {
  for (const char* name : {"items", "a b/../c\"", "größe", "表", "\xf0\x9f\x98\x80"}) {
    EXPECT_EQ(get_error(name, kRandomTable), "");
  }
  for (const char* name : {"a\n", "\x7f", "\x80", "\xc2\x85", "\xc0\xaf", "\xe8\xa1", "\xe8zz",
                           "\xed\xa0\x80", "\xf4\x90\x80\x80", "\xff"}) {
    EXPECT_THAT(get_error(name, kRandomTable), testing::HasSubstr("invalid UTF-8"));
  }
  EXPECT_EQ(get_error(std::string(255, 'a'), kRandomTable), "");
  EXPECT_THAT(get_error(std::string(256, 'a'), kRandomTable), testing::HasSubstr("256 bytes"));
  EXPECT_THAT(get_error("", kRandomTable), testing::HasSubstr("0 bytes"));
}

TEST(RowValuesTest, NamesTheInvalidOption) {
  constexpr auto kRandom = UnwrittenRows::kRandom;
  const std::vector<std::pair<TableOptions, std::string>> cases = {
      {{0, 1}, "row_count is 0"},
      {{kMaxRowCount + 1, 1}, "row_count is 68719476737"},
      {{1, 3, DataType::kInt8}, "dimension 3"},
      {{1, 16385}, "dimension 16385"},
      {{1, 1, DataType{8}}, "data_type 8"},
      {{1, 1, DataType::kInt32, UnwrittenRows{3}}, "unwritten_rows 3"},
      {{1, 1, DataType::kInt32, kRandom}, "floating-point data_type, not int32"},
      {{1, 1, DataType::kFloat32, kRandom, 0, NAN}, "initial_scale is nan"},
      {{1, 1, DataType::kFloat32, kRandom, 0, -1}, "initial_scale is -1"},
      {{1, 2, DataType::kFloat16, kRandom, 0, 70000}, "initial_scale is 70000"}};
  for (const auto& [options, expected] : cases)
    EXPECT_THAT(get_error("t", options), testing::HasSubstr(expected));
  EXPECT_EQ(get_error("t", {kMaxRowCount, 16384}), "");
}

TEST(RowValuesTest, ParsesEveryDataTypeName) {
  for (uint8_t index = 0; index < 8; ++index) {
    EXPECT_EQ(parse_data_type(get_data_type_name(DataType{index})).value(), DataType{index});
  }
  EXPECT_EQ(get_data_type_name(DataType::kBfloat16), "bfloat16");
  EXPECT_THAT(std::string(parse_data_type("half").status().message()), testing::HasSubstr("\"half\""));
}

}  // namespace
}  // namespace batchstore
