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
  const Recovery recovery = rule.compute_recovery();
  EXPECT_THAT(recovery.commits, IsEmpty());
  EXPECT_TRUE(recovery.roll_forwards.at(kRow).synced_holders.contains(9));
  EXPECT_EQ(recovery.roll_forwards.at(kRow).version, kFirst);
}

TEST(RecoveryRule, CommitsADeltaThatOneHolderKnowsIsCommitted) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kFirst, 5, false});
  rule.add_report(2, {kRow, 0, kFirst, 5, true});
  EXPECT_THAT(list_versions(rule.compute_recovery()), ElementsAre(kFirst));
  EXPECT_THAT(rule.compute_recovery().roll_forwards, IsEmpty());
}

TEST(RecoveryRule, InfersTheCommitOfABaseVersion) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kFirst, 5, false});
  rule.add_report(2, {kRow, kFirst, kSecond, 5, false});
  EXPECT_THAT(list_versions(rule.compute_recovery()), ElementsAre(kFirst));
  EXPECT_EQ(rule.compute_recovery().roll_forwards.at(kRow).version, kSecond);
}

TEST(RecoveryRule, RollsForwardABlindPutUnlessAHigherVersionHasCommitted) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kFirst, 5, true});
  rule.add_report(2, {kRow, kSecond, kSecond, 5, false});
  EXPECT_THAT(list_versions(rule.compute_recovery()), ElementsAre(kFirst));
  EXPECT_EQ(rule.compute_recovery().roll_forwards.at(kRow).version, kSecond);

  rule.add_report(1, {kRow, kFirst, kRival, 6, false});
  EXPECT_EQ(rule.compute_recovery().roll_forwards.at(kRow).version, kRival);

  rule.add_report(3, {kRow, kFirst, kRival, 6, true});
  EXPECT_THAT(list_versions(rule.compute_recovery()), ElementsAre(kFirst, kRival));
  EXPECT_THAT(rule.compute_recovery().roll_forwards, IsEmpty());
}

TEST(RecoveryRule, InfersTheCommitOfABlindPutFromADeltaOnIt) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, kFirst, kFirst, 5, false});
  rule.add_report(2, {kRow, kFirst, kSecond, 5, false});
  EXPECT_THAT(list_versions(rule.compute_recovery()), ElementsAre(kFirst));
  EXPECT_EQ(rule.compute_recovery().roll_forwards.at(kRow).version, kSecond);
}

TEST(RecoveryRule, PrefersTheLaterPrepareToTheHigherVersion) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kRival, 6, false});
  rule.add_report(2, {kRow, 0, kFirst, 7, false});
  EXPECT_EQ(rule.compute_recovery().roll_forwards.at(kRow).version, kFirst);
}

TEST(RecoveryRule, DropsARivalOfACommittedDelta) {
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kRival, 6, false});
  rule.add_report(2, {kRow, 0, kFirst, 5, true});
  EXPECT_THAT(list_versions(rule.compute_recovery()), ElementsAre(kFirst));
  EXPECT_THAT(rule.compute_recovery().roll_forwards, IsEmpty());
}

TEST(RecoveryRule, RollsForwardADependentDeltaOnlyWithItsAnchor) {
  const RowKey dependent{kRow.stripe, kRow.table + 1, kRow.slot};
  RecoveryRule rule;
  rule.add_report(1, {kRow, 0, kFirst, 5, false});
  rule.add_report(1, {.row = dependent, .version = kFirst, .prepare_epoch = 5, .anchor_table = kRow.table});
  EXPECT_EQ(rule.compute_recovery().roll_forwards.at(dependent).version, kFirst);
  rule.add_report(2, {kRow, 0, kRival, 6, false});
  EXPECT_FALSE(rule.compute_recovery().roll_forwards.contains(dependent));
}

}  // namespace
}  // namespace batchstore
