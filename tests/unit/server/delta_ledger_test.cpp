#include "server/state/delta_ledger.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

constexpr RowKey kRow{.stripe = 3, .table = 1, .slot = 0};
constexpr Version kVersion = make_stamp(1, 1);
constexpr Version kNextVersion = make_stamp(1, 2);
constexpr uint64_t kRequestId = 7;
constexpr CommitIndex kFirstIndex = make_stamp(1, 1);
constexpr CommitIndex kLaterIndex = make_stamp(2, 1);

// The ledger has committed and folded one write of kRow in epoch 1.
class DeltaLedgerTest : public testing::Test {
 protected:
  DeltaLedgerTest() {
    ledger_.add_prepared(kRow, {.version = kVersion,
                                .prepare_epoch = 1,
                                .bytes = SharedBytes(Buffer(1)),
                                .writes = {{kRequestId, kVersion}}});
    ledger_.mark_committed({.row = kRow, .version = kVersion, .index = kFirstIndex});
    mark_stable(kFirstIndex);
    store_version(kRow, kVersion);
  }

  void prepare_next_version(Epoch epoch) {
    ledger_.add_prepared(kRow, {.base_version = kVersion,
                                .version = kNextVersion,
                                .prepare_epoch = epoch,
                                .bytes = SharedBytes(Buffer(1)),
                                .writes = {{kRequestId + 1, kNextVersion}}});
  }
  void commit_next_version(CommitIndex index) {
    ledger_.mark_committed({.row = kRow, .base_version = kVersion, .version = kNextVersion, .index = index});
  }
  void mark_stable(CommitIndex index) {
    ledger_.mark_stable(index, {}, [](const RowKey&) { return false; });
  }
  void store_version(const RowKey& row, Version version) {
    ledger_.absorb_versions(get_stripe_key(row), {&version, 1});
  }

  DeltaLedger ledger_{16};
};

TEST_F(DeltaLedgerTest, IgnoresARepeatedCommitOfAFoldedDelta) {
  ledger_.mark_committed({.row = kRow, .version = kVersion, .index = kLaterIndex});
  EXPECT_EQ(ledger_.get_retained_bytes(), 0);
  EXPECT_EQ(ledger_.get_retired_index(), kFirstIndex);
  EXPECT_EQ(ledger_.get_history().get_truncated_index(), 0);
  EXPECT_EQ(ledger_.get_history().find_version(kRequestId), kVersion);
}

TEST_F(DeltaLedgerTest, MissesTheCommitOfAnotherRowWithTheSameVersion) {
  const RowKey other{.stripe = 4, .table = 1};
  ledger_.mark_committed({.row = other, .version = kVersion, .index = kLaterIndex});
  EXPECT_TRUE(ledger_.has_missing_delta(other));
  EXPECT_FALSE(ledger_.has_missing_delta(kRow));
}

TEST_F(DeltaLedgerTest, MissesARepeatedCommitThatTheHistoryNoLongerHas) {
  for (uint32_t counter = 2; counter <= 17; ++counter) {
    ledger_.get_history().add_entry(
        {{kRequestId + counter, make_stamp(1, counter)}, make_stamp(1, counter), kRow});
  }
  ledger_.mark_committed({.row = kRow, .version = kVersion, .index = kLaterIndex});
  EXPECT_TRUE(ledger_.has_missing_delta(kRow));
}

TEST_F(DeltaLedgerTest, RecordsTheRequestIdsOfAFetchedDelta) {
  commit_next_version(kLaterIndex);
  ASSERT_EQ(ledger_.get_missing_commits().size(), 1);
  prepare_next_version(/*epoch=*/0);
  EXPECT_TRUE(ledger_.get_missing_commits().empty());
  EXPECT_EQ(ledger_.get_history().find_version(kRequestId + 1), kNextVersion);
  EXPECT_EQ(ledger_.get_history().get_truncated_index(), 0);
}

TEST_F(DeltaLedgerTest, TruncatesTheHistoryIfAMissingDeltaIsDecoded) {
  commit_next_version(kLaterIndex);
  store_version(kRow, kNextVersion);
  EXPECT_TRUE(ledger_.get_missing_commits().empty());
  EXPECT_EQ(ledger_.get_history().get_truncated_index(), kLaterIndex);
}

TEST_F(DeltaLedgerTest, KeepsTheBytesOfAnAbsorbedDeltaUntilItIsStable) {
  prepare_next_version(/*epoch=*/1);
  store_version(kRow, kNextVersion);
  commit_next_version(kLaterIndex);
  EXPECT_EQ(ledger_.find_delta({kRow, kNextVersion})->bytes.size(), 1);
  mark_stable(kLaterIndex);
  EXPECT_EQ(ledger_.get_retained_bytes(), 0);
}

TEST_F(DeltaLedgerTest, MakesARepeatedCommitStableOnlyWithItsLastIndex) {
  prepare_next_version(/*epoch=*/1);
  commit_next_version(make_stamp(1, 2));
  commit_next_version(kLaterIndex);
  mark_stable(make_stamp(2, 0));
  const Delta& delta = *ledger_.find_delta({kRow, kNextVersion});
  EXPECT_FALSE(delta.is_stable());
  EXPECT_EQ(delta.first_index, make_stamp(1, 2));
}

TEST_F(DeltaLedgerTest, ErasesAPendingDeltaOnlyIfItsEpochIsSettledAndItsRowOpen) {
  prepare_next_version(/*epoch=*/2);
  ledger_.erase_aborted_deltas(2, [](const RowKey&) { return true; });
  ledger_.erase_aborted_deltas(3, [](const RowKey&) { return false; });
  EXPECT_NE(ledger_.get_retained_bytes(), 0);
  ledger_.erase_aborted_deltas(3, [](const RowKey&) { return true; });
  EXPECT_EQ(ledger_.get_retained_bytes(), 0);
}

TEST_F(DeltaLedgerTest, ACopyOfTheChainsKeepsADeltaThatIsFoldedMeanwhile) {
  prepare_next_version(/*epoch=*/1);
  const CopyOnWriteArray<DeltaLedger::RowChain> chains = ledger_.get_chains();
  commit_next_version(kLaterIndex);
  mark_stable(kLaterIndex);
  store_version(kRow, kNextVersion);
  EXPECT_EQ(ledger_.get_chains().size(), 0);
  EXPECT_EQ(chains[0].row, kRow);
  ASSERT_EQ(chains[0].chain.deltas.size(), 1);
  EXPECT_TRUE(chains[0].chain.deltas[0].is_pending());
  EXPECT_EQ(chains[0].chain.deltas[0].bytes.size(), 1);
}

}  // namespace
}  // namespace batchstore
