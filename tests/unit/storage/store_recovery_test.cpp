// Opening a directory whose files are missing, damaged, or of different ages.
#include "unit/storage/store_fixture.h"

namespace batchstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StoreRecoveryTest : public SymbolStoreTest {
 protected:
  // Leaves the tags 1 to 4 in the checkpoint and the symbol file, and 5 and 6 only in the log.
  void SetUp() override {
    SymbolStoreTest::SetUp();
    options.replaces_damaged_store = true;
    write_synced_symbols(1, 4);
    ASSERT_TRUE(reopen_store().ok());
    write_synced_symbols(5, 6);
    restart_process();
  }

  void rename_file(const std::string& old_name, const std::string& new_name) {
    restart_process();
    ASSERT_TRUE(files->rename_file(old_name, new_name).ok() && files->sync_directory().ok());
  }

  void expect_empty_replacement() {
    ASSERT_TRUE(reopen_store().ok());
    EXPECT_TRUE(store->has_other_stores());
    EXPECT_THAT(store->list_tables(), IsEmpty());
    EXPECT_THAT(observer.record_ids, IsEmpty());
  }

  std::vector<uint64_t> read_first_bucket() {
    return {read_symbol(kShape, 0), read_symbol(kShape, 1), read_symbol(kShape, 2), read_symbol(kShape, 3)};
  }
};

TEST_F(StoreRecoveryTest, RestoringAMissingOrUnparsableFileRestoresTheStore) {
  const DiskSnapshot snapshot = disk.take_snapshot();
  const std::string symbol_file = disk.list_files("symbols-").at(0);
  for (const std::string& name : std::vector<std::string>{"checkpoint", "log-0", "log-1", symbol_file}) {
    for (const Buffer& substitute : {Buffer(), Buffer(1), Buffer(100'000), make_symbol(7, 100'000)}) {
      if (name == symbol_file && !substitute.empty()) continue;
      SCOPED_TRACE(testing::Message() << name << " replaced by " << substitute.size() << " bytes");
      disk.restore_snapshot(snapshot);
      rename_file(name, name + ".moved");
      if (!substitute.empty()) write_file(name, 0, substitute);
      expect_empty_replacement();
      store->create_table(kShape);
      write_synced_symbols(11, 12);
      ASSERT_TRUE(reopen_store().ok());
      EXPECT_THAT(observer.record_ids, ElementsAre(11, 12));

      rename_file(name + ".moved", name);
      ASSERT_TRUE(reopen_store().ok());
      EXPECT_THAT(observer.record_ids, ElementsAre(1, 2, 3, 4, 5, 6));
      EXPECT_THAT(read_first_bucket(), ElementsAre(4, 5, 6, 3));
    }
  }
}

TEST_F(StoreRecoveryTest, AnInterruptedEraseKeepsTheReplacement) {
  rename_file("log-1", "unrelated");
  expect_empty_replacement();
  store->create_table(kShape);
  write_synced_symbols(11, 12);
  const DiskSnapshot snapshot = disk.take_snapshot();
  for (uint64_t round = 0; round < 200; ++round) {
    disk.restore_snapshot(snapshot);
    ASSERT_TRUE(reopen_store().ok());
    disk.limit_operations(round % 20);
    store->erase_other_stores();
    wait_until_idle();
    disk.lose_power();
    ASSERT_TRUE(reopen_store().ok());
    EXPECT_THAT(read_first_bucket(), ElementsAre(12, kAbsentTag, kAbsentTag, 11));
    if (store->has_other_stores()) store->erase_other_stores();
    wait_until_idle();
    EXPECT_THAT(disk.list_files(), ElementsAre("checkpoint.store1", "log-0.store1", "log-1.store1", "reserve",
                                               testing::EndsWith("-0.store1"), "unrelated"));
  }
}

TEST_F(StoreRecoveryTest, ACheckpointThatIsOlderThanTheLogIsDamage) {
  for (const bool restarts : {false, true}) {
    ASSERT_TRUE(reopen_store().ok());
    store->create_table(kShape);
    const std::string name = disk.list_files("checkpoint").back();
    const Buffer old_checkpoint = read_file(name, 0, 2 * kBlockBytes);
    write_synced_symbols(101, 200);
    wait_until_idle();  // Compacts the log, so that no batch shows the checkpoint's age.
    ASSERT_TRUE(!restarts || reopen_store().ok());
    write_file(name, 0, old_checkpoint);
    expect_empty_replacement();
  }
}

TEST_F(StoreRecoveryTest, ACheckpointFromBeforeASyncedImportIsDamage) {
  ASSERT_TRUE(reopen_store().ok());
  const Buffer old_checkpoint = read_file("checkpoint", 0, 2 * kBlockBytes);
  TableShape shape = kShape;
  ++shape.id;
  store->create_table(shape);
  ASSERT_TRUE(import_symbols(shape, 0, {1, 2}));
  ASSERT_TRUE(wait_for([&](Callback on_durable) { store->sync_imports(shape.id, std::move(on_durable)); }));
  write_file("checkpoint", 0, old_checkpoint);
  expect_empty_replacement();
}

// Each record id names the stripe that was written with it, so the records define the expected symbols.
TEST(MixedCopyTest, EverySymbolMatchesTheReplayedRecordsOrIsCorrupt) {
  constexpr uint64_t kStripeCount = 24;
  std::array<size_t, 2> corrupt_counts{};
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const TableShape shape{1, 1000, 8, kStripeCount, /*is_dense=*/seed % 2 == 0};
    StoreHarness harness(seed);
    harness.options.replaces_damaged_store = true;
    simulation::Random random(~seed);
    std::vector<DiskSnapshot> snapshots;
    uint64_t last_tag = 0;
    for (int round = 0; round < 6; ++round) {
      ASSERT_TRUE(harness.reopen_store().ok());
      harness.store->create_table(shape);
      std::array<uint64_t, kStripeCount> expected_tags{};
      for (const uint64_t tag : harness.observer.record_ids)
        expected_tags[mix_bits(tag) % kStripeCount] = tag;
      for (StripeId stripe = 0; stripe < kStripeCount; ++stripe) {
        const uint64_t tag = harness.read_symbol(shape, stripe);
        ASSERT_TRUE(tag == expected_tags[stripe] || tag == kCorruptTag) << "seed " << seed;
        corrupt_counts[seed % 2] += tag == kCorruptTag ? 1 : 0;
      }
      for (int copy = 0; copy < 2; ++copy) {
        for (uint64_t count = random.draw_element({3, 10, 200}); count > 0; --count) {
          ++last_tag;
          harness.write_symbol(shape, mix_bits(last_tag) % kStripeCount, last_tag);
        }
        harness.events.run_for(3 * storage::kIdleWriteDelay);
        snapshots.push_back(harness.disk.take_snapshot());
      }
      harness.disk.restore_mixed_snapshot(snapshots[random.draw_index(snapshots.size())]);
    }
  }
  EXPECT_THAT(corrupt_counts, testing::Each(testing::Gt(100U)));
}

}  // namespace
}  // namespace batchstore
