#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

// The cache holds about 13,500 rows in its main ring, and 1,500 in its small one.
class CacheAdmissionTest : public ScriptedCluster {
 protected:
  static constexpr int64_t kLookupRows = 1000;

  void SetUp() override { start_client({.cache_bytes = 4 << 20}); }

  // Returns the cache hits among `row_count` consecutive rows, in lookups of up to kLookupRows.
  int64_t read_rows(int64_t first_id, int64_t row_count = kLookupRows) {
    const uint64_t initial_hits = core_->get_statistics().cache_hits;
    for (int64_t offset = 0; offset < row_count; offset += kLookupRows) {
      std::vector<int64_t> ids(std::min(kLookupRows, row_count - offset));
      std::iota(ids.begin(), ids.end(), first_id + offset);
      const PendingCall& call = start_lookup(ids);
      serve_until_complete(call);
      expect_rows(call);
    }
    return static_cast<int64_t>(core_->get_statistics().cache_hits - initial_hits);
  }
  void fill_cache() { read_rows(80'000, 20'000); }
};

TEST_F(CacheAdmissionTest, UnusedMemoryTakesARowAtItsFirstMiss) {
  read_rows(0);
  EXPECT_GT(read_rows(0), 990);
}

TEST_F(CacheAdmissionTest, FullCacheTakesARowOfABulkLookupAtItsSecondMiss) {
  fill_cache();
  read_rows(0);
  EXPECT_EQ(read_rows(0), 0);
  EXPECT_GT(read_rows(0), 700);
}

TEST_F(CacheAdmissionTest, FullCacheTakesARowOfASmallLookupAtItsFirstMiss) {
  fill_cache();
  read_rows(0, 100);
  EXPECT_GT(read_rows(0, 100), 95);
}

TEST_F(CacheAdmissionTest, RowsAreStoredAtTheirFirstMissWhileMostAreRequestedTwice) {
  fill_cache();
  int64_t hit_count = 0;
  for (int64_t step = 0; step < 40; ++step) {
    read_rows(step * kLookupRows);
    hit_count = read_rows(step * kLookupRows);
  }
  EXPECT_GT(hit_count, 900);
  read_rows(40'000, 36'000);
  read_rows(78'000);
  EXPECT_EQ(read_rows(78'000), 0);
}

TEST_F(CacheAdmissionTest, FullCacheAdoptsACyclicWorkingSet) {
  fill_cache();
  for (int pass = 0; pass < 10; ++pass) read_rows(0, 8000);
  EXPECT_GT(read_rows(0, 8000), 6000);
}

}  // namespace
}  // namespace batchstore::client
