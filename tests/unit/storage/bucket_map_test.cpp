#include "storage/bucket_map.h"

#include <gtest/gtest.h>

#include <map>

namespace batchstore::storage {
namespace {

using Digests = std::map<uint64_t, uint64_t>;

Digests list_digests(const BucketMap& buckets, uint64_t first_bucket = 0) {
  Digests digests;
  buckets.visit_summaries(first_bucket, [&](uint64_t bucket, const BucketSummary& summary) {
    EXPECT_TRUE(digests.empty() || digests.rbegin()->first < bucket);
    digests[bucket] = summary.digest;
    return true;
  });
  return digests;
}

TEST(BucketMap, CopiesKeepTheirContentWhileTheOriginalChanges) {
  BucketMap buckets;
  Digests expected;
  std::vector<std::pair<BucketMap, Digests>> copies;
  for (uint64_t step = 1; step <= 6000; ++step) {
    const uint64_t bucket = step <= 1000 ? 5 * step : mix_bits(step) % 8000;
    buckets.edit_summary(bucket).digest = expected[bucket] = step;
    if (step % 700 == 0) copies.emplace_back(buckets, expected);
  }
  for (const auto& [copy, digests] : copies) EXPECT_EQ(list_digests(copy), digests);
  EXPECT_EQ(list_digests(buckets, 4321), Digests(expected.lower_bound(4321), expected.end()));
  for (uint64_t bucket = 0; bucket <= 8000; ++bucket) {
    const BucketSummary* summary = buckets.find_summary(bucket);
    ASSERT_EQ(summary == nullptr ? 0 : summary->digest, expected[bucket]);
  }
}

TEST(BucketMap, AnEditAfterACopyClonesOnlyItsNeighbors) {
  BucketMap buckets;
  for (uint64_t bucket = 0; bucket < 1000; ++bucket) buckets.edit_summary(bucket);
  const BucketMap copy = buckets;
  buckets.edit_summary(0).digest = 1;
  EXPECT_EQ(copy.find_summary(0)->digest, 0U);
  EXPECT_EQ(copy.find_summary(999), buckets.find_summary(999));
}

TEST(CompactStripeSet, EqualsABitmapAtEverySize) {
  CompactStripeSet compact;
  StripeSet expected;
  for (size_t step = 0; step < size_t{2} * kMaxBucketSymbols; ++step) {
    const size_t index = step * 77 % kMaxBucketSymbols;
    compact.set_membership(index, step < kMaxBucketSymbols);
    step < kMaxBucketSymbols ? expected.insert(index) : expected.erase(index);
    ASSERT_EQ(CompactStripeSet(compact).expand_set(), expected);
    ASSERT_EQ(compact.empty(), expected.empty());
    for (size_t other = 0; other < kMaxBucketSymbols; ++other)
      ASSERT_EQ(compact.contains(other), expected.contains(other));
  }
}

}  // namespace
}  // namespace batchstore::storage
