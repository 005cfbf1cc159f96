#include "bench/random.h"

#include <algorithm>
#include <cmath>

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

}  // namespace batchstore
