// Release 0.5.0 refuses to start on an entry type that it lacks, unless a RequireCheckpointEntry has made it
// take the store for damaged before.
#include "storage/checkpoint_file.h"
#include "storage/file_names.h"
#include "unit/storage/store_fixture.h"

namespace batchstore::storage {
namespace {

constexpr size_t kReleasedEntryTypeCount = 12;

class RollbackTest : public SymbolStoreTest {
 protected:
  // Applies the rules of release 0.5.0 to the entries of the checkpoint and of the first log file.
  absl::Status replay_as_earlier_release() {
    const auto check_entry = [](const LogEntry& entry) {
      if (entry.index() >= kReleasedEntryTypeCount)
        return absl::FailedPreconditionError("unknown entry type");
      const auto* required = std::get_if<RequireCheckpointEntry>(&entry);
      return required != nullptr && required->generation > 0 ? absl::DataLossError("outdated checkpoint")
                                                             : absl::OkStatus();
    };
    SpaceReserve reserve(*files);
    const absl::StatusOr<CheckpointInfo> checkpoint = read_checkpoint(
        {*files, reserve, 0}, [&](uint64_t, Bytes payload) { return parse_entries(payload, check_entry); });
    if (!checkpoint.ok()) return checkpoint.status();
    const Buffer log = read_file(get_log_name(0), kLogHeaderBytes, disk.get_file_bytes(get_log_name(0)));
    return parse_log(log, checkpoint->log_start.position.cursor, kBlockBytes, check_entry);
  }
};

TEST_F(RollbackTest, AnOrdinaryStoreOpens) {
  write_synced_symbols(1, 4);
  EXPECT_EQ(replay_as_earlier_release(), absl::OkStatus());
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_EQ(replay_as_earlier_release(), absl::OkStatus());
}

TEST_F(RollbackTest, AStoreWithAnExtensionIsRebuilt) {
  options.merges_added_buckets = true;
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  write_symbol(kShape, kShape.stripe_count, 1);
  ASSERT_TRUE(sync_store());
  EXPECT_TRUE(absl::IsDataLoss(replay_as_earlier_release()));
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_TRUE(absl::IsDataLoss(replay_as_earlier_release()));
}

TEST_F(RollbackTest, AStoreWithDeferredWritesIsRebuilt) {
  write_synced_symbols(1, 4);
  wait_until_idle();
  disk.make_block_unreadable(disk.list_files("symbols-").at(0), 0);
  write_symbol(kShape, 8, 8);
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_TRUE(absl::IsDataLoss(replay_as_earlier_release()));
}

}  // namespace
}  // namespace batchstore::storage
