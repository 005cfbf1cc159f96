// Seeded random numbers for workloads. The sequences do not depend on the standard library.
#pragma once

#include "common/types.h"

namespace batchstore {

constexpr uint64_t derive_seed(uint64_t seed, uint64_t index) { return mix_bits(mix_bits(seed) + index); }

// SplitMix64.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : state_(seed) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15ULL); }
  uint64_t draw_below(uint64_t limit) {
    return static_cast<uint64_t>(__uint128_t{draw_bits()} * limit >> 64U);
  }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11U) * 0x1p-53; }

 private:
  uint64_t state_;
};

// Draws rank r in [0, rank_count) with probability proportional to (r + 1)^-exponent, for any exponent >= 0.
// Exact, in constant time and memory, by Hörmann and Derflinger's rejection-inversion.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t rank_count, double exponent);

  uint64_t draw_rank(RandomSource& random) const;

 private:
  // The integral of x^-exponent from 1 to `point`, and its inverse.
  double compute_area(double point) const;
  double invert_area(double area) const;

  uint64_t rank_count_;
  double exponent_;
  double min_area_;
  double max_area_;
  double accepted_distance_;  // A point at most this far below its nearest integer is always accepted.
};

// A pseudorandom bijection between popularity ranks and row ids, both in [0, row_count). It scatters the hot
// rows, since consecutive ids would balance the groups.
class RowPermutation {
 public:
  RowPermutation(uint64_t row_count, uint64_t seed);

  uint64_t get_id(uint64_t rank) const { return permute_value(rank, /*is_inverse=*/false); }
  uint64_t get_rank(uint64_t id) const { return permute_value(id, /*is_inverse=*/true); }

 private:
  uint64_t permute_value(uint64_t value, bool is_inverse) const;

  uint64_t row_count_;
  uint64_t key_;
  uint32_t half_bits_;
};

}  // namespace batchstore
