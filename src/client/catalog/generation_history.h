// What a client knows about when the restores of each catalog generation began. Pure.
#pragma once

#include <algorithm>
#include <deque>

#include "common/types.h"

namespace batchstore::client {

class GenerationHistory {
 public:
  // All restores up to `generation` had begun at `time`.
  void record_generation(uint64_t generation, Duration time) {
    while (!entries_.empty() && entries_.back().generation <= generation && entries_.back().time >= time)
      entries_.pop_back();
    if (!entries_.empty() && generation <= entries_.back().generation) return;
    if (entries_.size() == kMaxEntryCount) entries_.pop_front();
    entries_.push_back({generation, time});
  }
  // Generations go back if a cold copy is restored.
  void limit_generations(uint64_t max_generation) {
    for (Entry& entry : entries_) entry.generation = std::min(entry.generation, max_generation);
  }
  // Returns the highest generation whose restores are known to have begun by `time`, or 0.
  uint64_t find_generation(Duration time) const {
    const auto next = std::ranges::upper_bound(entries_, time, {}, &Entry::time);
    return next == entries_.begin() ? 0 : std::prev(next)->generation;
  }

 private:
  static constexpr size_t kMaxEntryCount = 1024;

  struct Entry {
    uint64_t generation = 0;
    Duration time{};
  };

  std::deque<Entry> entries_;
};

}  // namespace batchstore::client
