#include "client/row_cache.h"

#include <gtest/gtest.h>

namespace batchstore::client {
namespace {

constexpr size_t kCapacityBytes = 100 * (64 + RowCache::kOverheadBytes);

// Returns whether it was a hit.
bool access_row(RowCache& cache, StripeId stripe, size_t row_bytes = 64) {
  if (cache.use_row({stripe}, 1)) return true;
  cache.store_row({stripe}, 1, stripe, Buffer(row_bytes, static_cast<std::byte>(stripe)));
  return false;
}

TEST(RowCache, StaysWithinItsCapacityWithMixedRowSizes) {
  RowCache cache(kCapacityBytes);
  EXPECT_EQ(cache.get_used_bytes(), 0);
  for (uint64_t step = 0; step < 20'000; ++step) {
    const StripeId stripe = mix_bits(step) % 300;
    const size_t row_bytes = size_t{4} << (stripe % 11);
    access_row(cache, stripe, row_bytes);
    ASSERT_LE(cache.get_used_bytes(), kCapacityBytes);
    const RowCache::Entry* entry = cache.find_row({stripe}, 1);
    ASSERT_NE(entry, nullptr);
    ASSERT_TRUE(std::ranges::equal(entry->get_content(), Buffer(row_bytes, static_cast<std::byte>(stripe))));
  }
}

TEST(RowCache, IgnoresARowLargerThanItsCapacity) {
  RowCache cache(kCapacityBytes);
  access_row(cache, 1);
  access_row(cache, 2, kCapacityBytes);
  EXPECT_TRUE(access_row(cache, 1));
  EXPECT_EQ(cache.find_row({2}, 1), nullptr);
}

TEST(RowCache, ScanDoesNotEvictHotRows) {
  RowCache cache(kCapacityBytes);
  for (StripeId step = 0; step < 100; ++step) access_row(cache, step % 50);
  for (StripeId stripe = 1000; stripe < 11'000; ++stripe) access_row(cache, stripe);
  for (StripeId stripe = 0; stripe < 50; ++stripe) EXPECT_TRUE(access_row(cache, stripe));
}

}  // namespace
}  // namespace batchstore::client
