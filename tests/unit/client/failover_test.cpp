#include <gmock/gmock.h>

#include "protocol/leader_announcement.h"
#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

using Failover = ScriptedCluster;

TEST_F(Failover, LeavesASilentLeaderThatOwesOnlyAFinishedCall) {
  start_client();
  start_lookup({kRow}, 20ms);
  take_message<PlanRequest>();
  silent_hosts_.insert(leader_);
  leader_ = "coordinator1";
  view_.epoch = view_.term = 2;
  run_for(1s);
  start_lookup({kRow});
  run_for(200ms);
  EXPECT_EQ(network_.take_messages<PlanRequest>().back().host, "coordinator1");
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

TEST_F(Failover, OneCoordinatorWithAnotherSecretFailsNoCall) {
  start_client();
  silent_hosts_ = {"coordinator0", "coordinator1"};
  const PendingCall& call = start_lookup({kRow});
  network_.disconnect_host("coordinator0", absl::PermissionDeniedError("wrong secret"));
  network_.disconnect_host("coordinator1", absl::UnavailableError("refused"));
  run_for(1ms);
  EXPECT_FALSE(call.result.has_value());
}

TEST_F(Failover, WhileACoordinatorIsDownAServerConfirmsThatTheSecretIsWrong) {
  network_.role = Role::kReader;
  start_client();
  silent_hosts_ = {"coordinator0", "coordinator1"};
  const PendingCall& call = start_lookup({kRow}, 30s);
  for (const absl::Status& server_error :
       {absl::UnavailableError("reset"), absl::PermissionDeniedError("wrong secret")}) {
    ASSERT_FALSE(call.result.has_value());
    for (int step = 0; step < 3000 && !call.result; ++step) {
      network_.disconnect_host("coordinator0", absl::PermissionDeniedError("wrong secret"));
      network_.disconnect_host("coordinator1", absl::UnavailableError("refused"));
      for (const NodeConfig& server : config_.servers) {
        silent_hosts_.insert(server.name);
        network_.disconnect_host(server.name, server_error);
      }
      run_for(1ms);
    }
  }
  ASSERT_TRUE(call.result.has_value());
  expect_failure(call, ErrorCode::kPermissionDenied, "wrong secret");
}

TEST_F(Failover, WrongSecretFailsAtOnce) {
  start_client();
  silent_hosts_ = {"coordinator0", "coordinator1"};
  const PendingCall& call = start_lookup({kRow});
  for (const std::string& host : silent_hosts_)
    network_.disconnect_host(host, absl::PermissionDeniedError("wrong secret"));
  run_for(1ms);
  expect_failure(call, ErrorCode::kPermissionDenied, "wrong secret");
}

}  // namespace
}  // namespace batchstore::client
