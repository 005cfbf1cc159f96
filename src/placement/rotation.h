// The pseudorandom rotations of a row id's digits, which spread strided ids. Part of the disk format.
#pragma once

#include <algorithm>

#include "common/types.h"
#include "placement/divisor.h"

namespace batchstore {

constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Requires left + right < 2 * modulus.
constexpr uint64_t add_modulo(uint64_t left, uint64_t right, uint64_t modulus) {
  return std::min(left + right, left + right - modulus);
}

// Each modulus must be below 2^32.
struct DigitRotation {
  uint64_t seed = 0;

  uint64_t get_offset(uint64_t key, const Divisor& modulus) const {
    return (mix_bits(seed + key) >> 32U) * modulus.get_value() >> 32U;
  }
  uint64_t rotate_digit(uint64_t digit, uint64_t key, const Divisor& modulus) const {
    return add_modulo(digit, get_offset(key, modulus), modulus.get_value());
  }
  uint64_t restore_digit(uint64_t rotated, uint64_t key, const Divisor& modulus) const {
    return add_modulo(rotated, modulus.get_value() - get_offset(key, modulus), modulus.get_value());
  }
};

}  // namespace batchstore
