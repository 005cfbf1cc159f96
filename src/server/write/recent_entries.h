// The newest entries of a sequence, with a hash index.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "common/copy_on_write_array.h"

namespace batchstore {

// The entries are numbered from 1. A copy shares their memory, and may be read on another thread.
template <typename Entry>
struct EntryRing {
  size_t size() const { return std::min<uint64_t>(added_count, capacity); }
  size_t get_index(uint64_t number) const { return (number - 1) % capacity; }
  // Returns up to `max_count` entries after the `skip_count` oldest, oldest first.
  std::vector<Entry> list_entries(size_t skip_count = 0, size_t max_count = SIZE_MAX) const {
    std::vector<Entry> listed;
    for (uint64_t number = added_count - size() + 1 + skip_count;
         number <= added_count && listed.size() < max_count; ++number)
      listed.push_back(entries[get_index(number)]);
    return listed;
  }

  size_t capacity = 0;
  uint64_t added_count = 0;
  CopyOnWriteArray<Entry> entries;
};

// A hash chain runs from newer to older entries and ends at the first that has been overwritten, so an
// eviction touches no index. Entries join their chains only at the next search. `Entry` has get_hash().
template <typename Entry>
class RecentEntries {
 public:
  explicit RecentEntries(size_t capacity) : ring_{.capacity = capacity} {}

  // Returns the evicted entry, or a value-initialized one.
  Entry add_entry(const Entry& entry) {
    return std::exchange(ring_.entries.edit_element(ring_.get_index(++ring_.added_count)), entry);
  }

  // Returns the number of the newest entry that has `hash` and satisfies `is_match`, or 0. It searches only
  // the `max_count` newest entries.
  uint64_t find_entry(uint64_t hash, auto is_match, size_t max_count = SIZE_MAX) const {
    if (ring_.added_count == 0) return 0;
    if (linked_count_ != ring_.added_count) link_entries();
    // A link that is 2^32 entries old names an unrelated entry, which only lengthens its chain.
    uint32_t link = buckets_[hash & (buckets_.size() - 1)];
    for (uint32_t min_age = 0;;) {
      const uint32_t age = static_cast<uint32_t>(ring_.added_count) - link;
      if (age < min_age || age >= std::min(ring_.size(), max_count)) return 0;
      const size_t index = ring_.get_index(ring_.added_count - age);
      if (is_match(ring_.entries[index])) return ring_.added_count - age;
      link = older_links_[index];
      min_age = age + 1;
    }
  }

  const Entry& get_entry(uint64_t number) const { return ring_.entries[ring_.get_index(number)]; }
  // The edit must not change the entry's hash.
  Entry& edit_entry(uint64_t number) { return ring_.entries.edit_element(ring_.get_index(number)); }
  const EntryRing<Entry>& get_ring() const { return ring_; }

 private:
  void link_entries() const {
    if (ring_.size() > buckets_.size() || ring_.added_count - linked_count_ > ring_.size()) {
      buckets_.assign(std::bit_ceil(ring_.size()), 0);
      older_links_.resize(buckets_.size());
      linked_count_ = ring_.added_count - ring_.size();
    }
    while (linked_count_ < ring_.added_count) {
      const size_t index = ring_.get_index(++linked_count_);
      uint32_t& newest_link = buckets_[ring_.entries[index].get_hash() & (buckets_.size() - 1)];
      older_links_[index] = std::exchange(newest_link, static_cast<uint32_t>(linked_count_));
    }
  }

  EntryRing<Entry> ring_;
  // A link is the low half of an entry's number.
  mutable std::vector<uint32_t> buckets_;      // A power of two, and at least one per linked entry.
  mutable std::vector<uint32_t> older_links_;  // By index in the ring.
  mutable uint64_t linked_count_ = 0;
};

}  // namespace batchstore
