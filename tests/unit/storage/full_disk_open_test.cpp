// Opening a store whose disk and reserve are exhausted.
#include "unit/storage/store_fixture.h"

namespace batchstore {
namespace {

class FullDiskOpenTest : public SymbolStoreTest {
 protected:
  // The symbols are only in the log, and their slots need space.
  void SetUp() override {
    SymbolStoreTest::SetUp();
    write_synced_symbols(1, 6);
    disk.lose_power();
    disk.get_behavior().capacity_bytes = 0;
  }

  void expect_logged_symbols() {
    for (uint64_t tag = 3; tag <= 6; ++tag)
      EXPECT_EQ(read_symbol(kShape, tag % 4, ReadMode::kFromDevice), tag);
  }
};

TEST_F(FullDiskOpenTest, ReadsWorkAndSyncsWaitForSpace) {
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  expect_logged_symbols();
  EXPECT_TRUE(store->lacks_log_space());
  write_symbol(kShape, 8, 8);
  EXPECT_FALSE(sync_store());
  disk.get_behavior() = {};
  ASSERT_TRUE(sync_store());
  expect_logged_symbols();
  disk.lose_power();
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  expect_logged_symbols();
  EXPECT_EQ(read_symbol(kShape, 8), 8U);
}

TEST_F(FullDiskOpenTest, SavesOfTheScrubPositionDoNotAccumulate) {
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  for (StripeId stripe = 1; stripe <= 200; ++stripe, events.run_for(kScrubPositionSaveInterval))
    store->set_scrub_position(kShape.id, stripe);
  uint64_t operation_count = 0;
  disk.set_operation_hook([&] { ++operation_count; });
  disk.get_behavior() = {};
  wait_until_idle();
  disk.set_operation_hook(nullptr);
  EXPECT_LT(operation_count, 200U);
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  EXPECT_EQ(store->find_scrub_position(kShape.id), 200U);
}

TEST_F(FullDiskOpenTest, APowerLossAtAnyOperationLosesNothing) {
  const DiskSnapshot snapshot = disk.take_snapshot();
  options.checkpoint_log_bytes = 16;  // A checkpoint starts before the open is complete.
  for (uint64_t operation_count = 0; operation_count < 80; ++operation_count) {
    disk.restore_snapshot(snapshot);
    disk.get_behavior().capacity_bytes = 0;
    ASSERT_EQ(reopen_store(), absl::OkStatus());
    for (StripeId stripe = 8; stripe < 12; ++stripe) write_symbol(kShape, stripe, stripe);
    EXPECT_FALSE(sync_store());
    disk.get_behavior() = {};
    disk.limit_operations(operation_count);
    const bool is_synced = sync_store();
    disk.lose_power();
    ASSERT_EQ(reopen_store(), absl::OkStatus());
    expect_logged_symbols();
    EXPECT_TRUE(!is_synced || read_symbol(kShape, 11) == 11);
  }
}

}  // namespace
}  // namespace batchstore
