#include "bench/histogram.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/shared_memory.h"

namespace batchstore {

void SharedHistogram::add_sample(Duration latency) {
  const auto microseconds = static_cast<uint64_t>(
      std::clamp<int64_t>(std::chrono::ceil<std::chrono::microseconds>(latency).count(), 0, UINT32_MAX));
  const size_t shift = std::bit_width(microseconds / (2 * kBucketsPerOctave));
  add_atomically(counts[shift * kBucketsPerOctave + (microseconds >> shift)], 1);
  raise_atomically(max_microseconds, microseconds);
}

uint64_t SharedHistogram::get_sample_count() const {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

uint64_t SharedHistogram::get_upper_bound(size_t bucket) const {
  const size_t shift = std::max<size_t>(bucket / kBucketsPerOctave, 1) - 1;
  return std::min(((bucket - shift * kBucketsPerOctave + 1) << shift) - 1, max_microseconds);
}

double SharedHistogram::get_quantile_ms(double quantile) const {
  const double rank = std::ceil(quantile * static_cast<double>(get_sample_count()));
  size_t bucket = 0;
  for (uint64_t sample_count = counts[0]; static_cast<double>(sample_count) < rank;) {
    sample_count += counts[++bucket];
  }
  return static_cast<double>(get_upper_bound(bucket)) / 1000;
}

}  // namespace batchstore
