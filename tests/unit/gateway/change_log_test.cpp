#include "node/change_log.h"

#include <gmock/gmock.h>

namespace batchstore {
namespace {

using ::testing::ElementsAre;

// The change that ends at cursor c is of stripe c.
PlanBatch make_changes(uint64_t first_cursor, uint64_t cursor, uint64_t change_log_id = 1) {
  PlanBatch batch{.change_log_id = change_log_id, .cache_cursor = cursor};
  while (first_cursor < cursor) batch.changes.push_back({.stripe = ++first_cursor});
  return batch;
}

std::vector<StripeId> list_stripes(const ChangeLog& log, const std::vector<uint64_t>& request_cursors,
                                   ListedCursor& listed, Duration now = {}) {
  PlanBatch batch;
  for (const uint64_t cursor : request_cursors) batch.plans.push_back({.request_cursor = cursor});
  log.fill_batch(batch, listed, /*lists_whole_log=*/false, now);
  EXPECT_EQ(batch.cache_cursor, log.get_cursor());
  std::vector<StripeId> stripes;
  for (const RowKey& row : batch.changes) stripes.push_back(row.stripe);
  return stripes;
}

TEST(ChangeLogCopy, JoinsOverlappingLists) {
  ChangeLog log(4, 0);
  log.copy_changes(make_changes(0, 3));
  log.copy_changes(make_changes(1, 5));
  std::vector<RowKey> rows;
  EXPECT_FALSE(log.list_changes(0, rows));
  EXPECT_TRUE(log.list_changes(1, rows));
  EXPECT_EQ(rows, make_changes(1, 5).changes);
}

TEST(ChangeLogCopy, ForgetsWhatPrecedesAGapOrAnotherLog) {
  ChangeLog log(100, 0);
  log.copy_changes(make_changes(0, 3));
  log.copy_changes(make_changes(4, 6));
  EXPECT_EQ(log.get_first_cursor(), 4);
  log.copy_changes(make_changes(6, 7, /*change_log_id=*/2));
  EXPECT_EQ(log.get_first_cursor(), 6);
  EXPECT_EQ(log.get_id(), 2);
}

TEST(ChangeLogCopy, ListsEachChangeOncePerConnectionAndLog) {
  ChangeLog log(100, 0);
  ListedCursor listed;
  log.copy_changes(make_changes(1, 4));
  EXPECT_THAT(list_stripes(log, {3, 0, kNoCursor, 2}, listed), ElementsAre(3, 4));
  log.copy_changes(make_changes(4, 5));
  EXPECT_THAT(list_stripes(log, {2}, listed), ElementsAre(5));
  log.copy_changes(make_changes(0, 2, /*change_log_id=*/2));
  EXPECT_THAT(list_stripes(log, {0}, listed), ElementsAre(1, 2));
}

// The client's cache is always at most one change behind, because other clients share it.
TEST(ChangeLogCopy, ListsNothingWhileTheLogGrowsQuickly) {
  ChangeLog log(1600, 0);  // 100 changes per second, and 200 at once.
  ListedCursor listed;
  Duration now{};
  const auto list_after_one_second = [&](uint64_t change_count) {
    log.copy_changes(make_changes(log.get_cursor(), log.get_cursor() + change_count));
    return list_stripes(log, {log.get_cursor() - 1}, listed, now += std::chrono::seconds(1)).size();
  };
  for (int count = 0; count < 10; ++count) EXPECT_EQ(list_after_one_second(100), 1);
  EXPECT_EQ(list_after_one_second(150), 1);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(list_after_one_second(160), 0);
  EXPECT_EQ(list_after_one_second(100), 1);
}

}  // namespace
}  // namespace batchstore
