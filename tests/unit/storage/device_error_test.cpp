// The store on a device that fails reads, or that differs from the page cache.
#include "storage/file_names.h"
#include "storage/posix_file.h"
#include "unit/storage/store_fixture.h"

namespace batchstore {
namespace {

class DeviceErrorTest : public SymbolStoreTest {
 protected:
  static constexpr TableShape kPackedShape{2, 1000, 64, 1000};

  // Writes the tag `stripe + 1` to each stripe, and restarts. Returns the name of the symbol file.
  std::string write_packed_symbols(StripeId stripe_count) {
    store->create_table(kPackedShape);
    for (StripeId stripe = 0; stripe < stripe_count; ++stripe) write_symbol(kPackedShape, stripe, stripe + 1);
    EXPECT_TRUE(sync_store());
    EXPECT_TRUE(reopen_store().ok());
    return disk.list_files("symbols-").at(0);
  }

  bool is_block_readable(const std::string& name, uint64_t block_index) {
    Buffer block(kBlockBytes);
    return files->open_file(name, OpenMode::kExisting).value()->read(block_index * kBlockBytes, block).ok();
  }
};

TEST_F(DeviceErrorTest, AWriteThatCannotReadItsIndexPageLosesNoSymbol) {
  write_packed_symbols(4);
  disk.get_behavior().read_error_probability = 1;
  write_symbol(kPackedShape, 0, 1);
  write_symbol(kPackedShape, 4, 5);  // Needs a larger page.
  disk.get_behavior().read_error_probability = 0;
  for (StripeId stripe = 0; stripe < 4; ++stripe) EXPECT_EQ(read_symbol(kPackedShape, stripe), stripe + 1);
}

TEST_F(DeviceErrorTest, AnIndexPageThatIsDamagedOnTheDeviceIsRewrittenFromThePageCache) {
  disk.zero_block_on_device(write_packed_symbols(2), 0);
  EXPECT_EQ(read_symbol(kPackedShape, 0, ReadMode::kFromDevice), kCorruptTag);
  wait_until_idle();
  EXPECT_EQ(read_symbol(kPackedShape, 0, ReadMode::kFromDevice), 1U);
}

TEST_F(DeviceErrorTest, AWriteReplacesAnUnreadableBlock) {
  disk.make_block_unreadable(write_packed_symbols(40), 0);
  write_symbol(kPackedShape, 1, 100);
  wait_until_idle();
  EXPECT_EQ(observer.failure, absl::OkStatus());
  EXPECT_EQ(read_symbol(kPackedShape, 1, ReadMode::kFromDevice), 100U);
  EXPECT_EQ(read_symbol(kPackedShape, 2), kCorruptTag);
  EXPECT_EQ(read_symbol(kPackedShape, 5), 6U);
}

TEST_F(DeviceErrorTest, ReplayReplacesTheOnlyBlockOfAFileIfItIsUnreadable) {
  const std::string name = write_packed_symbols(1);
  write_symbol(kPackedShape, 0, 100);
  ASSERT_TRUE(sync_store());
  disk.make_block_unreadable(name, 0);
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kPackedShape, 0), 100U);
}

TEST_F(DeviceErrorTest, NoBlockIsReplacedWhileTheWholeFileIsUnreadable) {
  const std::string name = write_packed_symbols(40);
  write_symbol(kPackedShape, 1, 100);
  for (uint64_t block_index = 0; block_index < 11; ++block_index)
    disk.make_block_unreadable(name, block_index);
  wait_until_idle();
  EXPECT_EQ(observer.failure, absl::OkStatus());
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_FALSE(is_block_readable(name, 0));
  disk.make_blocks_readable(name);
  for (StripeId stripe = 0; stripe < 40; ++stripe)
    EXPECT_EQ(read_symbol(kPackedShape, stripe), stripe == 1 ? 100 : stripe + 1);
}

TEST_F(DeviceErrorTest, WritesAndReplaysKeepTheOtherSymbolsOfAnUnreadableBlock) {
  const std::string name = write_packed_symbols(40);
  disk.make_block_unreadable(name, 0);
  write_symbol(kPackedShape, 1, 100);
  wait_until_idle();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {  // From the log, then the checkpoint.
    disk.lose_power();
    ASSERT_EQ(reopen_store(), absl::OkStatus());
    EXPECT_EQ(read_symbol(kPackedShape, 1, ReadMode::kFromDevice), 100U);
  }
  disk.make_blocks_readable(name);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    for (StripeId stripe = 0; stripe < 40; ++stripe)
      EXPECT_EQ(read_symbol(kPackedShape, stripe), stripe == 1 ? 100 : stripe + 1);
    ASSERT_EQ(reopen_store(), absl::OkStatus());
  }
}

TEST_F(DeviceErrorTest, AStoreWithDeferredWritesOpensWithoutDiskSpace) {
  const std::string name = write_packed_symbols(40);
  disk.make_block_unreadable(name, 0);
  write_symbol(kPackedShape, 1, 100);
  ASSERT_TRUE(sync_store());
  ASSERT_EQ(reopen_store(), absl::OkStatus());  // Moves the write from the log to the checkpoint.
  write_file(name, 0, Buffer(kBlockBytes));     // A hole, as in the copy of a deleted file.
  disk.get_behavior().capacity_bytes = 0;
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kPackedShape, 1), 100U);
  disk.get_behavior() = {};
  wait_until_idle();
  disk.lose_power();
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kPackedShape, 1), 100U);
}

TEST_F(DeviceErrorTest, AMergedWriteKeepsTheDeferredBytesInItsGap) {
  const std::string name = write_packed_symbols(40);
  disk.get_behavior().cache_miss_probability = 0;
  disk.make_block_unreadable(name, 0);
  write_symbol(kPackedShape, 1, 100);
  wait_until_idle();
  disk.make_blocks_readable(name);
  for (const StripeId stripe : {0, 2}) write_symbol(kPackedShape, stripe, 200);
  wait_until_idle();
  EXPECT_EQ(read_symbol(kPackedShape, 1, ReadMode::kFromDevice), 100U);
}

TEST_F(DeviceErrorTest, AnUnreadableBlockIsOverwrittenOnceAllItsSymbolsAreReplaced) {
  const std::string name = write_packed_symbols(40);
  disk.make_block_unreadable(name, 6);
  for (StripeId stripe = 20; stripe < 30; ++stripe) {
    write_symbol(kPackedShape, stripe, 100 + stripe);
    wait_until_idle();
  }
  EXPECT_TRUE(is_block_readable(name, 6));
  for (StripeId stripe = 20; stripe < 30; ++stripe)
    EXPECT_EQ(read_symbol(kPackedShape, stripe, ReadMode::kFromDevice), 100 + stripe);
}

TEST_F(DeviceErrorTest, APartlyUsedIndexPageInAnUnreadableBlockAcceptsWrites) {
  write_symbol(kShape, 8, 1);
  wait_until_idle();
  disk.make_block_unreadable(disk.list_files("symbols-").at(0), 0);
  ASSERT_TRUE(import_symbols(kShape, 0, {2, 3}));
  ASSERT_TRUE(sync_imports(kShape));
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  write_symbol(kShape, 0, 4);
  EXPECT_EQ(read_symbol(kShape, 0, ReadMode::kFromDevice), 4U);
  EXPECT_EQ(read_symbol(kShape, 1, ReadMode::kFromDevice), 3U);
}

TEST_F(DeviceErrorTest, TheCopyOfADeletedFileKeepsItsUnreadableBlock) {
  const std::string name = write_packed_symbols(40);
  const std::shared_ptr<File> deleted_file = files->open_file(name, OpenMode::kExisting).value();
  const Buffer block = read_file(name, 0, kBlockBytes);
  disk.make_block_unreadable(name, 0);
  ASSERT_TRUE(files->remove_file(name).ok());
  EXPECT_EQ(read_symbol(kPackedShape, 2, ReadMode::kFromDevice), kCorruptTag);
  wait_until_idle();
  write_symbol(kPackedShape, 1, 100);
  wait_until_idle();
  ASSERT_TRUE(deleted_file->write(0, block).ok());  // Ends the read errors.
  EXPECT_EQ(read_symbol(kPackedShape, 1), 100U);
  EXPECT_EQ(read_symbol(kPackedShape, 2), 3U);
}

TEST_F(DeviceErrorTest, AStoreWithTooManyUnreadableBlocksIsDamaged) {
  constexpr TableShape kLargeShape{3, 1000, 1, 100'000, /*is_dense=*/true};  // Four buckets per block.
  constexpr uint64_t kBlockCount = 2049;
  store->create_table(kLargeShape);
  write_symbol(kLargeShape, 4 * kBlockCount, 1);
  wait_until_idle();
  const std::string name = disk.list_files("symbols-").at(0);
  for (uint64_t block_index = 0; block_index < kBlockCount; ++block_index) {
    disk.make_block_unreadable(name, block_index);
    write_symbol(kLargeShape, 4 * block_index, 2);
  }
  wait_until_idle();
  EXPECT_THAT(std::string(observer.failure.message()), testing::HasSubstr("more than 2048 blocks"));
  EXPECT_TRUE(absl::IsDataLoss(reopen_store()));
  EXPECT_FALSE(is_block_readable(name, 0));
}

TEST_F(DeviceErrorTest, AStoreWithADefectiveLogBlockIsReplaced) {
  options.replaces_damaged_store = true;
  write_synced_symbols(1, 4);
  disk.make_block_unreadable(storage::get_log_name(0), 2);
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_TRUE(store->has_other_stores());
}

TEST_F(DeviceErrorTest, NoStoreIsReplacedWhileAllItsFilesAreUnreadable) {
  options.replaces_damaged_store = true;
  const std::vector<std::string> names = disk.list_files();
  for (const std::string& name : names) disk.make_block_unreadable(name, 0);
  EXPECT_TRUE(absl::IsUnavailable(reopen_store()));
  EXPECT_EQ(disk.list_files(), names);
}

TEST_F(DeviceErrorTest, OpeningAStoreWithoutItsSecondLogFileChangesNoSymbol) {
  write_synced_symbols(1, 12);
  ASSERT_TRUE(wait_for([&](Callback on_written) { store->flush(std::move(on_written)); }));
  restart_process();
  const std::string name = disk.list_files("symbols-").at(0);
  const Buffer expected = read_file(name, 0, kBlockBytes);
  ASSERT_TRUE(files->remove_file(storage::get_log_name(1)).ok());
  EXPECT_TRUE(absl::IsDataLoss(reopen_store()));
  EXPECT_TRUE(read_file(name, 0, kBlockBytes) == expected);
}

TEST_F(DeviceErrorTest, OpeningAStoreWithADamagedLogBatchChangesNoSymbol) {
  write_synced_symbols(1, 12);
  ASSERT_TRUE(wait_for([&](Callback on_written) { store->flush(std::move(on_written)); }));
  restart_process();
  const std::string name = disk.list_files("symbols-").at(0);
  const Buffer expected = read_file(name, 0, kBlockBytes);
  write_file(storage::get_log_name(0), 6 * kBlockBytes, Buffer(kBlockBytes));
  EXPECT_TRUE(absl::IsDataLoss(reopen_store()));
  EXPECT_TRUE(read_file(name, 0, kBlockBytes) == expected);
}

TEST(PosixErrorTest, AMediumErrorIsNoLackOfSpace) {
  errno = ENODATA;
  EXPECT_FALSE(absl::IsResourceExhausted(storage::make_errno_status("write", "log-0")));
  errno = EDQUOT;
  EXPECT_TRUE(absl::IsResourceExhausted(storage::make_errno_status("write", "log-0")));
}

TEST(PosixErrorTest, AnUnreadableFileIsDamaged) {
  const auto file = storage::open_posix_file("/proc/self/mem", OpenMode::kExisting);
  ASSERT_EQ(file.status(), absl::OkStatus());
  Buffer output(1);
  EXPECT_TRUE(absl::IsDataLoss((*file)->read(0, output)));  // Address 0 is unmapped, which gives EIO.
}

}  // namespace
}  // namespace batchstore
