#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

class DatagramRead : public ScriptedCluster {
 protected:
  void SetUp() override {
    network_.datagram_capacity = 1452;
    start_client();
  }

  Sent<ReadRequest> request_row() {
    start_lookup({kRow});
    return answer_plan(take_message<PlanRequest>()).at(0);
  }
};

TEST_F(DatagramRead, UsesTheStreamWhileTheOutstandingRepliesFillTheWindow) {
  constexpr size_t kWindowReadCount = kDatagramWindowBytes / 1024;
  std::vector<int64_t> ids;
  for (int64_t id = kRow + 1; ids.size() < kWindowReadCount; ++id) {
    if (get_plain_position(id) == get_plain_position(kRow)) ids.push_back(id);
  }
  start_lookup(ids);
  const auto first = answer_plan(take_message<PlanRequest>()).at(0);
  const auto second = request_row();
  EXPECT_TRUE(first.message.is_datagram);
  EXPECT_FALSE(second.message.is_datagram);
  answer_reads({first, second});
  EXPECT_TRUE(request_row().message.is_datagram);
  EXPECT_EQ(core_->get_statistics().datagram_reads, kWindowReadCount + 1);
}

TEST_F(DatagramRead, UsesTheStreamIfOneReplyExceedsADatagram) {
  network_.datagram_capacity = 1000;
  EXPECT_FALSE(request_row().message.is_datagram);
}

TEST_F(DatagramRead, IsRepeatedAfterItsLifetimeIfNoHedgeCanReplaceIt) {
  for (Member& member : view_.members) member.state = MemberState::kOut;
  view_.members[get_plain_position(kRow)].state = MemberState::kInSync;
  const Duration start_time = get_time();
  const Duration lifetime = request_row().message.lifetime;
  EXPECT_LT(lifetime, 250ms);
  const auto retry = take_message<PlanRequest>(500ms);
  EXPECT_GE(get_time() - start_time, lifetime);
  answer_reads(answer_plan(retry));
  serve_until_complete(calls_.back());
  expect_rows(calls_.back());
}

TEST_F(DatagramRead, IsNotRepeatedWhileMostServersAreInTheirHandshake) {
  start_lookup(make_id_range(64), 60s);
  network_.handshake_duration = 1500ms;
  answer_plan(take_message<PlanRequest>());
  run_for(5900ms);  // The first replies take about as long again as the handshakes.
  EXPECT_TRUE(network_.take_messages<PlanRequest>().empty());
  EXPECT_TRUE(network_.take_messages<ReadRequest>().empty());
  EXPECT_FALSE(take_message<PlanRequest>(2s).message.items.empty());
}

TEST_F(DatagramRead, IsRepeatedBeforeItsDeadlineIfItWasLostAfterSlowHandshakes) {
  start_lookup(make_id_range(64), 5s);
  network_.handshake_duration = 1250ms;
  answer_plan(take_message<PlanRequest>());
  serve_until_complete(calls_.back());
  expect_rows(calls_.back());
}

TEST_F(DatagramRead, IsRetriedLessOftenTheLongerItsCallHasWaited) {
  const Duration start_time = get_time();
  start_lookup({kRow}, 60s);
  answer_plan(take_message<PlanRequest>());
  Duration previous_time = start_time;
  int late_retry_count = 0;
  for (; get_time() < start_time + 30s; run_for(1ms)) {
    for (const auto& request : network_.take_messages<PlanRequest>()) {
      const Duration waited_time = previous_time - start_time;
      if (waited_time > 2s) {
        EXPECT_GT(get_time() - previous_time, waited_time * 2 / 5);
        ++late_retry_count;
      }
      previous_time = get_time();
      answer_plan(request);
    }
  }
  EXPECT_GT(late_retry_count, 0);
}

TEST_F(DatagramRead, ExpiresBeforeItsCallOnlyOnceItsServerHasAnswered) {
  network_.handshake_duration = 1500ms;
  for (const bool has_answered : {false, true}) {
    start_lookup({kRow}, 60s);
    const std::vector<Sent<ReadRequest>> reads = answer_plan(take_message<PlanRequest>());
    ASSERT_TRUE(reads.at(0).message.is_datagram);
    EXPECT_EQ(reads[0].message.lifetime < 1s, has_answered);
    answer_reads(reads);
  }
}

class OnlyTheDirectHandshakeEnds : public DatagramRead {
 protected:
  // Starts a lookup and answers only its plan requests for 8 s. Then only the row's own server answers.
  // Returns the reads that have waited for the handshakes.
  std::vector<Sent<ReadRequest>> wait_for_handshake() {
    network_.handshake_duration = 1h;
    start_lookup({kRow}, 15s);
    std::vector<Sent<ReadRequest>> reads = answer_plan(take_message<PlanRequest>());
    for (const Duration end_time = get_time() + 8s; get_time() < end_time; run_for(1ms)) {
      std::ranges::move(network_.take_messages<ReadRequest>(), std::back_inserter(reads));
      for (const auto& request : network_.take_messages<PlanRequest>())
        std::ranges::move(answer_plan(request), std::back_inserter(reads));
    }
    network_.host_without_handshake = reads.at(0).host;
    for (const NodeConfig& server : config_.servers) silent_hosts_.insert(server.name);
    EXPECT_EQ(silent_hosts_.erase(reads.at(0).host), 1);
    return reads;
  }
};

TEST_F(OnlyTheDirectHandshakeEnds, AndAWaitingReadCompletesTheLookup) {
  answer_reads(wait_for_handshake());
  expect_rows(calls_.back());
}

TEST_F(OnlyTheDirectHandshakeEnds, AndARetryReplacesTheExpiredReads) {
  wait_for_handshake();
  serve_until_complete(calls_.back());
  expect_rows(calls_.back());
}

TEST_F(DatagramRead, OpensNoStreamAfterFailuresOtherThanLosses) {
  Sent<ReadRequest> read = request_row();
  for (int count = 0; count < 4; ++count) {
    network_.deliver_message(read.connection, SymbolReply{read.message.items.at(0).tag, ReplyCode::kBusy});
    read = answer_plan(take_message<PlanRequest>(500ms)).at(0);
    EXPECT_TRUE(read.message.is_datagram);
  }
}

TEST_F(DatagramRead, IsRepeatedSoonAfterAnOverloadHasEnded) {
  const auto read_other_row = [&](Duration latency) {
    const PendingCall& call = start_lookup({kRow + 1}, 60s);
    const auto reads = answer_plan(take_message<PlanRequest>());
    run_for(latency);
    answer_reads(reads);
    serve_until_complete(call);
    network_.take_messages<ReadRequest>();
  };
  network_.datagram_capacity = 0;
  for (Duration latency = 1ms; latency < 3s; latency += latency / 16) read_other_row(latency);
  network_.datagram_capacity = 1452;
  start_lookup({kRow}, 60s);
  answer_plan(take_message<PlanRequest>());
  for (int count = 0; count < 100; ++count) read_other_row(0ms);
  const uint64_t hedge_count = core_->get_statistics().hedged_reads;
  run_for(1s);
  EXPECT_GT(core_->get_statistics().hedged_reads, hedge_count);
}

class PlansArriveTogether : public DatagramRead {
 protected:
  // Answers the plans of two lookups of one row in one turn. The second pins the row.
  std::vector<Sent<ReadRequest>> answer_two_plans(CommitIndex second_read_index) {
    network_.datagram_capacity = 8000;
    start_lookup({kRow});
    start_lookup({kRow});
    const auto plans = network_.take_messages<PlanRequest>();
    PlanReply second = make_plan(plans.at(1).message);
    second.read_index = second_read_index;
    second.pins.push_back({0, placement_.locate_row(kRow).slot, 1});
    network_.deliver_message(plans[0].connection, make_plan(plans[0].message));
    network_.deliver_message(plans[1].connection, second);
    run_for(200us);
    return network_.take_messages<ReadRequest>();
  }
};

TEST_F(PlansArriveTogether, TheirReadsShareADatagram) {
  const auto reads = answer_two_plans(commit_index_);
  ASSERT_EQ(reads.size(), 1);
  EXPECT_TRUE(reads[0].message.is_datagram);
  EXPECT_EQ(reads[0].message.pins.at(0).item, 1);
  answer_reads(reads);
  for (const PendingCall& call : calls_) expect_rows(call);
}

TEST_F(PlansArriveTogether, ReadsAtDifferentReadIndexesStaySeparate) {
  const auto reads = answer_two_plans(commit_index_ + 1);
  ASSERT_EQ(reads.size(), 2);
  EXPECT_EQ(reads[0].message.read_index, commit_index_);
  EXPECT_EQ(reads[1].message.read_index, commit_index_ + 1);
}

TEST_F(DatagramRead, DoesNotWaitForAnUnansweredPlan) {
  start_lookup({kRow});
  start_lookup({kRow});
  EXPECT_EQ(answer_plan(network_.take_messages<PlanRequest>().at(0)).size(), 1);
}

using LargeLookup = ScriptedCluster;

TEST_F(LargeLookup, SendsTheReadsOfParallelPlansOnTheStream) {
  network_.datagram_capacity = 1452;
  start_client({.cache_bytes = 0}, 500);
  start_lookup(make_id_range(7 * 128 + 1));
  answer_plan(take_message<PlanRequest>());
  const auto last_plan = take_message<PlanRequest>();
  ASSERT_EQ(last_plan.message.items.size(), 1);
  EXPECT_FALSE(answer_plan(last_plan).at(0).message.is_datagram);
}

TEST_F(DatagramRead, IsHedgedWithDatagramsUntilItsServerIsLateTwice) {
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(request_row().message.is_datagram);
    const auto hedges = wait_for_reads();
    EXPECT_EQ(hedges.at(0).message.is_datagram,
              index == 0);  // The scripted network suspends all connections.
    answer_reads(hedges);
    run_for(1s);
  }
  EXPECT_FALSE(request_row().message.is_datagram);
}

TEST_F(DatagramRead, IsTurnedOffByTheClusterFile) {
  config_.limits.datagram_bytes = 0;
  core_ = std::make_unique<ClientCore>(config_, layout_, process_.get_runtime(), network_,
                                       ClientOptions{.cache_bytes = 0});
  EXPECT_FALSE(request_row().message.is_datagram);
}

TEST_F(DatagramRead, IsDeferrableOnlyWhileLookupsAreSlow) {
  for (Member& member : view_.members) member.state = MemberState::kOut;  // Prevents hedges.
  view_.members[get_plain_position(kRow)].state = MemberState::kInSync;
  const auto slow = request_row();
  EXPECT_EQ(network_.last_urgency, Urgency::kImmediate);
  run_for(20 * kMaxDatagramDeferral);
  answer_reads({slow});
  const auto deferred = request_row();
  EXPECT_EQ(network_.last_urgency, Urgency::kDeferrable);
  run_for(kMaxDatagramDeferral / 4);
  answer_reads({deferred});
  request_row();
  EXPECT_EQ(network_.last_urgency, Urgency::kImmediate);
}

}  // namespace
}  // namespace batchstore::client
