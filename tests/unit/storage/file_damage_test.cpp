// Damage that the checksums alone do not reveal.
#include "storage/file_names.h"
#include "unit/storage/store_fixture.h"

namespace batchstore {
namespace {

class FileDamageTest : public SymbolStoreTest {
 protected:
  bool flush_store() {
    return wait_for([&](Callback on_written) { store->flush(std::move(on_written)); });
  }
};

TEST_F(FileDamageTest, AScrubRestoresASymbolFileThatWasDeletedWhileOpen) {
  write_synced_symbols(1, 2);
  ASSERT_TRUE(reopen_store().ok());
  ASSERT_TRUE(disk.remove_random_file("symbols-"));
  EXPECT_EQ(read_symbol(kShape, 1, ReadMode::kFromDevice), 1U);
  ASSERT_TRUE(flush_store());
  disk.lose_power();
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kShape, 2), 2U);
}

TEST_F(FileDamageTest, ReadErrorsDoNotFailTheRestorationOfADeletedFile) {
  for (const StripeId stripe : {1, 500}) write_symbol(kShape, stripe, stripe);
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  disk.make_block_unreadable(disk.list_files("symbols-").at(0), 0);
  ASSERT_TRUE(disk.remove_random_file("symbols-"));
  for (const double probability : {1.0, 0.0}) {
    disk.get_behavior().read_error_probability = probability;
    EXPECT_EQ(read_symbol(kShape, 1, ReadMode::kFromDevice), kCorruptTag);
    wait_until_idle();
  }
  ASSERT_EQ(observer.failure, absl::OkStatus());
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kShape, 500), 500U);
}

TEST_F(FileDamageTest, ASyncAfterTheDeletionOfALogFileIsDurable) {
  for (const uint64_t file_index : {0, 1}) {
    write_synced_symbols(1, 2);
    ASSERT_TRUE(disk.remove_random_file(storage::get_log_name(file_index)));
    write_synced_symbols(3 + file_index, 3 + file_index);
    disk.lose_power();
    ASSERT_EQ(reopen_store(), absl::OkStatus());
    for (uint64_t tag = 1; tag <= 3 + file_index; ++tag) EXPECT_EQ(read_symbol(kShape, tag % 4), tag);
  }
}

TEST_F(FileDamageTest, AReplacedLogFileFailsTheStoreAndIsNotOverwritten) {
  const std::string name = storage::get_log_name(0);
  const Buffer content = make_symbol(1, kBlockBytes);
  ASSERT_TRUE(disk.remove_random_file(name));
  write_file(name, 0, content);
  write_symbol(kShape, 1, 1);
  EXPECT_FALSE(sync_store());
  EXPECT_TRUE(absl::IsFailedPrecondition(observer.failure));
  EXPECT_TRUE(read_file(name, 0, kBlockBytes) == content);
}

TEST_F(FileDamageTest, AnIdleStoreRestoresAllItsDeletedFiles) {
  write_synced_symbols(1, 2);
  wait_until_idle();
  for (const std::string& name : disk.list_files()) ASSERT_TRUE(files->remove_file(name).ok());
  ASSERT_TRUE(files->sync_directory().ok());
  store->get_space();
  wait_until_idle();
  disk.lose_power();
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(read_symbol(kShape, 2), 2U);
}

TEST_F(FileDamageTest, ASecondDeletionAtAnyOperationOfTheRestorationLosesNothing) {
  constexpr TableShape kDroppedShape{2, 100, 4, 1000, /*is_dense=*/true};
  const auto remove_all_files = [&] {
    for (const std::string& name : disk.list_files()) ASSERT_TRUE(files->remove_file(name).ok());
  };
  for (uint64_t deletion_index = 1, operation_count = 1; operation_count >= deletion_index - 1;
       ++deletion_index) {
    SCOPED_TRACE(deletion_index);
    write_synced_symbols(deletion_index, deletion_index);
    store->create_table(kDroppedShape);
    write_symbol(kDroppedShape, 0, 1);
    wait_until_idle();
    ASSERT_TRUE(flush_store());
    remove_all_files();
    operation_count = 0;
    disk.set_operation_hook([&] {
      if (++operation_count == deletion_index) remove_all_files();
    });
    store->get_space();
    store->drop_table(kDroppedShape.id);
    wait_until_idle();
    disk.set_operation_hook(nullptr);
    store->get_space();
    wait_until_idle();
    ASSERT_EQ(observer.failure, absl::OkStatus());
    disk.lose_power();
    ASSERT_EQ(reopen_store(), absl::OkStatus());
    ASSERT_EQ(read_symbol(kShape, deletion_index % 4), deletion_index);
  }
}

TEST_F(FileDamageTest, DamageToTheLastEntriesAfterAFlushIsNoTornWrite) {
  write_synced_symbols(1, 2);
  ASSERT_TRUE(flush_store());
  restart_process();
  write_file(storage::get_log_name(0), storage::kLogHeaderBytes + kBlockBytes, Buffer(kBlockBytes));
  EXPECT_TRUE(absl::IsDataLoss(reopen_store()));
}

}  // namespace
}  // namespace batchstore
