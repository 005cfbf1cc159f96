#include <gtest/gtest.h>

#include "unit/cache/private_memory.h"

namespace batchstore::cache {
namespace {

class ChangeTrackerTest : public ::testing::Test {
 protected:
  static constexpr RowKey kRow{1};
  static constexpr RowKey kOtherRow{2};

  Stamp apply_reply(const PlanReply& reply, GroupId group = 0, uint32_t group_count = 2) {
    return tracker_.apply_reply(tracker_.get_view(group), reply, group_count);
  }
  bool is_valid(const RowKey& key, Stamp stamp) const {
    const ChangeView view = tracker_.get_view(0);
    return tracker_.get_unchanged_stamps(view, key).contains(stamp) && stamp >= view.gap_end;
  }

  std::unique_ptr<SharedSegment> segment_ = create_private_memory(ChangeTracker::get_memory_bytes(1024));
  ChangeTracker tracker_{segment_->get_memory()};
  Stamp first_stamp_ = apply_reply({.change_log_id = 7, .cache_cursor = 10});
};

TEST_F(ChangeTrackerTest, RepliesOfSeveralClientsApplyInAnyOrder) {
  const Stamp newer = apply_reply({.change_log_id = 7, .cache_cursor = 12, .changes = {kRow, kRow}});
  const Stamp older = apply_reply({.change_log_id = 7, .cache_cursor = 11, .changes = {kRow}});
  EXPECT_EQ(tracker_.get_view(0).get_cursor(), 12);
  EXPECT_TRUE(is_valid(kRow, newer));
  EXPECT_FALSE(is_valid(kRow, older));
  EXPECT_TRUE(is_valid(kOtherRow, first_stamp_));
}

TEST_F(ChangeTrackerTest, LateReplyOfAnEarlierLeaderNeitherFillsNorEmptiesTheCache) {
  const ChangeView paused_view = tracker_.get_view(0);
  const Stamp stamp = apply_reply({.change_log_id = 8, .cache_cursor = 3});
  EXPECT_EQ(tracker_.apply_reply(paused_view, {.change_log_id = 7, .cache_cursor = 10}, 2), 0);
  EXPECT_TRUE(is_valid(kRow, stamp));
  EXPECT_FALSE(is_valid(kRow, first_stamp_));
}

TEST_F(ChangeTrackerTest, ContinuedLogKeepsTheUnchangedRows) {
  apply_reply({.change_log_id = 8, .continues_change_log = true, .cache_cursor = 1, .changes = {kRow}});
  EXPECT_FALSE(is_valid(kRow, first_stamp_));
  EXPECT_TRUE(is_valid(kOtherRow, first_stamp_));
  apply_reply({.change_log_id = 9, .continues_change_log = true, .cache_cursor = 100});
  EXPECT_FALSE(is_valid(kOtherRow, first_stamp_));
}

TEST_F(ChangeTrackerTest, UnlistedChangesKeepTheGenerationButValidateNoOlderRow) {
  const Stamp stamp = apply_reply({.change_log_id = 7, .cache_cursor = 20, .changes = {kRow}});
  EXPECT_EQ(stamp, first_stamp_ + 10);
  EXPECT_FALSE(is_valid(kOtherRow, stamp - 2));
  EXPECT_TRUE(is_valid(kOtherRow, stamp - 1));
  EXPECT_FALSE(is_valid(kRow, stamp - 1));
}

TEST_F(ChangeTrackerTest, RestoreEndsTheGeneration) {
  const PlanReply reply{.change_log_id = 7, .cache_cursor = 11, .discard_cursor = 11};
  const Stamp stamp = apply_reply(reply);
  EXPECT_NE(get_generation(stamp), get_generation(first_stamp_));
  EXPECT_EQ(apply_reply(reply), stamp);
}

TEST_F(ChangeTrackerTest, ChangesOfAnotherGroupInvalidateNothing) {
  apply_reply({.change_log_id = 9}, /*group=*/1);
  PlanReply reply{.change_log_id = 9, .cache_cursor = 10'000};
  for (StripeId stripe = 0; stripe < reply.cache_cursor; ++stripe) reply.changes.push_back({stripe + 100});
  apply_reply(reply, /*group=*/1);
  EXPECT_TRUE(is_valid(kRow, first_stamp_));
}

TEST_F(ChangeTrackerTest, AddedGroupDoesNotReviveAChangedRow) {
  apply_reply({.change_log_id = 7, .cache_cursor = 11, .changes = {kRow}});
  const Stamp stamp = apply_reply({.change_log_id = 7, .cache_cursor = 11}, /*group=*/0, /*group_count=*/3);
  EXPECT_FALSE(is_valid(kRow, first_stamp_));
  EXPECT_TRUE(is_valid(kRow, stamp));
}

}  // namespace
}  // namespace batchstore::cache
