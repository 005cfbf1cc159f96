#include "coordinator/recovery_rule.h"

#include <gmock/gmock.h>

namespace batchstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RowKey kRow{7, 1, 3};
constexpr Version kFirst = make_stamp(5, 1);
constexpr Version kSecond = make_stamp(5, 2);
constexpr Version kRival = make_stamp(6, 1);

std::vector<Version> list_versions(const Recovery& recovery) {
  std::vector<Version> versions;
  versions.reserve(recovery.commits.size());
  for (const CommitEntry& commit : recovery.commits) versions.push_back(commit.version);
  return versions;
}

TEST(RecoveryRule, RollsForwardADeltaThatOneHolderHas) {
  RecoveryRule rule;
  rule.add_report(9, {kRow, 0, kFirst, 5, false});
  const Recovery recovery = rule.decide();
  EXPECT_THAT(recovery.commits, IsEmpty());
  EXPECT_EQ(recovery.roll_forwards.at(kRow).source, 9);
  EXPECT_EQ(recovery.roll_forwards.at(kRow).version, kFirst);
}

TEST(RecoveryRule, SpreadsRollForwardsOverTheHolders) {
  RecoveryRule rule;
  for (Position source = 0; source < 64; ++source) {
    for (StripeId stripe = 0; stripe < 640; ++stripe)
      rule.add_report(source, {{stripe, 1, 3}, 0, kFirst, 5, false});
  }
  std::vector<int> counts(64);
  const Recovery recovery = rule.decide();
  for (const auto& [row, roll_forward] : recovery.roll_forwards) ++counts.at(roll_forward.source);
  EXPECT_THAT(counts, testing::Each(testing::AllOf(testing::Gt(0), testing::Lt(30))));
}

TEST(RecoveryRule, CommitsADeltaThatOneHolderKnowsIsCommitted) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kFirst, 5, false});
  rule.add_report(2, {kRow, 0, kFirst, 5, true});
  EXPECT_THAT(list_versions(rule.decide()), ElementsAre(kFirst));
  EXPECT_THAT(rule.decide().roll_forwards, IsEmpty());
}

TEST(RecoveryRule, TakesOnlyConfirmationsFromAMemberThatIsCatchingUp) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kFirst, 5, false});
  rule.add_confirmation({kRow, 0, kFirst, 5, true});
  rule.add_confirmation({kRow, kFirst, kSecond, 5, true});
  EXPECT_THAT(list_versions(rule.decide()), ElementsAre(kFirst));
  EXPECT_THAT(rule.decide().roll_forwards, IsEmpty());
}

TEST(RecoveryRule, KeepsTheEarliestIndexOfAnInheritedCommit) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kFirst, 5, false});
  rule.add_report(2, {kRow, 0, kFirst, 5, true, make_stamp(7, 0)});
  rule.add_report(3, {kRow, 0, kFirst, 5, true, make_stamp(5, 9)});
  EXPECT_EQ(rule.decide().commits.at(0).earlier_index, make_stamp(5, 9));
}

TEST(RecoveryRule, InfersTheCommitOfABaseVersion) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kFirst, 5, false});
  rule.add_report(2, {kRow, kFirst, kSecond, 5, false});
  EXPECT_THAT(list_versions(rule.decide()), ElementsAre(kFirst));
  EXPECT_EQ(rule.decide().roll_forwards.at(kRow).version, kSecond);
}

TEST(RecoveryRule, PrefersTheLaterPrepareToTheHigherVersion) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kRival, 6, false});
  rule.add_report(2, {kRow, 0, kFirst, 7, false});
  EXPECT_EQ(rule.decide().roll_forwards.at(kRow).version, kFirst);
}

TEST(RecoveryRule, DropsARivalOfACommittedDelta) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kRival, 6, false});
  rule.add_commit({kRow, 0, kFirst});
  EXPECT_THAT(list_versions(rule.decide()), ElementsAre(kFirst));
  EXPECT_THAT(rule.decide().roll_forwards, IsEmpty());
}

// Positions 0 to `reply_count` - 1 of 7 reply, and the first `returned_count` were absent until epoch 9.
bool check_stable_index(size_t reply_count, size_t returned_count, CommitIndex stable_index) {
  GroupView view{.members = std::vector<Member>(7)};
  PositionSet replied;
  for (size_t position = 0; position < reply_count; ++position) replied.insert(position);
  for (size_t position = 0; position < returned_count; ++position) view.members[position].reachable_epoch = 9;
  return is_stable_index_current(view, replied, stable_index, /*fault_limit=*/1);
}

TEST(StableIndexCheck, RequiresMoreThanFaultLimitMembersThatStayedActive) {
  EXPECT_FALSE(check_stable_index(4, 3, make_stamp(8, 5)));
  EXPECT_TRUE(check_stable_index(4, 2, make_stamp(8, 5)));
  EXPECT_TRUE(check_stable_index(4, 3, make_stamp(9, 0)));
}

TEST(StableIndexCheck, AcceptsRepliesThatOverlapEveryMajorityInMoreThanFaultLimitPositions) {
  EXPECT_FALSE(check_stable_index(4, 7, make_stamp(8, 5)));
  EXPECT_TRUE(check_stable_index(5, 7, make_stamp(8, 5)));
}

TEST(DiskCheck, RequiresTheStableIndexOfAnActiveMember) {
  const Member member;
  EXPECT_TRUE(is_disk_current(member, {.applied_index = make_stamp(5, 9)}, make_stamp(5, 9)));
  EXPECT_FALSE(is_disk_current(member, {.applied_index = make_stamp(5, 8)}, make_stamp(5, 9)));
}

TEST(DiskCheck, RequiresTheFrozenIndexOfAMemberThatWasUnreachable) {
  const Member member{.reachable_epoch = 9, .required_index = make_stamp(5, 9)};
  EXPECT_TRUE(is_disk_current(member, {.applied_index = make_stamp(5, 9)}, make_stamp(8, 100)));
  EXPECT_FALSE(is_disk_current(member, {.applied_index = make_stamp(5, 8)}, make_stamp(8, 100)));
  EXPECT_FALSE(is_disk_current(member, {.applied_index = make_stamp(5, 9)}, make_stamp(9, 0)));
}

TEST(DiskCheck, RejectsACopyFromTheMiddleOfACatchUp) {
  const Member member{.joined_epoch = 4, .reachable_epoch = 4};
  EXPECT_FALSE(is_disk_current(member, {.applied_index = make_stamp(4, 0)}, make_stamp(4, 0)));
  EXPECT_TRUE(
      is_disk_current(member, {.applied_index = make_stamp(4, 0), .caught_up_epoch = 4}, make_stamp(4, 0)));
}

}  // namespace
}  // namespace batchstore
