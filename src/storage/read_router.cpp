#include "storage/read_router.h"

#include <algorithm>

namespace batchstore::storage {
namespace {

constexpr double kMinPageCacheShare = 1.0 / 32;  // Keeps the hit rate current.
// Below this, the hits save too few device reads to pay for the CPU time of the misses.
constexpr double kLowHitRate = 0.25;
// The probes are spaced by a factor of 1.25, so they last for a million times the first probe's miss count.
constexpr uint64_t kMaxProbes = 64;

}  // namespace

ReadRouter::ReadRouter(uint32_t window_reads, ResidencyProbe is_resident)
    : is_resident_(std::move(is_resident)),
      weight_(1.0 / window_reads),
      next_probe_miss_count_(uint64_t{4} * window_reads) {}

bool ReadRouter::choose_page_cache() {
  if (!has_evicted_ || hit_rate_ >= 0.5) return true;
  // A hit rate that has doubled shows that the page cache is growing.
  const bool is_useful = hit_rate_ >= std::min(kLowHitRate, 2 * lowest_hit_rate_);
  credit_ += std::max(is_useful ? hit_rate_ / (1 - hit_rate_) : 0, kMinPageCacheShare);
  if (credit_ < 1) return false;
  credit_ -= 1;
  return true;
}

void ReadRouter::record_page_cache_read(const FileLocation& location, bool is_hit) {
  hit_rate_ += ((is_hit ? 1 : 0) - hit_rate_) * weight_;
  lowest_hit_rate_ = std::min(lowest_hit_rate_, hit_rate_);
  if (!is_hit && !has_evicted_) detect_eviction(location);
}

void ReadRouter::detect_eviction(const FileLocation& missed_location) {
  if (++miss_count_ <= kMaxProbes) first_misses_.push_back(missed_location);
  if (miss_count_ < next_probe_miss_count_) return;
  next_probe_miss_count_ += next_probe_miss_count_ / 4;
  const FileLocation location = first_misses_.front();
  first_misses_.pop_front();
  lowest_hit_rate_ = hit_rate_;
  has_evicted_ = !is_resident_(location) || first_misses_.empty();
}

}  // namespace batchstore::storage
