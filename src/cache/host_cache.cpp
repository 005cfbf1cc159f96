#include "cache/host_cache.h"

#include <algorithm>

namespace batchstore::cache {
namespace {

constexpr size_t kMinCacheBytes = 2048;
constexpr size_t kClaimDivisor = 512;
constexpr size_t kChangeDivisor = 64;

// Returns whole cache lines, and at least one.
size_t divide_capacity(MutableBytes memory, size_t divisor) {
  const size_t capacity = memory.size() - ChangeTracker::get_memory_bytes(0);
  return (capacity / divisor / kCacheLineBytes + 1) * kCacheLineBytes;
}

uint64_t take_id(MutableBytes& memory, uint64_t random_id) {
  SharedWord& id = take_values<SharedWord>(memory, kCacheLineBytes / sizeof(SharedWord)).front();
  uint64_t expected = 0;
  id.compare_exchange_strong(expected, random_id | 1U);
  return id;
}

}  // namespace

size_t HostCache::get_memory_bytes(size_t cache_bytes) {
  return std::max(cache_bytes, kMinCacheBytes) + ChangeTracker::get_memory_bytes(0);
}

HostCache::HostCache(MutableBytes memory, uint64_t random_id)
    : id(take_id(memory, random_id)),
      claims(take_values<std::byte>(memory, divide_capacity(memory, kClaimDivisor))),
      changes(take_values<std::byte>(
          memory,
          ChangeTracker::get_memory_bytes(divide_capacity(memory, kChangeDivisor) / sizeof(SharedWord)))),
      rows(memory) {}

}  // namespace batchstore::cache
