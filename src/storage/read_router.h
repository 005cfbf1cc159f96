// Chooses between the page cache and direct I/O for symbols that miss the symbol cache.
#pragma once

#include <deque>

#include "storage/slot_format.h"

namespace batchstore::storage {

// A page cache hit is the cheapest read, but a miss takes over twice the CPU time of a direct read, and
// there is no portable way to tell them apart without starting the read. All reads use the page cache until
// it evicts one of the first symbols read. From then on, the share that uses it follows its hit rate, and
// grows again if memory becomes free. See journal/symbol-store.md.
class ReadRouter {
 public:
  // Returns whether a location is in the page cache.
  using ResidencyProbe = absl::AnyInvocable<bool(const FileLocation&)>;

  // The hit rate is averaged over about `window_reads` reads.
  ReadRouter(uint32_t window_reads, ResidencyProbe is_resident);

  // Returns whether the next read should use the page cache.
  bool choose_page_cache();
  void record_page_cache_read(const FileLocation& location, bool is_hit);

 private:
  void detect_eviction(const FileLocation& missed_location);

  ResidencyProbe is_resident_;
  double weight_;
  double hit_rate_ = 1;         // An exponential moving average.
  double lowest_hit_rate_ = 1;  // Since the last probe.
  double credit_ = 0;

  bool has_evicted_ = false;
  uint64_t miss_count_ = 0;
  uint64_t next_probe_miss_count_;
  std::deque<FileLocation> first_misses_;  // Each is probed once, because a probe delays its eviction.
};

}  // namespace batchstore::storage
