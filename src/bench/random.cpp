#include "bench/random.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace batchstore {

ZipfDistribution::ZipfDistribution(uint64_t rank_count, double exponent)
    : rank_count_(rank_count),
      exponent_(exponent),
      min_area_(compute_area(1.5) - 1),
      max_area_(compute_area(static_cast<double>(rank_count) + 0.5)),
      accepted_distance_(2 - invert_area(compute_area(2.5) - std::pow(2, -exponent))) {}

double ZipfDistribution::compute_area(double point) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(point) : std::expm1(power * std::log(point)) / power;
}

double ZipfDistribution::invert_area(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(std::max(power * area, -1.0)) / power);
}

uint64_t ZipfDistribution::draw_rank(RandomSource& random) const {
  if (exponent_ == 0) return random.draw_below(rank_count_);
  while (true) {  // Each iteration accepts with a probability above 0.9.
    const double area = min_area_ + random.draw_fraction() * (max_area_ - min_area_);
    const double point = invert_area(area);
    const double nearest = std::clamp(std::floor(point + 0.5), 1.0, static_cast<double>(rank_count_));
    if (nearest - point <= accepted_distance_ ||
        area >= compute_area(nearest + 0.5) - std::pow(nearest, -exponent_)) {
      return static_cast<uint64_t>(nearest) - 1;
    }
  }
}

RowPermutation::RowPermutation(uint64_t row_count, uint64_t seed)
    : row_count_(row_count), key_(mix_bits(seed)), half_bits_((std::bit_width(row_count - 1) + 1) / 2) {}

// A Feistel network on 2 * half_bits_ bits, repeated until the result is in range.
uint64_t RowPermutation::permute_value(uint64_t value, bool is_inverse) const {
  constexpr uint64_t kRoundCount = 4;
  const uint64_t mask = (uint64_t{1} << half_bits_) - 1;
  do {
    uint64_t left = value >> half_bits_;
    uint64_t right = value & mask;
    for (uint64_t step = 0; step < kRoundCount; ++step) {
      const uint64_t round = is_inverse ? kRoundCount - 1 - step : step;
      left = std::exchange(right, left ^ (mix_bits(key_ + right * kRoundCount + round) & mask));
    }
    value = right << half_bits_ | left;
  } while (value >= row_count_);
  return value;
}

}  // namespace batchstore
