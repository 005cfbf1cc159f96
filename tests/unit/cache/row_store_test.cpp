#include <gtest/gtest.h>

#include "unit/cache/private_memory.h"

namespace batchstore::cache {
namespace {

class RowStoreTest : public ::testing::Test {
 protected:
  static constexpr size_t kCapacityBytes = 28 << 10U;  // About 100 small rows.

  // Returns whether it was a hit.
  bool access_row(StripeId stripe, size_t row_bytes = 64) {
    const Buffer expected(row_bytes, static_cast<std::byte>(stripe));
    Buffer output(row_bytes);
    const std::optional<RowStore::Hit> hit = store_.read_row({stripe}, {1, 1}, output);
    if (!hit) store_.store_row({stripe}, 1, stripe, expected);
    EXPECT_TRUE(!hit || (hit->version == stripe && output == expected));
    return hit.has_value();
  }

  std::unique_ptr<SharedSegment> segment_ = create_private_memory(kCapacityBytes);
  RowStore store_{segment_->get_memory()};
};

TEST_F(RowStoreTest, StoresEveryRowOfMixedSizes) {
  for (uint64_t step = 0; step < 20'000; ++step) {
    const StripeId stripe = mix_bits(step) % 300;
    access_row(stripe, size_t{4} << (stripe % 11));
    ASSERT_TRUE(access_row(stripe, size_t{4} << (stripe % 11)));
  }
}

TEST_F(RowStoreTest, IgnoresARowLargerThanItsCapacity) {
  access_row(1);
  access_row(2, kCapacityBytes);
  EXPECT_TRUE(access_row(1));
  EXPECT_FALSE(access_row(2, kCapacityBytes));
}

TEST_F(RowStoreTest, ScanDoesNotEvictHotRows) {
  for (StripeId stripe = 1000; stripe < 2000; ++stripe) access_row(stripe);
  for (StripeId step = 0; step < 120; ++step) access_row(step % 20);
  for (StripeId stripe = 2000; stripe < 11'000; ++stripe) access_row(stripe);
  for (StripeId stripe = 0; stripe < 20; ++stripe) EXPECT_TRUE(access_row(stripe));
}

TEST_F(RowStoreTest, LateFillDoesNotReplaceANewerOne) {
  Buffer content(64);
  store_.store_row({1}, /*stamp=*/9, /*version=*/2, content);
  store_.store_row({1}, /*stamp=*/8, /*version=*/1, content);
  EXPECT_EQ(store_.read_row({1}, {9, 9}, content).value_or(RowStore::Hit{}).version, 2);
  EXPECT_EQ(store_.read_row({1}, {10, 20}, content), std::nullopt);
}

TEST_F(RowStoreTest, StrayWritesOnlyCauseMisses) {
  size_t hit_count = 0;
  for (uint64_t step = 0; step < 50'000; ++step) {
    hit_count += access_row(mix_bits(step) % 40, 256) ? 1 : 0;
    segment_->get_memory()[mix_bits(~step) % kCapacityBytes] ^= std::byte{0x10};
  }
  EXPECT_GT(hit_count, 5000);
}

TEST(ClaimTable, ClaimLastsUntilItsReleaseOrExpiry) {
  using std::chrono::milliseconds;
  const auto segment = create_private_memory(kCacheLineBytes);
  ClaimTable claims(segment->get_memory());
  const ClaimKey key = make_claim_key({1}, 5);
  EXPECT_TRUE(claims.try_claim(key, milliseconds(1), milliseconds(10)));
  EXPECT_FALSE(claims.try_claim(key, milliseconds(9), milliseconds(20)));
  EXPECT_TRUE(claims.try_claim(make_claim_key({1}, 6), milliseconds(9), milliseconds(20)));
  EXPECT_TRUE(claims.try_claim(key, milliseconds(11), milliseconds(20)));
  claims.renew_claim(key, milliseconds(12), milliseconds(30));
  EXPECT_TRUE(claims.is_claimed(key, milliseconds(29)));
  claims.release_claim(key);
  EXPECT_FALSE(claims.is_claimed(key, milliseconds(29)));
}

}  // namespace
}  // namespace batchstore::cache
