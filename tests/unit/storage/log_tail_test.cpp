// After a crash, damage to the last log batch must not pass for a torn write if the two can differ.
#include "storage/file_names.h"
#include "unit/storage/store_fixture.h"

namespace batchstore {
namespace {

constexpr size_t kSectorBytes = 512;
constexpr TableShape kTailShape{2, 3000, 4, 1000};
constexpr uint64_t kTag = 7;

// The parameter is the number of checkpoints before the last batch. From 2 on, its file is a reused one.
class LogTailTest : public SymbolStoreTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // The last batch has 7 sectors, of which sectors 2 and 3 are zeros.
  void SetUp() override {
    SymbolStoreTest::SetUp();
    store->create_table(kTailShape);
    for (uint64_t generation = 0; generation < GetParam(); ++generation) {
      for (StripeId stripe = 4; stripe < 20; ++stripe) write_symbol(kTailShape, stripe, stripe);
      ASSERT_TRUE(import_symbols(kShape, 4 * generation, {1}));
      ASSERT_TRUE(sync_imports(kShape));
    }
    ASSERT_TRUE(sync_store());
    Buffer symbol = make_symbol(kTag, kTailShape.symbol_bytes);
    std::ranges::fill(MutableBytes(symbol).subspan(900, 1200), std::byte{0});
    store->write_symbol(kTailShape.id, 0, kTag, symbol, {});
    ASSERT_TRUE(sync_store());
    disk.lose_power();
    intact_disk_ = disk.take_snapshot();
  }

  // `offset` is relative to the last batch.
  absl::Status reopen_after_edit(uint64_t offset, size_t size, absl::FunctionRef<void(Buffer&)> edit_bytes) {
    disk.restore_snapshot(intact_disk_);
    restart_process();
    const std::string name = storage::get_log_name(GetParam());
    offset += storage::kLogHeaderBytes + kBlockBytes;
    Buffer bytes = read_file(name, offset, size);
    edit_bytes(bytes);
    write_file(name, offset, bytes);
    return reopen_store();
  }

 private:
  DiskSnapshot intact_disk_;
};

TEST_P(LogTailTest, AFlippedBitIsDataLoss) {
  for (uint64_t offset = 0; offset < 3080; offset += offset < 48 ? 1 : 101) {
    EXPECT_TRUE(
        absl::IsDataLoss(reopen_after_edit(offset, 1, [](Buffer& bytes) { bytes[0] ^= std::byte{1}; })))
        << "offset " << offset;
  }
}

TEST_P(LogTailTest, EverySubsetOfMissingSectorsIsATornWrite) {
  constexpr uint32_t kZeroSectorMask = 0b1100;
  for (uint32_t missing_mask = 0; missing_mask < 128; ++missing_mask) {
    const auto zero_sectors = [&](Buffer& bytes) {
      for (size_t offset = 0; offset < bytes.size(); ++offset) {
        if ((missing_mask >> (offset / kSectorBytes) & 1U) != 0) bytes[offset] = std::byte{0};
      }
    };
    ASSERT_EQ(reopen_after_edit(0, kBlockBytes, zero_sectors), absl::OkStatus());
    EXPECT_EQ(store->find_next_symbol(kTailShape.id, 0) == 0, (missing_mask & ~kZeroSectorMask) == 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Generations, LogTailTest, testing::Values(0, 1, 2, 3));

}  // namespace
}  // namespace batchstore
