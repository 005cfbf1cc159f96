#include "coordinator/term_quorum.h"

#include <gtest/gtest.h>

#include "unit/coordinator/position_range.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;

// Positions 0 to 2 of 9 are the witnesses.
class TermQuorumTest : public testing::Test {
 protected:
  void grant_leases(const PositionSet& positions) {
    for (const Position position : positions) quorum_.record_lease(position, 400ms);
  }
  bool confirm_with(const PositionSet& positions, Duration now = 0ms) {
    ++sequence_;
    for (const Position position : positions) quorum_.record_reply(position, sequence_, now);
    return quorum_.get_confirmed_sequence() == sequence_;
  }
  void record_fences(const PositionSet& positions) {
    for (const Position position : positions) quorum_.record_fence(position, 400ms);
  }

  GroupView view_{.term = 5, .members = std::vector<Member>(9), .witnesses = make_range(0, 3)};
  TermQuorum quorum_{view_, /*distance=*/2};
  uint64_t sequence_ = 0;
};

TEST_F(TermQuorumTest, WitnessesConfirmOnlyUnderALease) {
  grant_leases(make_range(0, 4));
  EXPECT_FALSE(confirm_with(make_range(0, 3)));
  grant_leases(make_range(4, 5));
  EXPECT_FALSE(confirm_with(make_range(2, 6)));
  EXPECT_TRUE(confirm_with(make_range(0, 2)));
  EXPECT_FALSE(confirm_with(make_range(0, 3), 400ms));
}

TEST_F(TermQuorumTest, HalfOfThePositionsDeposeAPredecessorTogetherWithAReplacedServer) {
  view_.members.resize(8);
  quorum_ = TermQuorum(view_, /*distance=*/2, /*replaced=*/make_range(6, 8));
  record_fences(make_range(0, 3) | make_range(6, 8));
  EXPECT_FALSE(quorum_.has_deposed_predecessor(1h));
  record_fences(make_range(3, 4));
  EXPECT_TRUE(quorum_.has_deposed_predecessor(0ms));
}

TEST_F(TermQuorumTest, AReplacedWitnessDeposesNoPredecessor) {
  quorum_ = TermQuorum(view_, /*distance=*/2, /*replaced=*/make_range(1, 2));
  record_fences(make_range(1, 9));
  EXPECT_FALSE(quorum_.has_deposed_predecessor(1h));
  record_fences(make_range(0, 1));
  EXPECT_TRUE(quorum_.has_deposed_predecessor(0ms));
}

TEST_F(TermQuorumTest, AMajorityConfirmsWithoutWitnessesOrLease) {
  EXPECT_FALSE(confirm_with(make_range(5, 9)));
  EXPECT_TRUE(confirm_with(make_range(4, 9)));
}

TEST_F(TermQuorumTest, AViewInDoubtNeedsBothSetsOfWitnesses) {
  grant_leases(make_range(0, 9));
  GroupView proposed = view_;
  proposed.witnesses = make_range(2, 5);
  quorum_.set_views(view_, proposed);
  EXPECT_FALSE(confirm_with(make_range(0, 3)));
  EXPECT_FALSE(confirm_with(make_range(2, 5)));
  EXPECT_TRUE(confirm_with(make_range(1, 4)));
}

TEST_F(TermQuorumTest, AServerThatIsBeingReplacedDoesNotCount) {
  grant_leases(make_range(4, 9));
  ASSERT_TRUE(quorum_.has_lease(0ms));
  GroupView proposed = view_;
  proposed.members[8].server = 9;
  quorum_.set_views(view_, proposed);
  grant_leases(make_range(4, 9));
  EXPECT_FALSE(quorum_.has_lease(0ms));
  EXPECT_FALSE(confirm_with(make_range(4, 9)));
}

TEST_F(TermQuorumTest, DeposesAtOnceWithAMajorityThatIncludesTheWitnesses) {
  record_fences(make_range(1, 5));
  EXPECT_FALSE(quorum_.has_deposed_predecessor(0ms));
  record_fences(make_range(5, 6));
  EXPECT_TRUE(quorum_.has_deposed_predecessor(0ms));
}

TEST_F(TermQuorumTest, DoesNotDeposeWhileAMajorityOfTheWitnessesIsUnfenced) {
  record_fences(make_range(2, 9));
  EXPECT_FALSE(quorum_.has_deposed_predecessor(1h));
  record_fences(make_range(1, 2));
  EXPECT_TRUE(quorum_.has_deposed_predecessor(0ms));
}

TEST_F(TermQuorumTest, AMajorityDeposesAPredecessorWithoutWitnesses) {
  view_.witnesses = {};
  quorum_ = TermQuorum(view_, /*distance=*/2);
  record_fences(make_range(4, 9));
  EXPECT_TRUE(quorum_.has_deposed_predecessor(0ms));
}

TEST_F(TermQuorumTest, WaitsForTheLeaseOfAPredecessorWithTooFewWitnesses) {
  quorum_ = TermQuorum(view_, /*distance=*/3);
  record_fences(make_range(5, 9));
  EXPECT_FALSE(quorum_.has_deposed_predecessor(1h));
  quorum_.record_fence(4, 500ms);
  EXPECT_FALSE(quorum_.has_deposed_predecessor(499ms));
  EXPECT_TRUE(quorum_.has_deposed_predecessor(500ms));
}

TEST_F(TermQuorumTest, TooFewWitnessesConfirmNothing) {
  quorum_ = TermQuorum(view_, /*distance=*/3);
  grant_leases(make_range(0, 9));
  EXPECT_EQ(quorum_.choose_probe_targets(make_range(0, 9), 0ms), make_range(0, 9));
  EXPECT_FALSE(confirm_with(make_range(0, 4)));
  EXPECT_TRUE(confirm_with(make_range(0, 5)));
}

}  // namespace
}  // namespace batchstore
