// Scripted cases on the simulated disk.
#include <gmock/gmock.h>

#include <set>

#include "common/bytes.h"
#include "unit/storage/store_fixture.h"

namespace batchstore {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(SymbolStoreTest, SyncsOfOneTurnShareOneDeviceSync) {
  write_synced_symbols(1, 1);
  const uint64_t sync_count = disk.get_sync_count();
  std::vector<uint64_t> order;
  for (uint64_t id = 2; id < 5; ++id) {
    store->append_record(observer.add_record(id));
    store->sync([&order, id] { order.push_back(id); });
  }
  EXPECT_THAT(order, IsEmpty());
  ASSERT_TRUE(sync_store());
  EXPECT_THAT(order, ElementsAre(2, 3, 4));
  EXPECT_EQ(disk.get_sync_count(), sync_count + 1);
}

TEST_F(SymbolStoreTest, UnsyncedChangesAreWrittenLateAndThenTheStoreIsIdle) {
  const uint64_t initial_sync_count = disk.get_sync_count();
  write_symbol(kShape, 0, 1);
  events.run_for(storage::kIdleWriteDelay / 2);
  EXPECT_EQ(disk.get_sync_count(), initial_sync_count);
  wait_until_idle();
  EXPECT_EQ(store->get_buffered_bytes(), 0U);
  const uint64_t event_count = events.get_event_count();
  wait_until_idle();
  EXPECT_EQ(events.get_event_count(), event_count);
  disk.lose_power();
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_EQ(read_symbol(kShape, 0), 1U);
}

TEST_F(SymbolStoreTest, ACallbackMayDestroyTheStore) {
  store->sync([&] { store.reset(); });
  store->sync([] { FAIL() << "a callback ran after the store was destroyed"; });
  wait_until_idle();
  EXPECT_EQ(store, nullptr);
}

TEST_F(SymbolStoreTest, ALongLogAndALargeSnapshotSpanSeveralBatches) {
  observer.max_record_bytes = 100'000;
  for (uint64_t id = 1; id <= 100; ++id) store->append_record(observer.add_record(id));
  ASSERT_TRUE(sync_store());
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(reopen_store().ok());
    EXPECT_EQ(observer.record_ids.size(), 100U);
    EXPECT_TRUE(std::ranges::is_sorted(observer.record_ids));
  }
}

TEST_F(SymbolStoreTest, CheckpointsBoundTheLogAndScaleWithTheSnapshot) {
  options.checkpoint_log_bytes = kBlockBytes;
  observer.max_record_bytes = 2000;
  ASSERT_TRUE(reopen_store().ok());
  store->create_table(kShape);
  write_synced_symbols(1, 1000);
  EXPECT_THAT(observer.checkpoint_count, testing::AllOf(testing::Gt(3U), testing::Lt(20U)));
}

TEST_F(SymbolStoreTest, ALowWriteRateKeepsTheLogFilesSmall) {
  options.checkpoint_log_bytes = 1024 * kBlockBytes;
  ASSERT_TRUE(reopen_store().ok());
  for (uint64_t id = 1; id <= 600; ++id) {
    store->append_record(observer.add_record(id));
    ASSERT_TRUE(sync_store());
    events.run_for(std::chrono::milliseconds(500));
  }
  for (const char* name : {"log-0", "log-1"}) {
    const std::shared_ptr<File> log = files->open_file(name, OpenMode::kExisting).value();
    EXPECT_LT(log->get_size().value(), options.checkpoint_log_bytes / 4) << name;
  }
}

TEST_F(SymbolStoreTest, SmallBatchesGrowTheLogWithoutAnExtraSync) {
  write_synced_symbols(1, 1);
  const uint64_t sync_count = disk.get_sync_count();
  write_synced_symbols(2, 301);
  EXPECT_EQ(disk.get_sync_count() - sync_count, 300U);
}

TEST(CheckpointerTest, StoresWithEqualLogsTakeTheirFirstCheckpointsAtDifferentSizes) {
  std::set<uint64_t> batch_counts;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    StoreHarness harness(seed);
    harness.options.checkpoint_log_bytes = 100 * kBlockBytes;
    ASSERT_TRUE(harness.reopen_store().ok());
    uint64_t batch_count = 0;
    while (harness.observer.checkpoint_count == 0) {
      harness.store->append_record(harness.observer.add_record(++batch_count));
      ASSERT_TRUE(harness.sync_store());
      harness.events.run_for(std::chrono::milliseconds(100));
    }
    EXPECT_THAT(batch_count, testing::AllOf(testing::Ge(50U), testing::Le(151U)));
    batch_counts.insert(batch_count);
  }
  EXPECT_GE(batch_counts.size(), 4U);
}

TEST_F(SymbolStoreTest, AStalledDiskShowsInTheBufferedBytes) {
  disk.stall_jobs(std::chrono::seconds(3));
  for (uint64_t tag = 1; tag <= 100; ++tag) write_symbol(kShape, tag, tag);
  EXPECT_FALSE(sync_store());
  EXPECT_GE(store->get_buffered_bytes(), 2 * 100 * kShape.symbol_bytes);
  wait_until_idle();
  EXPECT_EQ(store->get_buffered_bytes(), 0U);
}

TEST_F(SymbolStoreTest, AnImportThatExtendsAQueuedOneKeepsALaterWriteOfItsSymbols) {
  for (StripeId stripe = 0; stripe < 3; ++stripe) start_import(kShape, stripe, {stripe + 1}, [] {});
  write_symbol(kShape, 2, 50);
  start_import(kShape, 3, {4}, [] {});
  EXPECT_EQ(read_bucket_tags(kShape, 0).at(2), 50U);
  EXPECT_EQ(read_symbol(kShape, 2), 50U);
}

TEST_F(SymbolStoreTest, AReadErrorYieldsCorrupt) {
  write_synced_symbols(1, 1);
  wait_until_idle();
  disk.get_behavior().read_error_probability = 1;
  EXPECT_EQ(read_symbol(kShape, 1), kCorruptTag);
  disk.get_behavior().read_error_probability = 0;
  EXPECT_EQ(read_symbol(kShape, 1), 1U);
}

TEST_F(SymbolStoreTest, OnlyCachedReadsFillTheSymbolCache) {
  write_synced_symbols(1, 3);
  wait_until_idle();
  EXPECT_EQ(read_symbol(kShape, 1, ReadMode::kCached), 1U);
  EXPECT_EQ(read_symbol(kShape, 2, ReadMode::kBeforeWrite), 2U);
  EXPECT_EQ(read_symbol(kShape, 3, ReadMode::kFromDevice), 3U);
  disk.get_behavior().read_error_probability = 1;
  EXPECT_EQ(read_symbol(kShape, 1, ReadMode::kBeforeWrite), 1U);
  EXPECT_EQ(read_symbol(kShape, 2), kCorruptTag);
  EXPECT_EQ(read_symbol(kShape, 3), kCorruptTag);
}

TEST_F(SymbolStoreTest, ADeviceReadFindsDamageBehindTheSymbolCache) {
  write_synced_symbols(1, 1);
  wait_until_idle();
  EXPECT_EQ(read_symbol(kShape, 1), 1U);
  write_file(disk.list_files("symbols-").at(0), 0, Buffer(kBlockBytes));
  EXPECT_EQ(read_symbol(kShape, 1), 1U);
  EXPECT_EQ(read_symbol(kShape, 1, ReadMode::kFromDevice), kCorruptTag);
  EXPECT_EQ(read_symbol(kShape, 1), kCorruptTag);
}

TEST_F(SymbolStoreTest, ALostSlotWriteIsCorruptAndTheTagsSurviveItsRepair) {
  constexpr uint64_t kSlotsOffset = kShape.bucket_stripes * sizeof(uint64_t);
  disk.get_behavior().cache_miss_probability = 0;
  write_synced_symbols(1, 4);
  wait_until_idle();
  const std::string name = disk.list_files("symbols-").at(0);
  const Buffer old_slots = read_file(name, kSlotsOffset, kBlockBytes);
  write_synced_symbols(5, 5);
  wait_until_idle();
  write_file(name, kSlotsOffset, old_slots);
  EXPECT_EQ(read_symbol(kShape, 1), kCorruptTag);
  EXPECT_THAT(read_bucket_tags(kShape, 0), ElementsAre(4, 5, 2, 3));
  write_symbol(kShape, 1, 9);
  EXPECT_THAT(read_bucket_tags(kShape, 0), ElementsAre(4, 9, 2, 3));
}

TEST_F(SymbolStoreTest, AMisdirectedWriteIsCorrupt) {
  constexpr size_t kSlotBytes = 16 + kShape.symbol_bytes;
  write_synced_symbols(1, 4);
  wait_until_idle();
  const std::string name = disk.list_files("symbols-").at(0);
  write_file(name, 32, read_file(name, 32 + kSlotBytes, kSlotBytes));
  EXPECT_EQ(read_symbol(kShape, 0), kCorruptTag);
  EXPECT_EQ(read_symbol(kShape, 1), 1U);
}

TEST_F(SymbolStoreTest, DamageBeforeALaterBatchIsDataLoss) {
  write_synced_symbols(1, 3);
  write_file("log-0", 2 * kBlockBytes + 50, Buffer(8, std::byte{0xff}));
  const absl::Status status = reopen_store();
  EXPECT_TRUE(absl::IsDataLoss(status));
  EXPECT_THAT(std::string(status.message()), HasSubstr("log-0: batch 1 is damaged"));
}

TEST_F(SymbolStoreTest, ATornLastBatchIsDropped) {
  write_synced_symbols(1, 2);
  for (uint64_t tag = 3; tag < 8; ++tag) write_symbol(kShape, tag, tag);
  ASSERT_TRUE(sync_store());
  write_file("log-0", 3 * kBlockBytes + 512, Buffer(512));
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_THAT(observer.record_ids, ElementsAre(1, 2));
}

TEST_F(SymbolStoreTest, DamageToTheLastEntriesOfAnIdleLogIsDataLoss) {
  write_synced_symbols(1, 3);
  wait_until_idle();
  write_file("log-0", 3 * kBlockBytes, Buffer(kBlockBytes));
  EXPECT_TRUE(absl::IsDataLoss(reopen_store()));
}

TEST_F(SymbolStoreTest, ALogTruncatedAtAnyBatchBoundaryIsDataLoss) {
  write_synced_symbols(1, 40);
  const DiskSnapshot snapshot = disk.take_snapshot();
  for (uint64_t batch_count = 0; batch_count <= 40; ++batch_count) {
    disk.restore_snapshot(snapshot);
    restart_process();
    ASSERT_TRUE(
        files->open_file("log-0", OpenMode::kExisting).value()->truncate(batch_count * kBlockBytes).ok());
    EXPECT_TRUE(absl::IsDataLoss(reopen_store())) << batch_count;
  }
}

TEST_F(SymbolStoreTest, NoDamageToTheCheckpointOrLogFilesDropsChangesSilently) {
  write_synced_symbols(1, 3);
  ASSERT_TRUE(reopen_store().ok());
  write_synced_symbols(4, 6);
  const DiskSnapshot snapshot = disk.take_snapshot();
  size_t data_loss_count = 0;
  for (int round = 0; round < 100; ++round) {
    for (const auto& [damage_file, prefix] : {std::pair{&SimulatedDisk::flip_random_bit, "checkpoint"},
                                              {&SimulatedDisk::zero_random_range, "checkpoint"},
                                              {&SimulatedDisk::truncate_random_file, "checkpoint"},
                                              {&SimulatedDisk::remove_random_file, "checkpoint"},
                                              {&SimulatedDisk::truncate_random_file, "log-"},
                                              {&SimulatedDisk::remove_random_file, "log-"}}) {
      disk.restore_snapshot(snapshot);
      ASSERT_TRUE((disk.*damage_file)(prefix));
      const absl::Status status = reopen_store();  // Succeeds if only padding was damaged.
      data_loss_count += absl::IsDataLoss(status) ? 1 : 0;
      ASSERT_TRUE(absl::IsDataLoss(status) || (status.ok() && observer.record_ids.size() == 6)) << status;
    }
  }
  EXPECT_GE(data_loss_count, 500U);
}

TEST_F(SymbolStoreTest, AnUnknownFormatVersionIsRefusedAndKept) {
  Buffer header = read_file("checkpoint", 0, 48);
  header[12] = std::byte{4};
  wire::encode_into(header.data(), hash_bytes(Bytes(header).subspan(8)));
  write_file("checkpoint", 0, header);
  const absl::Status status = reopen_store();
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(std::string(status.message()), HasSubstr("format version 4"));
  EXPECT_EQ(read_file("checkpoint", 0, 48), header);
}

TEST_F(SymbolStoreTest, TheFilesOfADroppedTableAreRemovedEvenAfterACrash) {
  ASSERT_TRUE(import_symbols(kShape, 0, {1, 2}));
  disk.limit_operations(4);  // Enough to grow and write the log, but not to remove a file.
  store->drop_table(kShape.id);
  wait_until_idle();
  ASSERT_EQ(disk.list_files("symbols-").size(), 1U);
  ASSERT_TRUE(reopen_store().ok());
  wait_until_idle();
  EXPECT_THAT(disk.list_files("symbols-"), IsEmpty());
}

}  // namespace
}  // namespace batchstore
