#include "coordinator/membership_policy.h"

#include "unit/coordinator/group_fixture.h"

namespace batchstore {
namespace {

class MembershipPolicyTest : public GroupFixture {
 protected:
  GroupView choose_view(const PositionSet& failed = {}) {
    return policy_.choose_view({.now = kNow, .failed = failed, .silent = failed});
  }

  MembershipPolicy policy_{group_};
};

TEST_F(MembershipPolicyTest, LowersWOnlyOnceTheRemainingHoldersHaveEveryCommit) {
  add_reports(make_range(0, 14));
  ASSERT_EQ(commit_write(make_range(0, 12)), CommitDecision::kCommitted);
  GroupView view = choose_view(make_range(0, 9));
  EXPECT_EQ(view.skip_limit, 2);
  EXPECT_EQ(view.get_positions(MemberState::kOut), make_range(0, 6));
  EXPECT_EQ(policy_.get_target_skip_limit(), 0);

  report_progress(make_range(9, 14), {.durable_index = group_.commits.get_commit_index()});
  view = choose_view(make_range(0, 9));
  EXPECT_EQ(view.skip_limit, 0);
  EXPECT_EQ(view.get_positions(MemberState::kOut), make_range(0, 8));
  EXPECT_EQ(view.get_positions(MemberState::kUnreachable), make_range(8, 9));
}

TEST_F(MembershipPolicyTest, IgnoresAFailureThatPrecedesTheEviction) {
  add_reports(make_range(0, 14));
  group_.view = choose_view(make_range(0, 1));
  ASSERT_EQ(group_.view.members[0].state, MemberState::kOut);
  EXPECT_EQ(choose_view(make_range(0, 1)).members[0].state, MemberState::kOut);
}

TEST_F(MembershipPolicyTest, RemovesNoMemberWhileANewLeaderAwaitsItsFirstReplies) {
  group_.incomplete = make_range(0, 14);
  const MembershipInput input{
      .now = group_.start_time, .failed = make_range(0, 1), .silent = make_range(0, 1)};
  EXPECT_EQ(policy_.choose_view(input).members[0].state, MemberState::kInSync);
  add_reports(make_range(1, 14));
  EXPECT_EQ(policy_.choose_view(input).members[0].state, MemberState::kOut);
}

TEST_F(MembershipPolicyTest, CountsMembersThatLackSymbolsTowardsTheEvictionLimit) {
  add_reports(make_range(0, 14));
  report_progress(make_range(1, 9), {.lacks_symbols = true});
  EXPECT_EQ(choose_view(make_range(0, 1)).members[0].state, MemberState::kUnreachable);
  report_progress(make_range(1, 2), {});
  EXPECT_EQ(choose_view(make_range(0, 1)).members[0].state, MemberState::kOut);
}

TEST_F(MembershipPolicyTest, KeepsWWhileARowIsClosed) {
  add_reports(make_range(0, 14), make_pending_report());
  const GroupView view = choose_view(make_range(0, 9));
  EXPECT_EQ(view.skip_limit, 2);
  EXPECT_EQ(view.get_positions(MemberState::kOut).size(), 6);
}

TEST_F(MembershipPolicyTest, LowersWOnceTheRemainingHoldersHaveSyncedTheRollForward) {
  add_reports(make_range(0, 14), make_pending_report());
  group_.recovery.add_synced_holders(kRow, make_range(9, 14));
  EXPECT_EQ(choose_view(make_range(0, 8)).skip_limit, 2);
  group_.recovery.add_synced_holders(kRow, make_range(8, 9));
  const GroupView view = choose_view(make_range(0, 8));
  EXPECT_EQ(view.skip_limit, 0);
  EXPECT_EQ(view.get_positions(MemberState::kOut), make_range(0, 8));
  group_.end_session(8);
  EXPECT_EQ(choose_view(make_range(0, 8)).skip_limit, 2);
}

TEST_F(MembershipPolicyTest, KeepsTheVotesOfFailedMembersThatAMajorityNeeds) {
  add_reports(make_range(0, 14));
  group_.responsive = make_range(0, 14);
  const GroupView view = choose_view(make_range(0, 8));
  EXPECT_EQ(view.get_positions(MemberState::kOut), make_range(0, 6));
  EXPECT_EQ(view.get_positions(MemberState::kUnreachable), make_range(6, 8));
}

TEST_F(MembershipPolicyTest, NeitherEvictsNorRebuildsOldDisksWithoutACurrentOne) {
  add_reports(make_range(0, 13), {.complete_index = make_stamp(0, 1), .is_restarted = true});
  EXPECT_EQ(choose_view(make_range(0, 13)).get_positions(MemberState::kUnreachable), make_range(0, 13));
  add_reports(make_range(13, 14));
  EXPECT_EQ(choose_view().get_positions(MemberState::kCatchingUp), make_range(0, 13));
}

TEST_F(MembershipPolicyTest, TakesThePrimariesOfADemotedMember) {
  add_reports(make_range(0, 14));
  group_.responsive = make_range(0, 14);
  const GroupView view = MembershipPolicy(group_).choose_view(
      {.now = group_.start_time + config_.timing.lag_timeout, .demoted = make_range(0, 1)});
  EXPECT_EQ(view.get_lagging_positions(), make_range(0, 1));
  EXPECT_EQ(view.members[0].state, MemberState::kInSync);
}

TEST_F(MembershipPolicyTest, KeepsAnInheritedLagFlagForTheSettleTimeout) {
  group_.view.members[0].is_lagging = true;
  MembershipPolicy policy(group_);
  const Duration end_time = group_.start_time + config_.timing.get_settle_timeout();
  EXPECT_TRUE(policy.choose_view({.now = end_time - Duration(1)}).members[0].is_lagging);
  EXPECT_FALSE(policy.choose_view({.now = end_time}).members[0].is_lagging);
}

TEST_F(MembershipPolicyTest, KeepsTheWitnessesUntilThePredecessorIsDeposed) {
  group_.view.witness_count = 3;
  group_.view.server_witnesses = make_range(0, 14);
  add_reports(make_range(7, 14));
  EXPECT_EQ(choose_view().witness_count, 3);
  EXPECT_EQ(choose_view().server_witnesses, make_range(0, 14));
  add_reports(make_range(0, 7));
  EXPECT_EQ(choose_view().witness_count, 0);
  EXPECT_TRUE(choose_view().server_witnesses.empty());
}

}  // namespace
}  // namespace batchstore
