#include <gtest/gtest.h>

#include "server/delta_ledger.h"

namespace batchstore {
namespace {

constexpr RowKey kRow{.stripe = 3, .table = 1, .slot = 0};
constexpr Version kVersion = make_stamp(1, 1);
constexpr uint64_t kRequestId = 7;
constexpr CommitIndex kNextEpochIndex = make_stamp(2, 0);

// The ledger has committed and folded one write of kRow in epoch 1.
class WriteHistoryTest : public testing::Test {
 protected:
  WriteHistoryTest() {
    const Buffer delta(1);
    ledger_.add_prepared(
        {.epoch = 1, .row = kRow, .version = kVersion, .writes = {{kRequestId, kVersion}}, .delta = delta});
    ledger_.mark_committed({.row = kRow, .version = kVersion, .index = make_stamp(1, 1)});
    ledger_.erase_deltas([](const RowKey&, const Delta&) { return true; });
  }

  DeltaLedger ledger_{16};
};

TEST_F(WriteHistoryTest, ARepeatedCommitOfAFoldedDeltaForgetsNothing) {
  ledger_.mark_committed({.row = kRow, .version = kVersion, .index = kNextEpochIndex});
  EXPECT_EQ(ledger_.get_history().get_forgotten_index(), 0);
  EXPECT_EQ(ledger_.get_history().find_version(kRequestId), kVersion);
}

TEST_F(WriteHistoryTest, AMissingCommitOfAnotherRowWithTheSameVersionIsForgotten) {
  ledger_.mark_committed({.row = {.stripe = 4, .table = 1}, .version = kVersion, .index = kNextEpochIndex});
  EXPECT_EQ(ledger_.get_history().get_forgotten_index(), kNextEpochIndex);
}

TEST_F(WriteHistoryTest, AMissingCommitOfAnotherVersionIsForgotten) {
  ledger_.mark_committed({.row = kRow, .version = kVersion + 1, .index = kNextEpochIndex});
  EXPECT_EQ(ledger_.get_history().get_forgotten_index(), kNextEpochIndex);
}

TEST_F(WriteHistoryTest, ARepeatedCommitOfAnEvictedEntryIsForgotten) {
  for (uint32_t counter = 2; counter <= 17; ++counter) {
    ledger_.get_history().add_entry(
        {{kRequestId + counter, kVersion + counter}, make_stamp(1, counter), kRow});
  }
  ledger_.mark_committed({.row = kRow, .version = kVersion, .index = kNextEpochIndex});
  EXPECT_EQ(ledger_.get_history().get_forgotten_index(), kNextEpochIndex);
}

}  // namespace
}  // namespace batchstore
