#include "coordinator/term_quorum.h"

#include <gtest/gtest.h>

#include "unit/coordinator/position_range.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;

// The view has 9 positions and 3 witnesses.
class TermQuorumTest : public testing::Test {
 protected:
  void restart_term(size_t distance = 2) { quorum_ = TermQuorum(config_, view_, distance); }
  bool confirm_with(const PositionSet& positions) {
    ++sequence_;
    for (const Position position : positions) quorum_.record_reply(position, sequence_);
    return quorum_.get_confirmed_sequence() == sequence_;
  }
  bool confirm_with_witnesses(std::initializer_list<WitnessIndex> witnesses) {
    ++sequence_;
    for (const WitnessIndex witness : witnesses) quorum_.record_witness_reply(witness, sequence_);
    return quorum_.get_confirmed_sequence() == sequence_;
  }
  void begin_valid_sessions() {
    for (const WitnessIndex witness : {0, 1, 2}) quorum_.begin_witness_session(witness, sequence_ + 1);
    ASSERT_TRUE(confirm_with(make_range(0, 5)));
  }
  void record_fences(const PositionSet& positions) {
    for (const Position position : positions) quorum_.record_fence(position);
  }

  static GroupView make_view() {
    GroupView view{.term = 5, .witness_count = 3};
    for (ServerId server = 0; server < 9; ++server) view.members.push_back({.server = server});
    return view;
  }

  ClusterConfig config_{.servers = std::vector<NodeConfig>(9), .witnesses = std::vector<NodeConfig>(3)};
  GroupView view_ = make_view();
  TermQuorum quorum_{config_, view_, /*distance=*/2};
  uint64_t sequence_ = 0;
};

TEST_F(TermQuorumTest, AMajorityOfTheWitnessesOrOfThePositionsConfirms) {
  begin_valid_sessions();
  EXPECT_FALSE(confirm_with_witnesses({1}));
  EXPECT_TRUE(confirm_with_witnesses({0, 2}));
  EXPECT_FALSE(confirm_with(make_range(5, 9)));
  EXPECT_TRUE(confirm_with(make_range(4, 9)));
}

TEST_F(TermQuorumTest, ANewSessionCountsOnlyAfterThePositionsHaveAnsweredALaterProbe) {
  begin_valid_sessions();
  quorum_.end_witness_session(0);
  EXPECT_FALSE(confirm_with_witnesses({0, 1}));
  const uint64_t earlier_sequence = ++sequence_;
  quorum_.begin_witness_session(0, sequence_ + 1);
  for (const Position position : make_range(0, 9)) quorum_.record_reply(position, earlier_sequence);
  EXPECT_TRUE(confirm_with_witnesses({1, 2}));
  EXPECT_FALSE(confirm_with_witnesses({0, 1}));
  EXPECT_TRUE(confirm_with(make_range(0, 5)));
  EXPECT_TRUE(confirm_with_witnesses({0, 1}));
}

TEST_F(TermQuorumTest, WitnessesConfirmOnlyIfBothViewsHaveThem) {
  begin_valid_sessions();
  GroupView other = view_;
  for (const uint32_t witness_count : {0, 1}) {
    other.witness_count = witness_count;
    for (const auto& [installed, proposed] : {std::pair(view_, other), {other, view_}, {other, other}}) {
      quorum_.set_views(installed, proposed);
      EXPECT_FALSE(confirm_with_witnesses({0, 1, 2}));
    }
  }
  quorum_.set_views(view_, view_);
  EXPECT_TRUE(confirm_with_witnesses({0, 1}));
}

TEST_F(TermQuorumTest, TheNextViewHasWitnessesOnlyWhileAMajorityHasASession) {
  begin_valid_sessions();
  quorum_.end_witness_session(0);
  EXPECT_EQ(quorum_.choose_witness_count(), 3);
  quorum_.end_witness_session(1);
  EXPECT_EQ(quorum_.choose_witness_count(), 0);
}

TEST_F(TermQuorumTest, AServerThatIsBeingReplacedDoesNotCount) {
  const auto grant_leases = [&] {
    for (const Position position : make_range(4, 9)) quorum_.record_lease(position, 400ms);
  };
  grant_leases();
  ASSERT_TRUE(quorum_.has_lease(0ms));
  GroupView proposed = view_;
  proposed.members[8].server = 9;
  quorum_.set_views(view_, proposed);
  grant_leases();
  EXPECT_FALSE(quorum_.has_lease(0ms));
  EXPECT_FALSE(confirm_with(make_range(4, 9)));
}

TEST_F(TermQuorumTest, DeposesWithMajoritiesOfThePositionsAndOfTheWitnesses) {
  record_fences(make_range(1, 5));
  EXPECT_FALSE(quorum_.has_fenced_positions());
  record_fences(make_range(5, 6));
  EXPECT_TRUE(quorum_.has_fenced_positions());
  quorum_.record_witness_fence(2);
  EXPECT_FALSE(quorum_.has_deposed_predecessor());
  quorum_.record_witness_fence(0);
  EXPECT_TRUE(quorum_.has_deposed_predecessor());
}

TEST_F(TermQuorumTest, FencesTheWitnessesOfTheViewInsteadOfThoseOfTheClusterFile) {
  view_.witness_count = 1;
  restart_term();
  record_fences(make_range(0, 9));
  for (const WitnessIndex witness : {1, 2}) quorum_.record_witness_fence(witness);
  EXPECT_FALSE(quorum_.has_deposed_predecessor());
  quorum_.record_witness_fence(0);
  EXPECT_TRUE(quorum_.has_deposed_predecessor());
}

TEST_F(TermQuorumTest, ThePositionsDeposeAPredecessorWithoutWitnesses) {
  view_.witness_count = 0;
  restart_term();
  record_fences(make_range(4, 9));
  EXPECT_TRUE(quorum_.has_deposed_predecessor());
}

TEST_F(TermQuorumTest, HalfOfThePositionsAreFencedTogetherWithAReplacedServer) {
  view_.members.resize(8);
  config_.servers[6].replacement_revision = config_.servers[7].replacement_revision = 1;
  restart_term();
  record_fences(make_range(0, 3) | make_range(6, 8));
  EXPECT_FALSE(quorum_.has_fenced_positions());
  record_fences(make_range(3, 4));
  EXPECT_TRUE(quorum_.has_fenced_positions());
}

TEST_F(TermQuorumTest, AReplacedWitnessDeposesNoPredecessorUntilATermHasOpened) {
  config_.witnesses[1].replacement_revision = 1;
  for (const uint32_t opened_revision : {0, 1}) {
    view_.opened_revision = opened_revision;
    restart_term();
    record_fences(make_range(0, 9));
    for (const WitnessIndex witness : {0, 1}) quorum_.record_witness_fence(witness);
    EXPECT_EQ(quorum_.has_deposed_predecessor(), opened_revision == 1);
  }
}

TEST_F(TermQuorumTest, FencesAMajorityOfTheServerWitnessesOfAnEarlierRelease) {
  view_.server_witnesses = make_range(0, 3);
  config_.servers[1].replacement_revision = 1;
  restart_term();
  record_fences(make_range(1, 9));
  EXPECT_FALSE(quorum_.has_fenced_positions());
  record_fences(make_range(0, 1));
  EXPECT_TRUE(quorum_.has_fenced_positions());
}

TEST_F(TermQuorumTest, IgnoresServerWitnessesThatConfirmNoLeaderAlone) {
  view_.server_witnesses = make_range(0, 3);
  restart_term(/*distance=*/3);
  record_fences(make_range(4, 9));
  EXPECT_TRUE(quorum_.has_fenced_positions());
}

}  // namespace
}  // namespace batchstore
