#include <gmock/gmock.h>

#include "client/read/read_flow.h"
#include "client/read/suspect_list.h"
#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

class Hedge : public ScriptedCluster {
 protected:
  // Returns the number of hedges that a lookup causes if its read takes `latency`.
  uint64_t count_hedges(Duration latency) {
    const uint64_t initial_count = core_->get_statistics().hedged_reads;
    const PendingCall& call = start_lookup({kRow});
    const auto reads = answer_plan(take_message<PlanRequest>());
    run_for(latency);
    answer_reads(reads);
    serve_until_complete(call);
    network_.take_messages<ReadRequest>();
    return core_->get_statistics().hedged_reads - initial_count;
  }

  void refuse_reads(const std::vector<Sent<ReadRequest>>& reads) {
    for (const auto& read : reads)
      network_.deliver_message(read.connection, SymbolReply{read.message.items.at(0).tag, ReplyCode::kBusy});
  }
};

TEST_F(Hedge, NeedsNoPlanAndIgnoresTheLateReply) {
  start_client();
  const PendingCall& call = start_lookup({kRow, kRow + 1});
  auto reads = answer_plan(take_message<PlanRequest>());
  if (reads.at(0).message.position != get_plain_position(kRow)) std::swap(reads[0], reads.at(1));
  answer_reads({reads[1]});
  const auto hedges = wait_for_reads(10ms);
  ASSERT_EQ(hedges.size(), 2);
  for (const auto& hedge : hedges) {
    EXPECT_TRUE(hedge.message.is_hedge);
    EXPECT_NE(hedge.message.position, get_plain_position(kRow));
    EXPECT_EQ(hedge.message.items.size(), 1);  // Not for the finished row.
  }
  answer_reads(hedges);
  commit_row(kRow);
  answer_reads({reads[0]});
  expect_rows(call);
  EXPECT_TRUE(network_.take_messages<PlanRequest>().empty());
}

TEST_F(Hedge, UsesTheReadablePositionsReadIndexAndPinsOfItsPlan) {
  start_client();
  for (int index = 0; index < 10; ++index) {
    start_lookup({kRow});
    const auto request = take_message<PlanRequest>();
    PlanReply plan = make_plan(request.message);
    plan.pins = {{.item = 0, .slot = 2, .version = 9}};
    const Position unreadable = (get_plain_position(kRow) + 1 + index % 6) % 7;
    plan.readable.erase(unreadable);
    network_.deliver_message(request.connection, plan);
    network_.take_messages<ReadRequest>();
    const auto hedges = wait_for_reads();
    ASSERT_FALSE(hedges.empty());
    for (const auto& hedge : hedges) {
      EXPECT_NE(hedge.message.position, unreadable);
      EXPECT_EQ(hedge.message.read_index, plan.read_index);
      EXPECT_EQ(hedge.message.pins.at(0).version, 9);
    }
    answer_reads(hedges);
    run_for(get_suspicion_duration(Timing{}));
  }
}

TEST_F(Hedge, DelayIgnoresATakeoverDuringTheFirstPlan) {
  ReadFlow flow(kMaxSmallLookupRows);
  flow.record_plan(3s, {.latency = 3s, .timeout = 30s});
  EXPECT_LT(flow.get_hedge_delay(), 500ms);
}

TEST_F(Hedge, KeepsTheServerExcludedBriefly) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  answer_reads(wait_for_reads());
  expect_rows(call);
  start_lookup({kRow});
  const auto plan = take_message<PlanRequest>();
  EXPECT_THAT(plan.message.excluded, ::testing::ElementsAre(get_plain_position(kRow)));
  answer_reads(answer_plan(plan));
  run_for(1s);
  start_lookup({kRow});
  EXPECT_TRUE(take_message<PlanRequest>().message.excluded.empty());
}

TEST_F(Hedge, OriginalReadStillCompletesIfTheHedgeIsRefused) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  const auto reads = answer_plan(take_message<PlanRequest>());
  refuse_reads(wait_for_reads());
  answer_reads(reads);
  expect_rows(call);
}

TEST_F(Hedge, IsFollowedByANewPlanIfItIsRefused) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  refuse_reads(wait_for_reads());
  const auto plan = take_message<PlanRequest>(20ms);
  EXPECT_THAT(plan.message.excluded, ::testing::ElementsAre(get_plain_position(kRow)));
  answer_reads(answer_plan(plan));
  expect_rows(call);
}

TEST_F(Hedge, IsReplacedIfItStallsToo) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  const auto stalled = wait_for_reads();
  const auto replacement = wait_for_reads(400ms);
  for (const auto& read : replacement) {
    for (const auto& earlier : stalled) EXPECT_NE(read.host, earlier.host);
  }
  answer_reads(replacement);
  expect_rows(call);
}

TEST_F(Hedge, WaitsForTheGrantedRound) {
  start_client({.cache_bytes = 0}, 100);
  start_lookup({kRow});
  const auto request = take_message<PlanRequest>();
  PlanReply plan = make_plan(request.message);
  plan.grants.at(0).round_offset = plan.wait_rounds = 50;
  network_.deliver_message(request.connection, plan);
  run_for(500ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 0);
  run_for(60ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 1);
}

TEST_F(Hedge, DoesNotWaitForTheRoundOfAReadThatOvertakes) {
  start_client({.cache_bytes = 0}, 100);
  start_lookup({kRow});
  const auto request = take_message<PlanRequest>();
  PlanReply plan = make_plan(request.message);
  plan.grants.at(0).round_offset = 500;
  network_.deliver_message(request.connection, plan);
  run_for(60ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 1);
}

TEST_F(Hedge, DoesNotAmplifyAGeneralDelay) {
  start_client();
  start_lookup(make_id_range(1000));
  answer_plan(take_message<PlanRequest>());
  run_for(200ms);
  EXPECT_EQ(core_->get_statistics().hedged_reads, 0);
  EXPECT_TRUE(network_.take_messages<PlanRequest>().empty());
  run_for(1s);
  size_t repeated_count = core_->get_statistics().hedged_reads;
  for (const auto& plan : network_.take_messages<PlanRequest>()) repeated_count += plan.message.items.size();
  EXPECT_THAT(repeated_count, ::testing::AllOf(::testing::Gt(0), ::testing::Le(100)));
}

TEST_F(Hedge, StopsOnceEveryBatchIsSlow) {
  start_client();
  EXPECT_GT(count_hedges(200ms), 0);
  for (int index = 0; index < 20; ++index) count_hedges(200ms);
  for (int index = 0; index < 20; ++index) EXPECT_EQ(count_hedges(200ms), 0);
}

TEST_F(Hedge, StartsWithinMillisecondsEvenAfterSlowLookups) {
  start_client();
  for (int index = 0; index < 300; ++index) count_hedges(index % 20 == 19 ? 50ms : 0ms);
  EXPECT_GT(count_hedges(2ms), 0);
}

TEST_F(Hedge, WaitsLongerWhileReadsAreQueueing) {
  start_client();
  count_hedges(1ms);
  for (int index = 0; index < 100; ++index) count_hedges(20ms);
  EXPECT_EQ(count_hedges(60ms), 0);
  EXPECT_GT(count_hedges(200ms), 0);
}

TEST_F(Hedge, LeavesTimeForItselfHoweverSlowEarlierReadsWere) {
  start_client();
  count_hedges(0ms);
  for (int index = 0; index < 40; ++index) count_hedges(190ms);
  const PendingCall& call = start_lookup({kRow}, 400ms);
  answer_plan(take_message<PlanRequest>());
  answer_reads(wait_for_reads());
  expect_rows(call);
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

}  // namespace
}  // namespace batchstore::client
