#include "coordinator/commit_log.h"

#include <gtest/gtest.h>

#include "coordinator/plan_state.h"
#include "unit/coordinator/position_range.h"

namespace batchstore {
namespace {

constexpr RowKey kRow{7, 1, 3};

class CommitLogTest : public testing::Test {
 protected:
  // Commits the versions from `first_version` up to `end_version` as one batch.
  CommitIndex commit_versions(Version first_version, Version end_version, const PositionSet& holders = {}) {
    std::vector<CommitEntry> commits;
    for (Version version = first_version; version < end_version; ++version)
      commits.push_back({kRow, version - 1, version});
    return log_.append_commits(commits, holders);
  }

  const PlanState& read_state() {
    PlanLog::Entries entries;
    plan_log_.take_entries(reader_, entries);
    for (const auto& entry : entries) state_.apply_entry(entry);
    return state_;
  }

  std::vector<Pin> list_pins() {
    const std::vector<PlanItem> items = {{.stripe = 8}, {.stripe = kRow.stripe}};
    std::vector<Pin> pins;
    read_state().pins.list_pins(std::vector<PlanTable>{{kRow.table}}, items, pins);
    return pins;
  }

  std::vector<Version> list_versions(Position position, CommitIndex index) const {
    std::vector<CommitEntry> commits;
    log_.list_commits(position, index, commits);
    std::vector<Version> versions;
    versions.reserve(commits.size());
    for (const CommitEntry& commit : commits) versions.push_back(commit.version);
    return versions;
  }

  PlanLog plan_log_;
  size_t reader_ = plan_log_.add_reader();
  CommitLog log_{plan_log_};
  PlanState state_{/*remembered_changes=*/2, /*change_log_id=*/1};
};

TEST_F(CommitLogTest, PinsTheNewestVersionUntilItIsStable) {
  const CommitIndex first = commit_versions(10, 11);
  const CommitIndex second = commit_versions(11, 12);
  log_.advance_stable_index(first);
  const std::vector<Pin> pins = list_pins();
  ASSERT_EQ(pins.size(), 1U);
  EXPECT_EQ(pins[0].item, 1U);
  EXPECT_EQ(pins[0].slot, kRow.slot);
  EXPECT_EQ(pins[0].version, 11U);
  log_.advance_stable_index(second);
  EXPECT_TRUE(list_pins().empty());
}

TEST_F(CommitLogTest, MakesABatchStableAsAWhole) {
  const CommitIndex first = commit_versions(1, 3);
  const CommitIndex second = commit_versions(3, 6, make_range(0, 1));
  log_.advance_stable_index(second - 1);
  EXPECT_EQ(log_.get_stable_index(), first);
  EXPECT_EQ(log_.get_unstable_count(), 3U);
  EXPECT_EQ(list_versions(0, 0), (std::vector<Version>{3, 4, 5}));
  EXPECT_EQ(list_pins().size(), 1U);
}

TEST_F(CommitLogTest, ListsOnlyNewCommitsOfAHolder) {
  constexpr uint64_t kEndVersion = 300;
  for (Version version = 1; version < kEndVersion; ++version) {
    const auto holder = static_cast<Position>(version % 3);
    commit_versions(version, version + 1, make_range(holder, holder + 1));  // Its index equals its version.
  }
  for (const uint64_t stable_index : {0, 63, 64, 130, 299}) {
    log_.advance_stable_index(stable_index);
    for (uint64_t index = 0; index < kEndVersion; ++index) {
      std::vector<Version> expected;
      for (Version version = std::max(index, stable_index) + 1; version < kEndVersion; ++version) {
        if (version % 3 == 1) expected.push_back(version);
      }
      ASSERT_EQ(list_versions(1, index), expected) << index << " " << stable_index;
      ASSERT_TRUE(list_versions(5, index).empty());
    }
  }
}

TEST_F(CommitLogTest, ReportsAGapInTheChanges) {
  commit_versions(1, 4);
  const ChangeLog& changes = read_state().changes;
  std::vector<RowKey> rows;
  EXPECT_FALSE(changes.list_changes(0, rows));
  EXPECT_FALSE(changes.list_changes(4, rows));
  EXPECT_TRUE(changes.list_changes(1, rows));
  EXPECT_EQ(rows.size(), 2U);
}

TEST_F(CommitLogTest, KeepsEntriesUntilEveryReaderHasTakenThem) {
  const size_t slow_reader = plan_log_.add_reader();
  commit_versions(1, 4);
  read_state();
  commit_versions(4, 5);
  EXPECT_EQ(plan_log_.get_lag(reader_), 1U);
  EXPECT_EQ(plan_log_.get_lag(slow_reader), 4U);
  PlanLog::Entries entries;
  plan_log_.take_entries(slow_reader, entries);
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(std::get<CommitBatch>(*entries[0]).get_last_index(), 3U);
  const std::weak_ptr<const PlanLog::Entry> last_entry = entries[1];
  entries.clear();
  log_.advance_stable_index(4);
  EXPECT_FALSE(last_entry.expired());
  EXPECT_EQ(read_state().commit_index, 4U);
  EXPECT_TRUE(last_entry.expired());
}

}  // namespace
}  // namespace batchstore
