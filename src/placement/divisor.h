// Division by a run-time constant with one multiplication (Granlund and Montgomery, 1994).
#pragma once

#include <bit>
#include <cstdint>

namespace batchstore {

class Divisor {
 public:
  struct Result {
    uint64_t quotient;
    uint64_t remainder;
  };

  // Requires 1 <= value < 2^63.
  explicit Divisor(uint64_t value = 1)
      : value_(value),
        shift_(std::bit_width(value - 1)),
        multiplier_(static_cast<uint64_t>((__uint128_t{1} << (63 + shift_)) / value) + 1) {}

  uint64_t get_value() const { return value_; }

  // Exact for dividend < 2^63.
  Result divide(uint64_t dividend) const {
    const uint64_t quotient = static_cast<uint64_t>(__uint128_t{dividend * 2} * multiplier_ >> 64U) >> shift_;
    return {quotient, dividend - quotient * value_};
  }

 private:
  uint64_t value_;
  uint64_t shift_;
  uint64_t multiplier_;
};

}  // namespace batchstore
