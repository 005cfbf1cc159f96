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
    prepare_delta({.row = kRow, .version = kVersion, .writes = {{kRequestId, kVersion}}}, 1);
    ledger_.mark_committed({.row = kRow, .version = kVersion, .index = kFirstIndex});
    mark_stable(kFirstIndex);
    store_version(kRow, kVersion);
  }

  void prepare_delta(RowDelta delta, Epoch epoch, bool may_be_absorbed = true) {
    delta.bytes = bytes_;
    ledger_.add_prepared({.epoch = epoch, .may_be_absorbed = may_be_absorbed, .deltas = {delta}});
  }
  void prepare_next_version(Epoch epoch) {
    prepare_delta({kRow, kVersion, kNextVersion, {{kRequestId + 1, kNextVersion}}}, epoch);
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

  const Buffer bytes_ = Buffer(1);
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
    ledger_.get_history().add_delta({kRow, make_stamp(1, counter)}, {}, make_stamp(1, counter));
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

TEST_F(DeltaLedgerTest, KeepsAllPendingDeltasUntilOneCommits) {
  const RowKey row{.stripe = 4, .table = 1};
  prepare_delta({row, 0, 5}, 1);
  prepare_delta({row, 0, 9}, 1);
  prepare_delta({row, 7, 8}, 1);  // The ledger has not received version 7.
  for (const Version version : {5, 8, 9}) EXPECT_TRUE(ledger_.find_delta({row, version})->is_pending());

  ledger_.mark_committed({.row = row, .version = 5, .index = kLaterIndex});
  prepare_delta({row, 0, 9}, 1);
  EXPECT_EQ(ledger_.find_delta({row, 9}), nullptr);
  EXPECT_NE(ledger_.find_delta({row, 8}), nullptr);
}

TEST_F(DeltaLedgerTest, TheDeltasOfOneRecordAdvanceSeparately) {
  const RowKey other{.stripe = 4, .table = 1};
  const Buffer other_bytes(2, std::byte{7});
  ledger_.add_prepared({.epoch = 1,
                        .deltas = {{kRow, kVersion, kNextVersion, {{kRequestId + 1, kNextVersion}}, bytes_},
                                   {other, 0, kNextVersion, {{kRequestId + 2, kNextVersion}}, other_bytes}}});
  commit_next_version(kLaterIndex);
  mark_stable(kLaterIndex);
  store_version(kRow, kNextVersion);
  EXPECT_EQ(ledger_.find_delta({kRow, kNextVersion}), nullptr);
  EXPECT_EQ(ledger_.get_history().find_version(kRequestId + 2), std::nullopt);

  ledger_.mark_committed({.row = other, .version = kNextVersion, .index = kLaterIndex + 1});
  mark_stable(kLaterIndex + 1);
  const Delta& delta = *ledger_.find_delta({other, kNextVersion});
  EXPECT_TRUE(delta.is_stable());
  EXPECT_TRUE(std::ranges::equal(delta.bytes, other_bytes));
  EXPECT_EQ(ledger_.get_history().find_version(kRequestId + 2), kNextVersion);
}

// Otherwise get_retained_bytes would not limit the memory while a popular row awaits its repair.
TEST_F(DeltaLedgerTest, ARowThatCannotFoldKeepsNoMemoryOfOtherRows) {
  constexpr uint32_t kRecordCount = 10;
  constexpr StripeId kRowCount = 100;
  CommitIndex index = kLaterIndex;
  for (uint32_t counter = 1; counter <= kRecordCount; ++counter) {
    const Version version = kVersion + counter;
    const Buffer bytes(256, static_cast<std::byte>(counter));
    PrepareRecord record{.epoch = 1};
    for (StripeId stripe = 0; stripe < kRowCount; ++stripe)
      record.deltas.push_back({{stripe, kRow.table}, version - 1, version, {{counter, version}}, bytes});
    ledger_.add_prepared(record);
    for (const RowDelta& delta : record.deltas)
      ledger_.mark_committed({delta.row, delta.base_version, version, ++index});
    mark_stable(index);
    for (const RowDelta& delta : record.deltas) {
      if (delta.row != kRow) store_version(delta.row, version);
    }
    ledger_.finish_fold(get_stripe_key(kRow), {});
  }
  const DeltaLedger::Capture capture = ledger_.capture_deltas();
  size_t allocated_count = 0;
  for (const auto& batch : capture.batches) allocated_count += batch->deltas.size();
  EXPECT_EQ(allocated_count, kRecordCount);
  for (uint32_t counter = 1; counter <= kRecordCount; ++counter) {
    const Delta& delta = *ledger_.find_delta({kRow, kVersion + counter});
    EXPECT_TRUE(delta.is_stable());
    EXPECT_TRUE(std::ranges::equal(delta.bytes, Buffer(256, static_cast<std::byte>(counter))));
    EXPECT_EQ(delta.writes.front().request_id, counter);
  }
  store_version(kRow, kVersion + kRecordCount);
  EXPECT_EQ(ledger_.get_retained_bytes(), 0);
}

TEST_F(DeltaLedgerTest, YieldsAnImageOnlyIfItIsCommittedAndTheStoredSymbolLacksIt) {
  const RowKey other{.stripe = 4, .table = 1};
  for (const RowKey& row : {kRow, other}) {
    prepare_delta({.row = row, .base_version = kVersion, .version = kNextVersion, .is_image = true}, 1,
                  /*may_be_absorbed=*/row == other);
    EXPECT_TRUE(ledger_.find_newest_image(row).empty());
    ledger_.mark_committed({row, kVersion, kNextVersion, kLaterIndex});
  }
  EXPECT_EQ(ledger_.find_newest_image(kRow).size(), 1);
  EXPECT_TRUE(ledger_.find_newest_image(other).empty());
  store_version(kRow, kNextVersion + 1);
  EXPECT_TRUE(ledger_.find_newest_image(kRow).empty());
}

TEST_F(DeltaLedgerTest, ACaptureKeepsADeltaThatIsFoldedMeanwhile) {
  prepare_next_version(/*epoch=*/1);
  const DeltaLedger::Capture capture = ledger_.capture_deltas();
  commit_next_version(kLaterIndex);
  mark_stable(kLaterIndex);
  store_version(kRow, kNextVersion);
  EXPECT_TRUE(ledger_.capture_deltas().batches.empty());
  std::vector<DeltaRecord> records;
  capture.visit_records([&](const DeltaRecord& record) { records.push_back(record); });
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].delta.row, kRow);
  EXPECT_EQ(records[0].progress.commit_state, CommitState::kPending);
  EXPECT_TRUE(std::ranges::equal(records[0].delta.bytes, bytes_));
}

}  // namespace
}  // namespace batchstore
