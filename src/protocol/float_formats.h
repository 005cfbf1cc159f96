// Conversions between stored floating-point elements and the type that arithmetic uses. They are branch-free,
// so that loops over them vectorize. Encoding rounds to nearest even and maps every NaN to one quiet NaN,
// because processors propagate NaN payloads differently.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

namespace batchstore {

template <typename T>
struct NativeFloatFormat {
  using Element = T;
  static T decode_element(T element) { return element; }
  static T encode_element(T value) { return std::isnan(value) ? std::numeric_limits<T>::quiet_NaN() : value; }
};

struct Bfloat16Format {
  using Element = uint16_t;
  static float decode_element(uint16_t element) { return std::bit_cast<float>(uint32_t{element} << 16U); }
  static uint16_t encode_element(float value) {
    const auto bits = std::bit_cast<uint32_t>(NativeFloatFormat<float>::encode_element(value));
    return static_cast<uint16_t>((bits + 0x7fffU + (bits >> 16U & 1U)) >> 16U);
  }
};

struct Float16Format {
  using Element = uint16_t;
  static constexpr int32_t kExponentOffset = (127 - 15) << 23;  // The difference of the exponent biases.
  static constexpr int32_t kInfinity = 0x7c00;
  static constexpr int32_t kQuietNan = 0x7e00;
  static constexpr int32_t kMinNormal = 0x0400;

  static float decode_element(uint16_t element) {
    const int32_t magnitude = element & 0x7fff;
    const int32_t normal =
        (magnitude << 13) + (magnitude >= kInfinity ? 2 * kExponentOffset : kExponentOffset);
    const auto subnormal = std::bit_cast<int32_t>(static_cast<float>(magnitude) * 0x1p-24F);
    return std::bit_cast<float>((magnitude < kMinNormal ? subnormal : normal) | (element & 0x8000) << 16);
  }

  static uint16_t encode_element(float value) {
    const auto bits = std::bit_cast<int32_t>(value);
    const int32_t magnitude = bits & 0x7fffffff;
    const int32_t normal =
        std::min((magnitude - kExponentOffset + 0xfff + (magnitude >> 13 & 1)) >> 13, kInfinity);
    // The last bit of a float in [0.5, 1) is worth 2^-24, so this addition rounds to a float16 subnormal.
    const int32_t subnormal = std::bit_cast<int32_t>(std::abs(value) + 0.5F) - std::bit_cast<int32_t>(0.5F);
    const int32_t rounded = (normal < kMinNormal ? subnormal : normal) | (bits >> 16 & 0x8000);
    return static_cast<uint16_t>(magnitude > 0x7f800000 ? kQuietNan : rounded);
  }
};

}  // namespace batchstore
