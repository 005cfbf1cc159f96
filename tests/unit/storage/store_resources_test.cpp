// The disk space and the device reads that a store takes, and what it does without space.
#include <numeric>

#include "unit/storage/store_fixture.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMebibyte = uint64_t{1} << 20U;
constexpr TableShape kSparseShape{2, 400, 256, uint64_t{1} << 32U};
constexpr TableShape kLargeShape{3, 4240, 256, uint64_t{1} << 32U, /*is_dense=*/true};

class StoreResourcesTest : public SymbolStoreTest {
 protected:
  // Takes all free space, as another program could.
  void fill_disk() { disk.get_behavior().capacity_bytes = disk.get_allocated_bytes(); }

  // Polls like a server, for longer than a measurement is valid.
  StoreSpace poll_space() {
    for (int count = 0; count < 30; ++count, events.run_for(50ms)) store->get_space();
    return store->get_space();
  }

  bool import_bucket(uint64_t bucket) {
    std::vector<uint64_t> tags(kLargeShape.bucket_stripes);
    std::iota(tags.begin(), tags.end(), bucket * tags.size() + 1);
    return import_symbols(kLargeShape, bucket * tags.size(), tags);
  }
};

TEST_F(StoreResourcesTest, ScatteredSymbolsTakeLessThanOneAndAHalfTimesTheirSize) {
  constexpr uint64_t kSymbolCount = 5000;
  for (const uint64_t stride : {1, 7, 50, 256, 100'003}) {
    wait_until_idle();
    poll_space();
    const uint64_t initial_bytes = disk.get_allocated_bytes();
    store->create_table(kSparseShape);
    for (uint64_t tag = 1; tag <= kSymbolCount; ++tag) {
      store->write_symbol(kSparseShape.id, tag * stride, tag, make_symbol(tag, kSparseShape.symbol_bytes),
                          {});
    }
    wait_until_idle();
    poll_space();
    const uint64_t limit_bytes = kSymbolCount * kSparseShape.symbol_bytes * 3 / 2;
    EXPECT_LT(disk.get_allocated_bytes() - initial_bytes, limit_bytes) << stride;
    const auto file = files->open_file(disk.list_files("symbols-").at(0), OpenMode::kExisting);
    EXPECT_LT(file.value()->get_size().value(), limit_bytes) << stride;
    for (uint64_t tag = 1; tag <= kSymbolCount; ++tag)
      ASSERT_EQ(read_symbol(kSparseShape, tag * stride), tag);
    store->drop_table(kSparseShape.id);
  }
}

TEST_F(StoreResourcesTest, OnlyRewrittenSymbolsNeedAnIndexPageAndTheyShareIt) {
  constexpr uint64_t kBucketCount = 4;
  constexpr uint64_t kStripeCount = kBucketCount * kLargeShape.bucket_stripes;
  const auto count_device_reads = [&](uint64_t first_tag) {
    EXPECT_TRUE(sync_imports(kLargeShape) && reopen_store().ok());
    const uint64_t initial_count = disk.get_device_read_count();
    for (StripeId stripe = 0; stripe < kStripeCount; ++stripe)
      EXPECT_EQ(read_symbol(kLargeShape, stripe), first_tag + stripe);
    return disk.get_device_read_count() - initial_count;
  };
  disk.get_behavior().cache_miss_probability = 1;
  store->create_table(kLargeShape);
  for (uint64_t bucket = 0; bucket < kBucketCount; ++bucket) ASSERT_TRUE(import_bucket(bucket));
  EXPECT_EQ(count_device_reads(1), kStripeCount);
  for (StripeId stripe = 0; stripe < kStripeCount; ++stripe) write_symbol(kLargeShape, stripe, 5000 + stripe);
  EXPECT_EQ(count_device_reads(5000), kStripeCount + kBucketCount);
}

TEST_F(StoreResourcesTest, AWriterThatObeysTheSpaceFillsMostOfTheDiskAndADropFreesIt) {
  disk.get_behavior().capacity_bytes = 16 * kMebibyte;
  store->create_table(kLargeShape);
  uint64_t symbol_count = 0;
  uint64_t low_symbol_count = 0;
  for (StoreSpace space = poll_space(); space.writable_bytes > 0; space = store->get_space()) {
    ASSERT_LT(events.get_time(), 60s);
    for (int count = 0; count < 20 && !space.needs_pause(); ++count, ++symbol_count) {
      write_symbol(kLargeShape, symbol_count, symbol_count + 1);
      low_symbol_count += space.is_low ? 1 : 0;
    }
    events.run_for(10ms);
  }
  EXPECT_GT(symbol_count * kLargeShape.symbol_bytes, 13 * kMebibyte);
  EXPECT_GT(low_symbol_count * kLargeShape.symbol_bytes, kMebibyte);
  ASSERT_TRUE(sync_store() && reopen_store().ok());
  EXPECT_EQ(read_symbol(kLargeShape, symbol_count - 1), symbol_count);
  store->drop_table(kLargeShape.id);
  EXPECT_GT(poll_space().writable_bytes, 13 * kMebibyte);
}

TEST_F(StoreResourcesTest, TheReserveCoversWritesRestartsAndADropOnADiskThatStaysFull) {
  store->create_table(kLargeShape);
  ASSERT_TRUE(import_bucket(0) && import_bucket(1) && sync_imports(kLargeShape));
  for (uint64_t tag = 1; tag <= 5; ++tag) {
    fill_disk();
    write_synced_symbols(tag, tag);
    EXPECT_TRUE(poll_space().needs_pause());
    fill_disk();
    ASSERT_EQ(reopen_store(), absl::OkStatus());
    EXPECT_EQ(read_symbol(kShape, tag % 4), tag);
  }
  fill_disk();
  store->drop_table(kLargeShape.id);
  EXPECT_FALSE(poll_space().needs_pause());
  EXPECT_TRUE(observer.failure.ok());
}

TEST_F(StoreResourcesTest, AnImportWithoutSpaceLosesOnlyItsOwnBucket) {
  store->create_table(kLargeShape);
  ASSERT_TRUE(import_bucket(0));
  fill_disk();
  ASSERT_TRUE(import_bucket(1) && sync_imports(kLargeShape));
  EXPECT_EQ(store->list_lost_tags(kLargeShape.id, 0).size(), 0U);
  EXPECT_EQ(store->list_lost_tags(kLargeShape.id, 1).size(), kLargeShape.bucket_stripes);
  EXPECT_EQ(read_symbol(kLargeShape, 0), 1U);
  EXPECT_EQ(read_symbol(kLargeShape, 300), kCorruptTag);
}

TEST_F(StoreResourcesTest, AnExhaustedReserveDelaysSyncsUntilSpaceReturns) {
  disk.get_behavior().capacity_bytes = 0;
  write_symbol(kShape, 1, 2);
  bool is_durable = false;
  store->sync([&] { is_durable = true; });
  EXPECT_EQ(poll_space().writable_bytes, 0U);
  EXPECT_FALSE(is_durable);
  EXPECT_EQ(read_symbol(kShape, 1), 2U);
  disk.get_behavior() = {};
  EXPECT_GT(poll_space().writable_bytes, 0U);
  EXPECT_TRUE(is_durable && observer.failure.ok());
  disk.lose_power();
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kShape, 1), 2U);
}

// Syncs wait for a truncation by the log's thread, whose duration follows the size of the file.
TEST_F(StoreResourcesTest, ACheckpointFreesMostOfALargeLogBeforeTheLogResetsTheFile) {
  options.checkpoint_log_bytes = 256 * kMebibyte;
  ASSERT_TRUE(sync_store() && reopen_store().ok());
  store->create_table(kLargeShape);
  const Buffer record = make_symbol(1, kMebibyte);
  for (int count = 0; count < 64; ++count) store->append_record(record);
  ASSERT_TRUE(import_bucket(0) && sync_store());
  store->sync_imports(kLargeShape.id, [] {});
  ASSERT_TRUE(wait_until([&] { return disk.get_file_bytes("log-") < 50 * kMebibyte; }));
  EXPECT_GT(disk.get_file_bytes("log-"), 40 * kMebibyte);
  disk.crash_process();
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kLargeShape, 255), 256U);
}

TEST_F(StoreResourcesTest, ACheckpointWithoutSpaceIsRepeatedWithItsWholeContent) {
  store->create_table(kLargeShape);
  ASSERT_TRUE(import_bucket(0) && sync_store());
  disk.get_behavior().capacity_bytes = 0;
  bool is_durable = false;
  store->sync_imports(kLargeShape.id, [&] { is_durable = true; });
  poll_space();
  EXPECT_FALSE(is_durable);
  disk.get_behavior() = {};
  poll_space();
  EXPECT_TRUE(is_durable && observer.failure.ok());
  disk.lose_power();
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kLargeShape, 255), 256U);
}

}  // namespace
}  // namespace batchstore
