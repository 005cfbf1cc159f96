#include <gmock/gmock.h>

#include <numeric>

#include "protocol/leader_announcement.h"
#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

using ::testing::ElementsAre;
using Hedge = ScriptedCluster;
using Failover = ScriptedCluster;

TEST_F(Hedge, AvoidsALateServerAndIgnoresItsLateReply) {
  start_client();
  const PendingCall& call = start_lookup({kRow, kRow + 1});
  auto reads = answer_plan(take_message<PlanRequest>());
  if (reads.at(0).message.position != get_plain_position(kRow)) std::swap(reads[0], reads.at(1));
  const auto hedge = take_message<PlanRequest>(400ms);
  EXPECT_EQ(hedge.message.excluded.size(), 2);
  answer_reads({reads[1]});
  const auto hedge_reads = answer_plan(hedge);
  for (const auto& read : hedge_reads) EXPECT_EQ(read.message.items.size(), 1);  // Not for the finished row.
  answer_reads(hedge_reads);
  commit_row(kRow);
  answer_reads({reads[0]});
  expect_rows(call);
}

TEST_F(Hedge, StartsWellBeforeTheEvictionAndKeepsTheServerExcludedBriefly) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  answer_reads(answer_plan(take_message<PlanRequest>(100ms)));
  expect_rows(call);
  start_lookup({kRow});
  const auto plan = take_message<PlanRequest>();
  EXPECT_THAT(plan.message.excluded, ElementsAre(get_plain_position(kRow)));
  answer_reads(answer_plan(plan));
  run_for(1s);
  start_lookup({kRow});
  EXPECT_TRUE(take_message<PlanRequest>().message.excluded.empty());
}

TEST_F(Hedge, OriginalReadStillCompletesIfTheHedgeIsRefused) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  const auto reads = answer_plan(take_message<PlanRequest>());
  refuse_plan(take_message<PlanRequest>(), ReplyCode::kBusy);
  answer_reads(reads);
  expect_rows(call);
}

TEST_F(Hedge, IsReplacedIfEveryAllowedAttemptIsStalled) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  for (int attempt = 0; attempt < 3; ++attempt) answer_plan(take_message<PlanRequest>(400ms));
  answer_reads(answer_plan(take_message<PlanRequest>(400ms)));
  expect_rows(call);
}

TEST_F(Hedge, WaitsForTheGrantedRound) {
  start_client({.cache_bytes = 0}, 100);
  start_lookup({kRow});
  const auto request = take_message<PlanRequest>();
  PlanReply plan = make_plan(request.message);
  plan.grants.at(0).round_offset = 50;
  network_.deliver_message(request.connection, plan);
  run_for(500ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 0);
  run_for(200ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 1);
}

TEST_F(Hedge, DoesNotAmplifyAGeneralDelay) {
  start_client();
  std::vector<int64_t> ids(1000);
  std::iota(ids.begin(), ids.end(), 0);
  start_lookup(ids);
  answer_plan(take_message<PlanRequest>());
  run_for(250ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 0);
  run_for(1s);
  EXPECT_THAT(core_->get_statistics().hedged_reads, ::testing::AllOf(::testing::Gt(0), ::testing::Le(100)));
}

TEST_F(Hedge, StopsOnceEveryBatchIsSlow) {
  start_client();
  const auto count_hedges = [&](int lookup_count) {
    const uint64_t initial_count = core_->get_statistics().hedged_reads;
    for (int index = 0; index < lookup_count; ++index) {
      start_lookup({kRow});
      const auto reads = answer_plan(take_message<PlanRequest>());
      run_for(200ms);
      answer_reads(reads);
      for (const auto& hedge : network_.take_messages<PlanRequest>()) answer_plan(hedge);
    }
    return core_->get_statistics().hedged_reads - initial_count;
  };
  EXPECT_GT(count_hedges(20), 0);
  EXPECT_EQ(count_hedges(20), 0);
}

TEST_F(Hedge, StartsWithinMillisecondsEvenAfterSlowLookups) {
  start_client();
  for (int index = 0; index < 300; ++index) {
    start_lookup({kRow});
    const auto reads = answer_plan(take_message<PlanRequest>());
    if (index % 20 == 19) run_for(50ms);
    answer_reads(reads);
    for (const auto& hedge : network_.take_messages<PlanRequest>()) answer_plan(hedge);
  }
  const PendingCall& call = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  answer_reads(answer_plan(take_message<PlanRequest>(2ms)));
  expect_rows(call);
}

TEST_F(Hedge, WaitsLongerWhileReadsAreQueueing) {
  start_client();
  const auto complete_lookup = [&](Duration latency) {
    start_lookup({kRow});
    const auto reads = answer_plan(take_message<PlanRequest>());
    run_for(latency);
    answer_reads(reads);
    for (const auto& hedge : network_.take_messages<PlanRequest>()) answer_plan(hedge);
  };
  complete_lookup(1ms);
  for (int index = 0; index < 100; ++index) complete_lookup(20ms);
  complete_lookup(60ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 0);
  complete_lookup(200ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 1);
}

TEST_F(Hedge, IsNotSentBecauseTheClientWasPaused) {
  start_client();
  start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  process_.get_runtime().pause();
  run_for(1s);
  process_.get_runtime().resume();
  run_for(5ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 0);
}

TEST_F(Failover, LeavesASilentLeaderThatOwesOnlyAFinishedCall) {
  start_client();
  start_lookup({kRow}, 20ms);
  take_message<PlanRequest>();
  silent_hosts_.insert(leader_);
  leader_ = "coordinator1";
  view_.epoch = view_.term = 2;
  run_for(1s);
  start_lookup({kRow});
  EXPECT_EQ(take_message<PlanRequest>(200ms).host, "coordinator1");
}

TEST_F(Failover, DropsExclusionsThatMakeARowUndecodable) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  const Position position = get_plain_position(kRow);
  network_.disconnect_host("server" + std::to_string(position));
  for (Member& member : view_.members) member.state = MemberState::kOut;
  view_.members[position].state = MemberState::kInSync;
  const Duration start_time = get_time();
  serve_until_complete(call);
  expect_rows(call);
  EXPECT_LT(get_time() - start_time, 250ms);
}

TEST_F(Failover, ReadsFromTheSpareThatANewRosterNames) {
  start_client();
  start_lookup({kRow});
  const auto plan = take_message<PlanRequest>();
  view_.epoch = view_.roster_epoch = 2;
  view_.members[get_plain_position(kRow)].server = 7;
  EXPECT_TRUE(answer_plan(plan).empty());
  EXPECT_EQ(answer_plan(take_message<PlanRequest>()).at(0).host, "server7");
}

TEST_F(Failover, LeavesASilentLeaderOnlyForItsSuccessor) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  const auto lost_plan = take_message<PlanRequest>();
  silent_hosts_ = {"coordinator0"};
  run_for(550ms);
  EXPECT_TRUE(network_.take_messages<PlanRequest>().empty());
  leader_ = "coordinator1";
  view_.epoch = view_.term = 2;
  const auto plan = take_message<PlanRequest>(110ms);
  EXPECT_EQ(plan.host, "coordinator1");
  EXPECT_TRUE(answer_plan(lost_plan).empty());
  answer_reads(answer_plan(plan));
  expect_rows(call);
}

class Announcement : public ScriptedCluster {
 protected:
  void SetUp() override { start_client(); }

  void announce_standby(Epoch term) {
    network_.deliver_message(network_.find_connection("coordinator1"), LeaderAnnouncement{term});
  }
  void elect_standby() {
    leader_ = "coordinator1";
    view_.epoch = view_.term = 2;
    announce_standby(view_.term);
  }
};

TEST_F(Announcement, MovesRequestsBeforeTheSuccessorHasAView) {
  const PendingCall& call = start_lookup({kRow});
  take_message<PlanRequest>();
  silent_hosts_ = {"coordinator0", "coordinator1"};
  elect_standby();
  const auto plan = take_message<PlanRequest>(1ms);
  EXPECT_EQ(plan.host, "coordinator1");
  answer_reads(answer_plan(plan));
  expect_rows(call);
}

TEST_F(Announcement, EndsTheBackoffThatThePredecessorCaused) {
  start_lookup({kRow});
  silent_hosts_ = {"coordinator0"};
  for (int retry = 0; retry < 10; ++retry) refuse_plan(take_message<PlanRequest>(), ReplyCode::kRetry);
  elect_standby();
  EXPECT_EQ(take_message<PlanRequest>(1ms).host, "coordinator1");
}

TEST_F(Announcement, OfAnEarlierTermIsIgnored) {
  view_.epoch = view_.term = 5;
  const PendingCall& call = start_lookup({kRow});
  const auto plan = take_message<PlanRequest>();
  announce_standby(4);
  answer_reads(answer_plan(plan));
  expect_rows(call);
}

TEST_F(Failover, LeavesALeaderThatOnlyAnswersRetry) {
  start_client();
  start_lookup({kRow});
  auto plan = take_message<PlanRequest>();
  silent_hosts_ = {"coordinator0"};
  leader_ = "coordinator1";
  view_.epoch = view_.term = 2;
  for (int retry = 0; retry < 10 && plan.host == "coordinator0"; ++retry) {
    refuse_plan(plan, ReplyCode::kRetry);
    plan = take_message<PlanRequest>();
  }
  EXPECT_EQ(plan.host, "coordinator1");
}

TEST_F(Failover, ReconnectsWithBackoffAndNamesTheCause) {
  start_client();
  silent_hosts_ = {"coordinator0", "coordinator1"};
  const PendingCall& call = start_lookup({kRow}, 2s);
  while (!call.result) {
    for (const std::string& host : silent_hosts_)
      network_.disconnect_host(host, absl::UnavailableError("refused"));
    run_for(1ms);
  }
  expect_failure(call, ErrorCode::kUnavailable, "coordinator1 at coordinator1:1 (refused)");
  EXPECT_LT(network_.connect_counts["coordinator0"], 20);
}

TEST_F(Failover, WrongSecretFailsAtOnce) {
  start_client();
  silent_hosts_ = {"coordinator0", "coordinator1"};
  const PendingCall& call = start_lookup({kRow});
  network_.disconnect_host("coordinator0", absl::PermissionDeniedError("wrong secret"));
  run_for(1ms);
  expect_failure(call, ErrorCode::kPermissionDenied, "wrong secret");
}

}  // namespace
}  // namespace batchstore::client
