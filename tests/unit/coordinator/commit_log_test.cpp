#include "coordinator/commit_log.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

constexpr RowKey kRow{7, 1, 3};

std::vector<Pin> list_pins(const CommitLog& log) {
  const std::vector<PlanItem> items = {{.stripe = 8}, {.stripe = kRow.stripe}};
  std::vector<Pin> pins;
  log.list_pins(std::vector<PlanTable>{{kRow.table}}, items, pins);
  return pins;
}

TEST(CommitLog, PinsTheNewestVersionUntilItIsStable) {
  CommitLog log(16, /*change_log_id=*/1);
  const CommitIndex first = log.append_commit({kRow, 0, 10}, {});
  const CommitIndex second = log.append_commit({kRow, 10, 11}, {});
  log.advance_stable_index(first);
  const std::vector<Pin> pins = list_pins(log);
  ASSERT_EQ(pins.size(), 1U);
  EXPECT_EQ(pins[0].item, 1U);
  EXPECT_EQ(pins[0].slot, kRow.slot);
  EXPECT_EQ(pins[0].version, 11U);
  log.advance_stable_index(second);
  EXPECT_TRUE(list_pins(log).empty());
}

TEST(CommitLog, ListsOnlyNewCommitsOfAHolder) {
  CommitLog log(16, /*change_log_id=*/1);
  PositionSet holders;
  holders.insert(4);
  const CommitIndex first = log.append_commit({kRow, 0, 10}, holders);
  log.append_commit({kRow, 10, 11}, holders);
  std::vector<CommitEntry> commits;
  log.list_commits(5, 0, commits);
  EXPECT_TRUE(commits.empty());
  log.list_commits(4, first, commits);
  ASSERT_EQ(commits.size(), 1U);
  EXPECT_EQ(commits[0].version, 11U);
}

TEST(CommitLog, ReportsAGapInTheChanges) {
  CommitLog log(2, /*change_log_id=*/1);
  for (Version version = 1; version <= 3; ++version) log.append_commit({kRow, version - 1, version}, {});
  std::vector<RowKey> rows;
  EXPECT_FALSE(log.get_changes().list_changes(0, rows));
  EXPECT_FALSE(log.get_changes().list_changes(4, rows));
  EXPECT_TRUE(log.get_changes().list_changes(1, rows));
  EXPECT_EQ(rows.size(), 2U);
}

}  // namespace
}  // namespace batchstore
