// The store on real files and threads.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <numeric>

#include "io/file_descriptor.h"
#include "storage/posix_file_system.h"
#include "unit/io/loop_fixture.h"
#include "unit/storage/store_harness.h"

namespace batchstore {
namespace {

constexpr TableShape kShape{1, 4240, 256, uint64_t{1} << 36U};

class PosixStoreTest : public LoopTest, public StoreDriver {
 protected:
  void SetUp() override { reopen_store(); }
  void TearDown() override { close_store(); }
  bool wait_until(const std::function<bool()>& condition) override { return run_until(condition); }

  void reopen_store() {
    close_store();
    files = open_posix_file_system(directory_, *loop_).value();
    ASSERT_EQ(open_store_on(*loop_), absl::OkStatus());
  }

  // Leaves out the reserve.
  uint64_t measure_disk_bytes() const {
    uint64_t disk_bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      if (entry.path().filename() == "reserve") continue;
      struct stat attributes {};
      if (::stat(entry.path().c_str(), &attributes) == 0) disk_bytes += attributes.st_blocks * 512;
    }
    return disk_bytes;
  }

  ScratchDirectory scratch_;
  std::filesystem::path directory_ = scratch_ / "parent" / "data %s $x";
};

TEST_F(PosixStoreTest, RefusesADirectoryThatIsInUse) {
  const absl::Status status = open_posix_file_system(directory_, *loop_).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr(directory_.string() + " is in use"));
}

TEST_F(PosixStoreTest, RefusesAPathThatIsAFile) {
  std::ofstream(scratch_ / "file") << "content";
  const absl::Status status = open_posix_file_system(scratch_ / "file", *loop_).status();
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("Not a directory"));
}

TEST_F(PosixStoreTest, TheLargestTableIsSparseAndUsesABoundedNumberOfFiles) {
  constexpr TableShape kLargeShape{2, 67'000, 256, uint64_t{1} << 36U, /*is_dense=*/true};
  options.max_open_files = 2;
  reopen_store();
  EXPECT_LT(measure_disk_bytes(), 64U << 10U);
  EXPECT_LE(std::filesystem::file_size(directory_ / "reserve"), 576U << 10U);
  store->create_table(kLargeShape);
  const std::vector<StripeId> stripes = {0, uint64_t{1} << 31U, uint64_t{1} << 35U,
                                         kLargeShape.stripe_count - 1};
  for (const StripeId stripe : stripes) write_symbol(kLargeShape, stripe, stripe + 1);
  ASSERT_TRUE(sync_store());
  reopen_store();
  for (const StripeId stripe : stripes) EXPECT_EQ(read_symbol(kLargeShape, stripe), stripe + 1);
  EXPECT_EQ(read_symbol(kLargeShape, 1), kAbsentTag);
  EXPECT_EQ(store->find_next_symbol(kLargeShape.id, 1), stripes[1]);
  EXPECT_LT(measure_disk_bytes(), 2U << 20U);
}

TEST_F(PosixStoreTest, ImportsSurviveARestartAndADropFreesTheirSpace) {
  store->create_table(kShape);
  std::vector<uint64_t> tags(kShape.bucket_stripes);
  std::iota(tags.begin(), tags.end(), 1);
  for (StripeId stripe = 0; stripe < 2048; stripe += 512) ASSERT_TRUE(import_symbols(kShape, stripe, tags));
  ASSERT_TRUE(sync_imports(kShape));
  reopen_store();
  EXPECT_EQ(store->get_symbol_count(), 1024U);
  EXPECT_EQ(read_bucket_tags(kShape, 6), tags);
  EXPECT_EQ(read_symbol(kShape, 512 + 255), 256U);
  EXPECT_GT(measure_disk_bytes(), 4U << 20U);
  store->drop_table(kShape.id);
  EXPECT_TRUE(run_until([&] { return measure_disk_bytes() < 1U << 20U; }));
}

TEST_F(PosixStoreTest, ReadsSeeTheNewestSymbolDuringFlushesAndCheckpoints) {
  options.checkpoint_log_bytes = 16U << 10U;
  reopen_store();
  store->create_table(kShape);
  std::array<uint64_t, 37> expected_tags{};
  for (uint64_t tag = 1; tag <= 600; ++tag) {
    write_symbol(kShape, tag % 37, expected_tags[tag % 37] = tag);
    ASSERT_EQ(read_symbol(kShape, tag * 7 % 37), expected_tags[tag * 7 % 37]);
    ASSERT_TRUE(tag % 10 != 0 || sync_store());
  }
  EXPECT_GT(observer.checkpoint_count, 0U);
  reopen_store();
  EXPECT_EQ(observer.record_ids.size(), 600U);
  for (StripeId stripe = 0; stripe < 37; ++stripe)
    EXPECT_EQ(read_symbol(kShape, stripe), expected_tags[stripe]);
}

TEST_F(PosixStoreTest, DeviceReadsSeeUnsyncedWritesUpToTheEndOfTheFile) {
  store->create_table(kShape);
  ASSERT_TRUE(import_symbols(kShape, 0, {1, 2, 3}));
  for (StripeId stripe = 0; stripe < 3; ++stripe) {
    EXPECT_EQ(read_symbol(kShape, stripe, ReadMode::kFromDevice), stripe + 1);
  }
}

TEST_F(PosixStoreTest, DirectReadsSeeTheNewestSymbolWhileItsPagesAreDirty) {
  options = {.checkpoint_log_bytes = 16U << 10U, .cache_bytes = 0, .hit_rate_window_reads = 1};
  reopen_store();
  store->create_table(kShape);
  std::vector<uint64_t> tags(kShape.bucket_stripes);
  std::iota(tags.begin(), tags.end(), 1);
  ASSERT_TRUE(import_symbols(kShape, 0, tags) && sync_imports(kShape));
  const std::string name = files->list_files().value().back();
  const FileDescriptor symbol_file(::open((directory_ / name).c_str(), O_RDONLY));
  for (StripeId stripe = 0; stripe < tags.size(); stripe += 4) {  // Makes the store detect evictions.
    ASSERT_EQ(::posix_fadvise(symbol_file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
    ASSERT_EQ(read_symbol(kShape, stripe), tags[stripe]);
  }
  const uint64_t initial_direct_count = get_probe_counter("storage.direct_read");
  for (StripeId stripe = 1; stripe < tags.size(); ++stripe) {
    ASSERT_EQ(read_symbol(kShape, stripe), tags[stripe]);
    write_symbol(kShape, stripe, tags[stripe] += 1000);
    ASSERT_TRUE(sync_store());
    ASSERT_EQ(read_symbol(kShape, stripe - 1), tags[stripe - 1]);
  }
  if (get_probe_counter("storage.direct_read") == initial_direct_count) {
    ASSERT_FALSE(files->supports_direct_reads(*files->open_file(name, OpenMode::kExisting).value()));
    GTEST_SKIP() << "the scratch directory's file system lacks direct I/O or RWF_NOWAIT";
  }
}

TEST_F(PosixStoreTest, ALogFileThatIsDeletedAgainAfterItsRestorationLosesNothing) {
  store->create_table(kShape);
  for (uint64_t tag = 1; tag <= 3; ++tag) {
    for (const char* name : {"log-0", "log-1"}) ASSERT_TRUE(std::filesystem::remove(directory_ / name));
    write_symbol(kShape, tag, tag);
    ASSERT_TRUE(sync_store()) << observer.failure;
  }
  reopen_store();
  for (uint64_t tag = 1; tag <= 3; ++tag) EXPECT_EQ(read_symbol(kShape, tag), tag);
}

TEST_F(PosixStoreTest, AnOpenFileDoesNotAccessAnotherFileThatTookItsName) {
  const std::shared_ptr<File> file = files->open_file("file", OpenMode::kCreate).value();
  ASSERT_TRUE(files->remove_file("file").ok());
  const std::shared_ptr<File> other_file = files->open_file("file", OpenMode::kCreate).value();
  const Buffer expected_content(kBlockBytes, std::byte{1});
  ASSERT_EQ(file->write_durably(0, expected_content), absl::OkStatus());
  EXPECT_EQ(other_file->get_size().value(), 0U);
  Buffer content(kBlockBytes);
  ASSERT_EQ(file->read_directly(0, content), absl::OkStatus());
  EXPECT_TRUE(content == expected_content);
}

TEST_F(PosixStoreTest, ARecreatedDataDirectoryFailsTheStore) {
  store->create_table(kShape);
  ASSERT_TRUE(sync_store());
  std::filesystem::rename(directory_, scratch_ / "moved");
  std::filesystem::create_directory(directory_);
  write_symbol(kShape, 1, 1);
  store->sync([] { ADD_FAILURE() << "the sync completed"; });
  EXPECT_TRUE(run_until([&] { return !observer.failure.ok(); }));
}

TEST_F(PosixStoreTest, AnEmptiedSymbolFileIsCorruptUntilRewritten) {
  store->create_table(kShape);
  ASSERT_TRUE(import_symbols(kShape, 0, {1, 2}) && sync_imports(kShape));
  const std::vector<std::string> names = files->list_files().value();
  for (const std::string& name : names) {
    if (name.starts_with("symbols-")) std::filesystem::resize_file(directory_ / name, 0);
  }
  reopen_store();
  EXPECT_EQ(read_symbol(kShape, 0), kCorruptTag);
  EXPECT_THAT(read_bucket_tags(kShape, 0), testing::IsEmpty());
  ASSERT_TRUE(import_symbols(kShape, 0, {4, 8}));
  EXPECT_EQ(read_symbol(kShape, 0), 4U);
  EXPECT_EQ(read_bucket_tags(kShape, 0).at(1), 8U);
  EXPECT_EQ(store->get_bucket_digest(kShape.id, 0), 12U);
}

}  // namespace
}  // namespace batchstore
