// Mapped symbols, and writes that reach their slots before the log.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "unit/storage/store_fixture.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;

class StagedWriteTest : public SymbolStoreTest {
 protected:
  static constexpr TableShape kCreatedShape{2, 1000, 256, 4096};
  static constexpr TableShape kImportedShape{3, 1000, 256, 1024, /*is_dense=*/true};

  void SetUp() override {
    options = {
        .checkpoint_log_bytes = 4096, .cache_bytes = 0, .index_cache_bytes = 0, .slot_map_bytes = 1 << 20};
    observer.max_record_bytes = 1;
    SymbolStoreTest::SetUp();
    store->create_table(kCreatedShape);
    store->create_table(kImportedShape);
  }

  bool stage_symbol(const TableShape& shape, StripeId stripe, uint64_t tag) {
    return store->stage_symbol(shape.id, stripe, tag, make_symbol(tag, shape.symbol_bytes));
  }

  // Returns their number.
  uint64_t start_neighbor_reads() {
    uint64_t read_count = 0;
    while (store->start_neighbor_read()) ++read_count;
    return read_count;
  }

  void start_batch() {
    store->write_staged_symbols([this](const StagedSymbol& staged) {
      ++delivered_count_;
      if (!staged.is_current) return;
      EXPECT_TRUE(store->write_symbol(staged.table, staged.stripe, staged.tag, staged.symbol, {}));
    });
  }

  void write_batch() {
    const size_t delivered_count = delivered_count_;
    start_batch();
    ASSERT_TRUE(wait_until([&] { return delivered_count_ > delivered_count; }));
    ASSERT_TRUE(sync_store());
  }

  // Gives each stripe the tag `first_tag` + stripe.
  void rewrite_table(const TableShape& shape, uint64_t first_tag) {
    for (StripeId stripe = 0; stripe < shape.stripe_count; ++stripe)
      ASSERT_TRUE(stage_symbol(shape, stripe, first_tag + stripe));
    write_batch();
  }

  void expect_tags(const TableShape& shape, uint64_t first_tag) {
    for (StripeId stripe = 0; stripe < shape.stripe_count; ++stripe)
      ASSERT_EQ(read_symbol(shape, stripe), first_tag + stripe);
  }

  void import_table() {
    std::vector<uint64_t> tags(kImportedShape.bucket_stripes);
    for (StripeId first = 0; first < kImportedShape.stripe_count; first += tags.size()) {
      std::iota(tags.begin(), tags.end(), first + 1);
      ASSERT_TRUE(import_symbols(kImportedShape, first, tags));
    }
    ASSERT_TRUE(sync_imports(kImportedShape));
  }

  void reopen_after_power_loss() {
    disk.lose_power();
    ASSERT_TRUE(reopen_store().ok());
  }

  size_t delivered_count_ = 0;
};

TEST_F(StagedWriteTest, TheLogHasNoCopyOfAStagedSymbol) {
  options.checkpoint_log_bytes = 64 << 20;
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  rewrite_table(kCreatedShape, 1);
  EXPECT_LT(disk.get_file_bytes("log-"), kCreatedShape.stripe_count * kCreatedShape.symbol_bytes / 8);
  reopen_after_power_loss();
  expect_tags(kCreatedShape, 1);
}

TEST_F(StagedWriteTest, ASymbolIsInvisibleUntilItIsWritten) {
  write_symbol(kCreatedShape, 5, 1);
  ASSERT_TRUE(stage_symbol(kCreatedShape, 5, 2));
  store->write_staged_symbols([this](const StagedSymbol&) { ++delivered_count_; });
  wait_until_idle();
  EXPECT_EQ(delivered_count_, 1);
  EXPECT_EQ(read_symbol(kCreatedShape, 5), 1);
  reopen_after_power_loss();
  EXPECT_EQ(read_symbol(kCreatedShape, 5), 1);
}

TEST_F(StagedWriteTest, ALaterWriteOrDropOutdatesAStagedSymbol) {
  ASSERT_TRUE(stage_symbol(kCreatedShape, 5, 1));
  ASSERT_TRUE(stage_symbol(kCreatedShape, 6, 2));
  ASSERT_TRUE(stage_symbol(kCreatedShape, 6, 3));
  write_symbol(kCreatedShape, 5, 4);
  write_batch();
  EXPECT_EQ(read_symbol(kCreatedShape, 5), 4);
  EXPECT_EQ(read_symbol(kCreatedShape, 6), 2);
  ASSERT_TRUE(stage_symbol(kCreatedShape, 7, 5));
  store->drop_table(kCreatedShape.id);
  store->create_table(kCreatedShape);
  wait_until_idle();
  write_batch();
  EXPECT_EQ(read_symbol(kCreatedShape, 7), kAbsentTag);
  EXPECT_THAT(disk.list_files("symbols-"), testing::IsEmpty());
}

TEST_F(StagedWriteTest, ARewrittenSymbolTakesOneDeviceRead) {
  import_table();
  rewrite_table(kImportedShape, 5000);
  reopen_after_power_loss();
  disk.get_behavior().cache_miss_probability = 1;
  const uint64_t read_count = disk.get_device_read_count();
  expect_tags(kImportedShape, 5000);
  EXPECT_EQ(disk.get_device_read_count() - read_count, kImportedShape.stripe_count);
}

TEST_F(StagedWriteTest, CountsThePartlyOverwrittenBlocksThatThePageCacheLacks) {
  const auto count_reads = [&](double miss_probability, StripeId first_stripe) {
    disk.get_behavior().cache_miss_probability = miss_probability;
    for (StripeId stripe = first_stripe; stripe < first_stripe + 100; ++stripe)
      EXPECT_TRUE(stage_symbol(kCreatedShape, stripe, stripe + 1));
    const uint64_t read_count = start_neighbor_reads();
    write_batch();
    return read_count;
  };
  EXPECT_LE(count_reads(1, 0), 1);    // The file does not exist yet.
  EXPECT_EQ(count_reads(1, 100), 1);  // The first slot shares a block with the previous batch's last.
  EXPECT_EQ(count_reads(0, 200), 0);
}

TEST_F(StagedWriteTest, CountsTheBlocksBetweenReusedSlots) {
  const auto stage_most_stripes = [&](uint64_t first_tag) {
    for (StripeId stripe = 0; stripe < kImportedShape.stripe_count; ++stripe)
      ASSERT_TRUE(stripe % 8 == 0 || stage_symbol(kImportedShape, stripe, first_tag + stripe));
  };
  import_table();
  stage_most_stripes(5000);
  write_batch();
  reopen_after_power_loss();
  disk.get_behavior().cache_miss_probability = 1;
  stage_most_stripes(10000);
  const uint64_t live_slot_count = kImportedShape.stripe_count / 8;  // Each is in one or two blocks.
  EXPECT_THAT(start_neighbor_reads(),
              testing::AllOf(testing::Ge(live_slot_count), testing::Le(2 * live_slot_count)));
}

TEST_F(StagedWriteTest, RewritesReuseTheVacatedSlotsAcrossRestarts) {
  import_table();
  const uint64_t imported_bytes = disk.get_file_bytes("symbols-");
  for (uint64_t pass = 1; pass <= 12; ++pass) {
    rewrite_table(kImportedShape, pass * 5000);
    pass % 3 == 0 ? reopen_after_power_loss() : wait_until_idle();
    // The next checkpoint frees the slots.
    store->append_record(make_symbol(1, 1 << 20));
    wait_until_idle();
    expect_tags(kImportedShape, pass * 5000);
  }
  EXPECT_LE(disk.get_file_bytes("symbols-"), 2 * imported_bytes);
}

// The log has an image for the vacated slot, which a replay would write over its next symbol.
TEST_F(StagedWriteTest, ASlotIsNotReusedBeforeACheckpoint) {
  options.checkpoint_log_bytes = 64 << 20;
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  for (StripeId stripe = 0; stripe < kCreatedShape.stripe_count; ++stripe)
    write_symbol(kCreatedShape, stripe, 1);
  for (uint64_t pass = 1; pass <= 2; ++pass) rewrite_table(kCreatedShape, pass * 5000);
  reopen_after_power_loss();
  expect_tags(kCreatedShape, 10'000);
}

TEST_F(StagedWriteTest, ADiskWithoutSpareSpaceGetsNoFurtherSlots) {
  import_table();
  disk.get_behavior().capacity_bytes = 1 << 30;
  reopen_after_power_loss();
  const uint64_t imported_bytes = disk.get_file_bytes("symbols-");
  EXPECT_FALSE(stage_symbol(kImportedShape, 5, 9000));
  write_symbol(kImportedShape, 5, 9000);
  wait_until_idle();
  EXPECT_EQ(disk.get_file_bytes("symbols-"), imported_bytes);
  EXPECT_EQ(read_symbol(kImportedShape, 5, ReadMode::kFromDevice), 9000);
}

TEST_F(StagedWriteTest, ABatchThatFindsTheDiskFullIsLoggedInstead) {
  import_table();
  for (StripeId stripe = 0; stripe < 100; ++stripe) ASSERT_TRUE(stage_symbol(kImportedShape, stripe, 9000));
  disk.get_behavior().capacity_bytes = disk.get_allocated_bytes();
  write_batch();
  EXPECT_TRUE(observer.failure.ok());
  reopen_after_power_loss();
  for (StripeId stripe = 0; stripe < 100; ++stripe) ASSERT_EQ(read_symbol(kImportedShape, stripe), 9000);
}

TEST_F(StagedWriteTest, ABatchThatTimesOutIsLoggedInstead) {
  disk.get_behavior().write_job_delay = 60s;
  ASSERT_TRUE(stage_symbol(kCreatedShape, 5, 1));
  start_batch();
  events.run_for(kStagedWriteTimeout + 1ms);
  EXPECT_EQ(delivered_count_, 1);
  EXPECT_FALSE(stage_symbol(kCreatedShape, 6, 2));
  ASSERT_TRUE(sync_store());
  reopen_after_power_loss();
  EXPECT_EQ(read_symbol(kCreatedShape, 5), 1);
}

// The checkpoint has deferred bytes for a slot that is free.
TEST_F(StagedWriteTest, AReplayOfDeferredWritesDamagesNoStagedSymbol) {
  options.checkpoint_log_bytes = 64 << 20;
  for (StripeId stripe = 0; stripe < 10; ++stripe) write_symbol(kCreatedShape, stripe, 1);
  wait_until_idle();
  reopen_after_power_loss();
  const std::string name = disk.list_files("symbols-").at(0);
  disk.make_block_unreadable(name, 0);
  write_symbol(kCreatedShape, 0, 2);
  ASSERT_TRUE(stage_symbol(kCreatedShape, 0, 3));
  write_batch();
  wait_until_idle();
  disk.get_behavior().capacity_bytes = 1 << 30;
  reopen_after_power_loss();
  disk.make_blocks_readable(name);
  ASSERT_TRUE(stage_symbol(kCreatedShape, 20, 4));
  write_batch();
  reopen_after_power_loss();
  EXPECT_EQ(read_symbol(kCreatedShape, 0), 3);
  EXPECT_EQ(read_symbol(kCreatedShape, 20), 4);
}

TEST_F(StagedWriteTest, AFullSlotMapLeavesFurtherSymbolsToIndexPages) {
  options.slot_map_bytes = 1000;
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  for (StripeId stripe = 0; stripe < 256; ++stripe) write_symbol(kCreatedShape, stripe, stripe + 1);
  EXPECT_EQ(store->get_page_entries(kCreatedShape.id, 0).stripes.size(), 256 - 50);
  EXPECT_FALSE(stage_symbol(kCreatedShape, 256, 9000));
  EXPECT_TRUE(stage_symbol(kCreatedShape, 0, 9000));
  store->lose_tags(kCreatedShape.id, 0);
  EXPECT_EQ(read_symbol(kCreatedShape, 49), 50);
  EXPECT_EQ(read_symbol(kCreatedShape, 50), kCorruptTag);
}

TEST_F(StagedWriteTest, AReadThatOverlapsAMoveYieldsTheNewSymbol) {
  rewrite_table(kCreatedShape, 1);
  disk.get_behavior() = {.read_job_delay = 100ms, .cache_miss_probability = 1};
  uint64_t tag = 0;
  store->read_symbol(kCreatedShape.id, 5,
                     [&](SymbolState state, Bytes symbol) { tag = decode_symbol(state, symbol); });
  ASSERT_TRUE(stage_symbol(kCreatedShape, 5, 9000));
  write_batch();
  ASSERT_EQ(tag, 0);
  wait_until_idle();
  EXPECT_EQ(tag, 9000);
}

// A symbol that is not mapped moves too, if its packed bucket gets a new index page.
TEST_F(StagedWriteTest, AReadThatOverlapsTheLossOfItsTagYieldsTheNewSymbol) {
  options.slot_map_bytes = 0;
  options.index_cache_bytes = 1 << 20;
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  write_symbol(kCreatedShape, 5, 1);
  wait_until_idle();
  disk.get_behavior() = {.read_job_delay = 100ms, .cache_miss_probability = 1};
  uint64_t tag = 0;
  store->read_symbol(kCreatedShape.id, 5,
                     [&](SymbolState state, Bytes symbol) { tag = decode_symbol(state, symbol); });
  store->lose_tags(kCreatedShape.id, 0);
  write_symbol(kCreatedShape, 5, 2);
  wait_until_idle();
  EXPECT_EQ(tag, 2);
}

TEST_F(StagedWriteTest, AMissingFileOfExtraSlotsIsDataLoss) {
  rewrite_table(kCreatedShape, 1);
  reopen_after_power_loss();
  close_store();
  ASSERT_TRUE(disk.remove_random_file("symbols-"));
  EXPECT_TRUE(absl::IsDataLoss(reopen_store()));
}

// No checkpoint names the file, and the log has no copy of its symbols.
TEST_F(StagedWriteTest, AMissingFileThatOnlyTheLogNamesIsDataLossUntilItIsRestored) {
  options.checkpoint_log_bytes = 64 << 20;
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  rewrite_table(kCreatedShape, 1);
  ASSERT_EQ(observer.checkpoint_count, 0);
  restart_process();
  const std::string name = disk.list_files("symbols-").at(0);
  ASSERT_TRUE(files->rename_file(name, "moved").ok());
  ASSERT_TRUE(absl::IsDataLoss(reopen_store()));
  ASSERT_TRUE(files->rename_file("moved", name).ok());
  ASSERT_TRUE(reopen_store().ok());
  expect_tags(kCreatedShape, 1);
}

TEST_F(StagedWriteTest, TheFileOfADroppedTableIsNotMissing) {
  options.checkpoint_log_bytes = 64 << 20;
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  rewrite_table(kCreatedShape, 1);
  store->drop_table(kCreatedShape.id);
  ASSERT_TRUE(wait_until([&] { return disk.list_files("symbols-").empty(); }));
  ASSERT_EQ(observer.checkpoint_count, 0);
  reopen_after_power_loss();
}

// The first attempt writes deferred bytes to the checkpoint, and the second finds their block readable.
TEST_F(StagedWriteTest, ARetriedCheckpointWithDeferredWritesDamagesNoStagedSymbol) {
  options.checkpoint_log_bytes = 64 << 20;
  for (StripeId stripe = 0; stripe < 10; ++stripe) write_symbol(kCreatedShape, stripe, 1);
  wait_until_idle();
  reopen_after_power_loss();
  const std::string name = disk.list_files("symbols-").at(0);
  disk.make_block_unreadable(name, 0);
  write_symbol(kCreatedShape, 0, 2);
  ASSERT_TRUE(stage_symbol(kCreatedShape, 0, 3));
  write_batch();
  wait_until_idle();
  ASSERT_TRUE(import_symbols(kImportedShape, 0, {1}));
  // The installation must copy the deleted file, and lacks the space for that.
  bool is_removed = false;
  disk.set_operation_hook([&] {
    if (!is_removed) {
      is_removed = disk.remove_random_file("next-checkpoint");
    } else if (!disk.list_files("next-checkpoint").empty()) {
      disk.get_behavior().capacity_bytes = 0;
    }
  });
  ASSERT_FALSE(sync_imports(kImportedShape));
  disk.set_operation_hook(nullptr);
  disk.make_blocks_readable(name);
  disk.get_behavior().capacity_bytes = 1 << 30;  // Without spare space, the vacated slot is reused.
  store->get_space();
  events.run_for(1s);
  ASSERT_TRUE(stage_symbol(kCreatedShape, 20, 4));
  write_batch();
  reopen_after_power_loss();
  EXPECT_EQ(read_symbol(kCreatedShape, 0), 3);
  EXPECT_EQ(read_symbol(kCreatedShape, 20), 4);
}

// Expected to fail: one thread writes both, and a checkpoint has 16 bytes for each mapped symbol.
TEST_F(StagedWriteTest, ABatchDoesNotWaitForASlowCheckpoint) {
  ASSERT_TRUE(import_symbols(kImportedShape, 0, {1}));
  wait_until_idle();
  disk.get_behavior().write_job_delay = 5s;
  store->sync_imports(kImportedShape.id, [] {});
  events.run_for(100ms);
  disk.get_behavior().write_job_delay = {};
  ASSERT_TRUE(stage_symbol(kCreatedShape, 5, 1));
  start_batch();
  events.run_for(kStagedWriteTimeout / 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delivered_count_, 1), "delivered_count_");
  wait_until_idle();
  EXPECT_EQ(read_symbol(kCreatedShape, 5), 1);
}

// The log's limit follows the size of the slot map, and the drop starts a checkpoint.
TEST_F(StagedWriteTest, TheDropOfALargeMappedTableDoesNotBlockTheLog) {
  constexpr TableShape kSparseShape{4, 8, 1, 1 << 20};
  options.checkpoint_log_bytes = 16 << 20;
  options.slot_map_bytes = 512 << 20;
  ASSERT_TRUE(sync_store());
  ASSERT_TRUE(reopen_store().ok());
  store->create_table(kSparseShape);
  for (StripeId stripe = 0; stripe < 320'000; ++stripe)
    store->write_symbol(kSparseShape.id, stripe, 1, make_symbol(1, kSparseShape.symbol_bytes), {});
  const Buffer record = make_symbol(1, 1 << 20);
  while (disk.get_file_bytes("log-") < 100 << 20) {
    store->append_record(record);
    ASSERT_TRUE(sync_store());
  }
  ASSERT_EQ(observer.checkpoint_count, 0);
  disk.get_behavior().write_job_delay = 10s;
  store->drop_table(kSparseShape.id);
  ASSERT_TRUE(wait_until([&] { return observer.checkpoint_count == 1; }));
  EXPECT_FALSE(store->is_log_full());
  store->append_record(record);
  EXPECT_TRUE(sync_store());
  wait_until_idle();
  EXPECT_LT(disk.get_file_bytes("log-"), 4 << 20);
}

}  // namespace
}  // namespace batchstore
