// Approximate counts of the recent requests for each row, in 64 KiB.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "protocol/read_messages.h"

namespace batchstore {

// A request for an absent row decrements the least count of its bucket, and replaces that entry at 0.
class RequestSketch {
 public:
  static constexpr size_t get_capacity() { return kBucketCount * std::tuple_size_v<Bucket>; }
  static uint64_t hash_row(const RowKey& row) {
    return mix_bits(row.stripe * kMaxSlots + row.slot + (uint64_t{row.table} << 48U));
  }

  // Returns the row's new count, or 0 if the row was absent.
  uint32_t add_request(uint64_t hash) {
    Bucket& bucket = buckets_[hash % kBucketCount];
    Entry* least = bucket.data();
    for (Entry& entry : bucket) {
      if (entry.fingerprint == get_fingerprint(hash)) return ++entry.count;
      least = entry.count < least->count ? &entry : least;
    }
    *least = least->count > 1 ? Entry{least->fingerprint, least->count - 1} : Entry{get_fingerprint(hash), 1};
    return 0;
  }

  uint32_t get_count(uint64_t hash) const {
    uint32_t count = 0;
    for (const Entry& entry : buckets_[hash % kBucketCount]) {
      count += entry.fingerprint == get_fingerprint(hash) ? entry.count : 0;
    }
    return count;
  }

  void shift_counts(uint32_t bit_count) {
    for (Bucket& bucket : buckets_) {
      for (Entry& entry : bucket) entry.count >>= bit_count;
    }
  }

 private:
  static constexpr size_t kBucketCount = 2048;

  struct Entry {
    uint32_t fingerprint = 0;
    uint32_t count = 0;
  };
  using Bucket = std::array<Entry, 4>;

  static uint32_t get_fingerprint(uint64_t hash) { return static_cast<uint32_t>(hash >> 32U); }

  std::vector<Bucket> buckets_{kBucketCount};
};

}  // namespace batchstore
