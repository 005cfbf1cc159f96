#include "server/membership/follower_state.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

class FollowerStateTest : public testing::Test {
 protected:
  FollowerStateTest() { state_.apply_fence(/*connection=*/1, /*epoch=*/5, /*has_rejoined=*/false); }

  void follow_leader(Epoch settled_epoch, const WriteAdmission& writes = {}) {
    state_.apply_heartbeat({.log = {.settled_epoch = settled_epoch}, .writes = writes}, MemberState::kInSync);
  }

  FollowerState state_;
  TableDirectory tables_{make_layout("simplex7", 0).value(), 0};
};

TEST_F(FollowerStateTest, ServesFromItsFirstLogUpdateUntilItRejoins) {
  EXPECT_FALSE(state_.is_serving());
  follow_leader(5);
  state_.apply_fence(2, 6, /*has_rejoined=*/false);
  EXPECT_TRUE(state_.is_serving());
  state_.apply_fence(2, 7, /*has_rejoined=*/true);
  EXPECT_FALSE(state_.is_serving());
}

TEST_F(FollowerStateTest, EndsEarlierEpochsWhenACommitAfterTheirSettlingIsStable) {
  const auto apply_log = [&](Epoch settled_epoch, uint32_t commit_count, CommitIndex stable_index) {
    const LogUpdate log{.commit_index = make_stamp(5, commit_count),
                        .stable_index = stable_index,
                        .settled_epoch = settled_epoch};
    state_.apply_heartbeat({.epoch = 5, .log = log}, MemberState::kInSync);
    return state_.has_ended_earlier_epochs();
  };
  EXPECT_FALSE(apply_log(5, 1, make_stamp(4, 9)));  // Another server may have closed rows.
  EXPECT_FALSE(apply_log(5, 3, make_stamp(5, 2)));
  EXPECT_FALSE(apply_log(5, 4, make_stamp(5, 3)));
  EXPECT_TRUE(apply_log(5, 5, make_stamp(5, 4)));
  state_.apply_fence(1, 5, /*has_rejoined=*/false);
  EXPECT_FALSE(state_.has_ended_earlier_epochs());
  EXPECT_FALSE(apply_log(4, 6, make_stamp(5, 6)));
  EXPECT_FALSE(apply_log(4, 7, make_stamp(5, 7)));
}

TEST_F(FollowerStateTest, AbortsASettledEpochOnlyIfNoRowIsClosed) {
  follow_leader(5, {.undecided_rows = {{.table = 1}}});
  EXPECT_EQ(state_.get_aborted_epoch(), 0);
  follow_leader(5);
  EXPECT_EQ(state_.get_aborted_epoch(), 5);
}

TEST_F(FollowerStateTest, ClosesAllRowsFromAFenceUntilTheNextLogUpdate) {
  const RowKey row{.stripe = 1, .table = 1};
  follow_leader(5);
  EXPECT_TRUE(state_.is_row_open(tables_, row));
  state_.apply_fence(1, 6, /*has_rejoined=*/false);
  EXPECT_FALSE(state_.is_row_open(tables_, row));
  follow_leader(5, {.undecided_rows = {row}});
  EXPECT_FALSE(state_.is_row_open(tables_, row));
  EXPECT_TRUE(state_.is_row_open(tables_, {.stripe = 2, .table = 1}));
}

TEST_F(FollowerStateTest, IsRestartedUntilEarlierEpochsAreSettledAndItsRowsOpen) {
  follow_leader(4);
  follow_leader(5, {.uncovered_classes = {3}});
  follow_leader(5, {.undecided_rows = {{.table = 1}}});
  EXPECT_TRUE(state_.is_restarted());
  follow_leader(5);
  EXPECT_FALSE(state_.is_restarted());
}

}  // namespace
}  // namespace batchstore
