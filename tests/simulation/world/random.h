// A seeded generator whose output is the same with every compiler and standard library.
#pragma once

#include <cmath>
#include <initializer_list>
#include <vector>

#include "common/types.h"

namespace batchstore::simulation {

class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15ULL); }
  // Uniform in [0, count).
  size_t draw_index(size_t count) { return draw_bits() % count; }
  // Uniform in [low, high].
  uint64_t draw_integer(uint64_t low, uint64_t high) { return low + draw_index(high - low + 1); }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11U) * 0x1p-53; }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }

  // Uniform in [low, high].
  Duration draw_duration(Duration low, Duration high) {
    return low + Duration(draw_index(static_cast<size_t>((high - low).count()) + 1));
  }

  // Log-uniform in [low, high], so that every order of magnitude is equally likely. `low` must be positive.
  Duration draw_log_duration(Duration low, Duration high) {
    const double ratio = static_cast<double>(high.count()) / static_cast<double>(low.count());
    return std::chrono::duration_cast<Duration>(low * std::pow(ratio, draw_fraction()));
  }

  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_index(elements.size())];
  }
  template <typename T>
  T draw_element(const std::vector<T>& elements) {
    return elements[draw_index(elements.size())];
  }

  template <typename T>
  void shuffle_elements(std::vector<T>& elements) {
    for (size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[draw_index(count)]);
    }
  }

 private:
  uint64_t state_;
};

}  // namespace batchstore::simulation
