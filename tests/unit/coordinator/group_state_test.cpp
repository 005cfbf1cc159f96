#include "unit/coordinator/group_fixture.h"

namespace batchstore {
namespace {

using GroupStateTest = GroupFixture;

TEST_F(GroupStateTest, CoversARowWithMoreThanWReportsOfRunningServers) {
  add_reports(make_range(0, 2));
  EXPECT_TRUE(is_row_closed());
  add_reports(make_range(2, 3));
  EXPECT_FALSE(is_row_closed());
}

TEST_F(GroupStateTest, NeedsFMoreReportsOfRestartedServersAndJoinsThemOnlyThen) {
  add_reports(make_range(0, 7), {.is_restarted = true});
  EXPECT_TRUE(is_row_closed() && group_.joined.empty());
  add_reports(make_range(7, 8), {.is_restarted = true});
  EXPECT_FALSE(is_row_closed());
  EXPECT_EQ(group_.joined, make_range(0, 8));
}

TEST_F(GroupStateTest, FindsAnOldDiskByALaterReportAndIgnoresItsDeltas) {
  FenceReply old_copy = make_pending_report();
  old_copy.complete_index = make_stamp(4, 8);
  old_copy.is_restarted = true;
  add_reports(make_range(0, 1), old_copy);
  add_reports(make_range(1, 14), {.required_indexes = {make_stamp(4, 9)}});
  EXPECT_EQ(group_.recovery.get_disk_check(0), DiskCheck::kOld);
  EXPECT_FALSE(is_row_closed());
}

TEST_F(GroupStateTest, RejectsACopyFromTheMiddleOfACatchUp) {
  group_.view.members[0].joined_epoch = group_.view.members[1].joined_epoch = 4;
  add_reports(make_range(0, 1), {.caught_up_epoch = 4});
  add_reports(make_range(1, 14));
  EXPECT_EQ(group_.recovery.get_disk_check(0), DiskCheck::kPassed);
  EXPECT_EQ(group_.recovery.get_disk_check(1), DiskCheck::kOld);
}

TEST_F(GroupStateTest, CommitsOnlyWithAQuorumAndAfterDeposingItsPredecessor) {
  GroupView view = group_.view;
  view.witness_count = 1;
  group_.quorum = TermQuorum(config_, view, /*distance=*/14);
  add_reports(make_range(2, 14));
  EXPECT_EQ(commit_write(make_range(0, 14)), CommitDecision::kDeferred);
  group_.quorum.record_witness_fence(0);
  group_.advance_recovery(kNow);
  EXPECT_EQ(commit_write(make_range(0, 11)), CommitDecision::kIgnored);
  EXPECT_EQ(commit_write(make_range(0, 12)), CommitDecision::kCommitted);
}

TEST_F(GroupStateTest, StopsLeadingWhenTheLeaseExpires) {
  add_reports(make_range(0, 14));
  EXPECT_TRUE(group_.is_leading(kNow + config_.timing.lease_duration - Duration(1)));
  EXPECT_FALSE(group_.is_leading(kNow + config_.timing.lease_duration));
}

TEST_F(GroupStateTest, KeepsToTheLowerWOfAViewInDoubt) {
  add_reports(make_range(0, 14));
  GroupView proposed = group_.view;
  proposed.skip_limit = 1;
  group_.begin_view_write(proposed);
  EXPECT_EQ(commit_write(make_range(0, 12)), CommitDecision::kIgnored);
  EXPECT_EQ(commit_write(make_range(0, 13)), CommitDecision::kCommitted);
}

TEST_F(GroupStateTest, CountsNoServerThatAViewInDoubtReplaces) {
  add_reports(make_range(0, 14));
  GroupView proposed = group_.view;
  proposed.members[0].server = 14;
  group_.begin_view_write(proposed);
  for (const Position position : make_range(0, 8)) group_.quorum.record_reply(position, 1);
  EXPECT_EQ(group_.quorum.get_confirmed_sequence(), 0);
  group_.quorum.record_reply(8, 1);
  EXPECT_EQ(group_.quorum.get_confirmed_sequence(), 1);
}

TEST_F(GroupStateTest, CommitsNothingFromASettledEpoch) {
  add_reports(make_range(0, 14));
  ++group_.view.epoch;
  install_view(group_.view);
  EXPECT_EQ(commit_write(make_range(0, 14)), CommitDecision::kCommitted);
  group_.advance_watermarks(kNow + config_.timing.get_settle_timeout());
  EXPECT_EQ(commit_write(make_range(0, 14)), CommitDecision::kIgnored);
}

TEST_F(GroupStateTest, KeepsACommitUnstableForASilentMember) {
  add_reports(make_range(0, 13));
  ASSERT_EQ(commit_write(make_range(0, 13)), CommitDecision::kCommitted);
  group_.lagging = make_range(13, 14);
  report_progress(make_range(0, 13), {.durable_index = group_.commits.get_commit_index()});
  EXPECT_EQ(group_.commits.get_unstable_count(), 1);
  report_progress(make_range(13, 14), {.durable_index = group_.commits.get_commit_index()});
  EXPECT_EQ(group_.commits.get_unstable_count(), 0);
}

TEST_F(GroupStateTest, KeepsARowClosedAndTheStableIndexBackUntilItsRollForward) {
  add_reports(make_range(0, 1), make_pending_report());
  add_reports(make_range(1, 14));
  report_progress(make_range(0, 14), {.durable_index = make_stamp(kTerm, 0)});
  EXPECT_TRUE(is_row_closed());
  EXPECT_EQ(group_.commits.get_stable_index(), 0);
  EXPECT_EQ(group_.recovery.get_roll_forwards().at(kRow).source, 0);
  const CommitUnit unit{.is_roll_forward = true,
                        .synced_holders = make_range(0, 12),
                        .entries = {{.row = kRow, .version = kOldVersion}}};
  EXPECT_EQ(group_.commit_unit(unit, kNow), CommitDecision::kCommitted);
  EXPECT_FALSE(is_row_closed());
  EXPECT_EQ(group_.commit_unit(unit, kNow), CommitDecision::kIgnored);
}

TEST_F(GroupStateTest, HasThePrimaryRollForwardUnlessItLags) {
  add_reports(make_range(0, 14), make_pending_report());
  const Pattern pattern = group_.tables.find_table(kRow.table)->placement.get_pattern(kRow.stripe);
  const Position primary = group_.classes.get_layout().get_plain_position(pattern, 0);
  EXPECT_EQ(group_.recovery.get_roll_forwards().at(kRow).source, primary);
  group_.lagging.insert(primary);
  group_.advance_recovery(kNow);
  EXPECT_NE(group_.recovery.get_roll_forwards().at(kRow).source.value(), primary);
}

TEST_F(GroupStateTest, AnnouncesNoVoidCommitToAReturningHolder) {
  add_reports(make_range(0, 14));
  GroupView view = group_.view;
  for (const bool is_restored : {false, true}) {
    PlanLog plan_log;
    CommitLog commits(plan_log);
    view.members[0].state = MemberState::kUnreachable;
    commits.start_epoch(view, group_.tables);
    commits.advance_stable_index(
        commits.append_commits(std::array{CommitEntry{kRow, 0, kOldVersion}}, make_range(0, 14)));
    view.members[0] = {.state = MemberState::kInSync, .reachable_epoch = ++view.epoch};
    view.restore_cuts = {{.table = 1, .first_epoch = 4, .end_epoch = view.epoch, .is_final = is_restored}};
    commits.start_epoch(view, group_.tables);
    EXPECT_EQ(commits.get_unstable_count(), is_restored ? 0 : 1);
  }
}

TEST_F(GroupStateTest, AbandonsALostDeltaInTheNextEpoch) {
  add_reports(make_range(0, 1), make_pending_report());
  add_reports(make_range(1, 14));
  EXPECT_FALSE(group_.recovery.has_lost_deltas(group_.view, group_.tables));
  group_.end_session(0);
  group_.advance_recovery(kNow);
  EXPECT_TRUE(is_row_closed() && group_.recovery.has_lost_deltas(group_.view, group_.tables));
  ++group_.view.epoch;
  install_view(group_.view);
  EXPECT_FALSE(is_row_closed());
}

// The next epoch needs etcd, and so would the successor of a leader that aborts.
TEST_F(GroupStateTest, PausesWritesUntilTheNextEpochIfItsCommitIndexesRunOut) {
  add_reports(make_range(0, 14));
  group_.commits.start_epoch(group_.view, group_.tables, kCounterRenewalThreshold);
  EXPECT_EQ(commit_write(make_range(0, 14)), CommitDecision::kCommitted);
  EXPECT_FALSE(group_.is_throttled());
  group_.commits.start_epoch(group_.view, group_.tables, UINT32_MAX);
  EXPECT_EQ(commit_write(make_range(0, 14)), CommitDecision::kDeferred);
  EXPECT_TRUE(group_.is_throttled());
  ++group_.view.epoch;
  install_view(group_.view);
  EXPECT_EQ(commit_write(make_range(0, 14)), CommitDecision::kCommitted);
}

TEST_F(GroupStateTest, IgnoresThePendingDeltaOfALateReport) {
  add_reports(make_range(0, 13));
  add_reports(make_range(13, 14), make_pending_report());
  EXPECT_FALSE(is_row_closed());
}

}  // namespace
}  // namespace batchstore
