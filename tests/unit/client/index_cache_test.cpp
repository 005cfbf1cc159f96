#include "client/keyed/index_cache.h"

#include <gtest/gtest.h>

namespace batchstore::client {
namespace {

TEST(IndexCacheTest, KeepsTheLaterVersionOfAnIncarnation) {
  IndexCache cache(10000);
  cache.store_page(1, 2, {.version = 5});
  cache.store_page(1, 2, {.version = 4});
  EXPECT_EQ(cache.find_page(1, 2)->version, 5);
  EXPECT_EQ(cache.find_page(2, 2), nullptr);
  cache.store_page(1, 2, {.version = 3, .incarnation = 9});
  EXPECT_EQ(cache.find_page(1, 2)->version, 3);
}

TEST(IndexCacheTest, StaysWithinItsLimitAndKeepsAPageInUse) {
  IndexCache cache(10000);
  const IndexPage page(std::vector<uint64_t>(20), 0, 0);
  for (uint64_t page_row = 0; page_row < 1000; ++page_row) {
    cache.store_page(1, page_row, {page});
    ASSERT_LE(cache.get_used_bytes(), 10000);
    ASSERT_NE(cache.find_page(1, 0), nullptr);
  }
  EXPECT_EQ(cache.find_page(1, 900), nullptr);
  EXPECT_NE(cache.find_page(1, 999), nullptr);
}

}  // namespace
}  // namespace batchstore::client
