// Latency histograms that processes fill together in shared memory.
#pragma once

#include <array>

#include "common/types.h"

namespace batchstore {

// Microseconds, exact below 256 and then with 128 buckets per power of two, up to 2^32.
struct SharedHistogram {
  static constexpr size_t kBucketsPerOctave = 128;

  std::array<uint64_t, 26 * kBucketsPerOctave> counts{};
  uint64_t max_microseconds = 0;

  // Thread-safe. The other methods require that no sample is being added.
  void add_sample(Duration latency);

  uint64_t get_sample_count() const;
  // Never below the true quantile, and under 0.8% above it. Returns 0 without samples.
  double get_quantile_ms(double quantile) const;
  // Returns the largest latency that the bucket may hold, in microseconds.
  uint64_t get_upper_bound(size_t bucket) const;
};

}  // namespace batchstore
