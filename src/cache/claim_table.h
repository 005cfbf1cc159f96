// Lets the clients of one cache agree on which of them reads a missing row.
#pragma once

#include <array>

#include "cache/cache_types.h"
#include "common/bytes.h"

namespace batchstore::cache {

// Identifies a read of a row whose result will have a stamp of at least `min_stamp`. Never 0. It omits the
// generation, so that the claims from before the first plan reply match later lookups.
using ClaimKey = uint64_t;
constexpr ClaimKey make_claim_key(const RowKey& key, Stamp min_stamp) {
  return mix_bits(hash_row_key(key) + static_cast<uint32_t>(min_stamp)) | 1U;
}

// Claims are hints: a lost or false one costs a read or a wait, never a wrong row. They expire, so a process
// that is killed or paused delays the others only until then. Times are on a clock that the clients share.
class ClaimTable {
 public:
  // `memory` is one or more cache lines, and was zero before its first use.
  explicit ClaimTable(MutableBytes memory)
      : buckets_(take_values<Bucket>(memory, memory.size() / sizeof(Bucket))) {}

  // Returns false if `key` is already claimed.
  bool try_claim(ClaimKey key, Duration now, Duration expiry_time);
  bool is_claimed(ClaimKey key, Duration now) const;
  // Claims `key`, or moves the expiry of its claim.
  void renew_claim(ClaimKey key, Duration now, Duration expiry_time);
  void release_claim(ClaimKey key);

 private:
  using Bucket = std::array<SharedWord, kCacheLineBytes / sizeof(SharedWord)>;

  Bucket& get_bucket(ClaimKey key) const { return buckets_[scale_hash(key, buckets_.size())]; }

  std::span<Bucket> buckets_;
};

}  // namespace batchstore::cache
