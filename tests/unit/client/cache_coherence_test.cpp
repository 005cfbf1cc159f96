#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

class CacheCoherence : public ScriptedCluster {
 protected:
  void SetUp() override { start_client({}); }

  void read_row(int64_t id, Version version) {
    const PendingCall& call = start_lookup({id});
    serve_until_complete(call);
    expect_rows(call, version);
  }
  uint64_t get_symbol_count() const { return core_->get_statistics().symbols_read; }
};

TEST_F(CacheCoherence, HitWaitsForTheReplyToItsOwnRequest) {
  read_row(kRow, 1);
  start_lookup({kRow + 1});
  const auto earlier_plan = take_message<PlanRequest>();
  const PendingCall& call = start_lookup({kRow});
  const auto validation = take_message<PlanRequest>();
  EXPECT_TRUE(validation.message.items.empty());
  answer_plan(earlier_plan);
  EXPECT_FALSE(call.result);
  EXPECT_TRUE(answer_plan(validation).empty());
  expect_rows(call);
  EXPECT_EQ(core_->get_statistics().cache_hits, 1);
}

TEST_F(CacheCoherence, CommitInvalidatesOnlyItsRow) {
  read_row(kRow, 1);
  read_row(kRow + 1, 1);
  commit_row(kRow);
  read_row(kRow, 2);
  read_row(kRow, 2);
  read_row(kRow + 1, 1);
  EXPECT_EQ(get_symbol_count(), 3);
}

TEST_F(CacheCoherence, NewChangeLogEmptiesTheCache) {
  read_row(kRow, 1);
  versions_[kRow] = 2;
  ++change_log_id_;
  read_row(kRow, 2);
}

TEST_F(CacheCoherence, NewTermThatContinuesTheChangeLogKeepsTheCache) {
  read_row(kRow, 1);
  view_.epoch = view_.term = 2;
  read_row(kRow, 1);
  EXPECT_EQ(get_symbol_count(), 1);
}

TEST_F(CacheCoherence, UnlistedChangeInvalidatesOnlyItsRow) {
  read_row(kRow, 1);
  read_row(kRow + 2, 1);
  commit_row(kRow);
  start_lookup({kRow + 1});
  const auto request = take_message<PlanRequest>();
  PlanReply reply = make_plan(request.message);
  reply.changes.clear();
  network_.deliver_message(request.connection, reply);
  read_row(kRow, 2);
  const uint64_t symbol_count = get_symbol_count();
  read_row(kRow, 2);
  read_row(kRow + 2, 1);
  EXPECT_EQ(get_symbol_count(), symbol_count);
}

TEST_F(CacheCoherence, InvalidatedHitNeedsNoSecondPlanRequest) {
  read_row(kRow, 1);
  commit_row(kRow);
  const PendingCall& call = start_lookup({kRow});
  answer_reads(answer_plan(take_message<PlanRequest>()));
  expect_rows(call, 2);
}

TEST_F(CacheCoherence, BusyReplyDoesNotValidateAChangedRow) {
  read_row(kRow, 1);
  commit_row(kRow);
  const PendingCall& call = start_lookup({kRow});
  refuse_plan(take_message<PlanRequest>(), ReplyCode::kBusy);
  serve_until_complete(call);
  expect_rows(call, 2);
}

TEST_F(CacheCoherence, ReplyToACancelledLookupIsApplied) {
  read_row(kRow, 1);
  read_row(kRow + 1, 1);
  commit_row(kRow + 1);
  core_->cancel_call(start_lookup({kRow}).id);
  const auto cancelled_request = take_message<PlanRequest>();
  const PendingCall& call = start_lookup({kRow});
  const auto request = take_message<PlanRequest>();
  answer_plan(cancelled_request);
  PlanReply reply = make_plan(request.message);
  reply.changes.clear();  // The previous reply listed them.
  network_.deliver_message(request.connection, reply);
  serve_until_complete(call);
  EXPECT_EQ(core_->get_statistics().cache_hits, 1);
  read_row(kRow + 1, 2);
}

TEST_F(CacheCoherence, ChangeThatIsListedTwiceKeepsTheNewerFill) {
  read_row(kRow + 1, 1);
  commit_row(kRow);
  start_lookup({kRow});
  const auto first_request = take_message<PlanRequest>();
  start_lookup({kRow + 1});
  const auto second_request = take_message<PlanRequest>();
  const auto reads = answer_plan(first_request);
  commit_row(kRow + 2);
  answer_plan(second_request);
  answer_reads(reads);
  read_row(kRow, 2);
  EXPECT_EQ(get_symbol_count(), 2);
}

TEST_F(CacheCoherence, FillThatRacesACommitIsDiscarded) {
  const PendingCall& slow_call = start_lookup({kRow});
  const auto slow_reads = answer_plan(take_message<PlanRequest>());
  commit_row(kRow);
  read_row(kRow + 1, 1);  // Consumes the invalidation.
  versions_[kRow] = 1;
  answer_reads(slow_reads);
  expect_rows(slow_call, 1);
  versions_[kRow] = 2;
  read_row(kRow, 2);
}

TEST_F(CacheCoherence, LaterPlanDoesNotRevalidateAStaleFill) {
  const PendingCall& call = start_lookup({kRow});
  const auto slow_reads = answer_plan(take_message<PlanRequest>());
  commit_row(kRow);
  read_row(kRow + 1, 1);
  versions_[kRow] = 1;
  answer_reads(slow_reads);
  expect_rows(call, 1);
  versions_[kRow] = 2;
  read_row(kRow, 2);
}

TEST_F(CacheCoherence, ConcurrentLookupsShareOneRead) {
  const PendingCall& first = start_lookup({kRow});
  const PendingCall& second = start_lookup({kRow});
  const auto plans = network_.take_messages<PlanRequest>();
  EXPECT_TRUE(answer_plan(plans.at(1)).empty());
  answer_reads(answer_plan(plans[0]));
  expect_rows(first);
  expect_rows(second);
  EXPECT_EQ(get_symbol_count(), 1);
}

TEST_F(CacheCoherence, LookupAfterACommitDoesNotJoinAnOlderFetch) {
  start_lookup({kRow});
  const auto slow_reads = answer_plan(take_message<PlanRequest>());
  commit_row(kRow);
  const PendingCall& call = start_lookup({kRow});
  const auto reads = answer_plan(take_message<PlanRequest>());
  versions_[kRow] = 1;
  answer_reads(slow_reads);
  versions_[kRow] = 2;
  answer_reads(reads);
  expect_rows(call, 2);
}

TEST_F(CacheCoherence, WaiterAndOwnerSurviveEachOthersCancellation) {
  const PendingCall& owner = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  const PendingCall& next_owner = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  core_->cancel_call(owner.id);
  const auto reads = answer_plan(take_message<PlanRequest>(2ms));
  const PendingCall& waiter = start_lookup({kRow});
  answer_plan(take_message<PlanRequest>());
  core_->cancel_call(waiter.id);
  answer_reads(reads);
  expect_rows(next_owner);
  EXPECT_EQ(waiter.rows, Buffer(kRowBytes));
}

TEST_F(CacheCoherence, BusyReplyValidatesHits) {
  read_row(kRow, 1);
  start_lookup({kRow, kRow + 1});
  refuse_plan(take_message<PlanRequest>(), ReplyCode::kBusy);
  EXPECT_EQ(core_->get_statistics().cache_hits, 1);
}

TEST_F(CacheCoherence, RetryReplyValidatesNothing) {
  read_row(kRow, 1);
  const PendingCall& call = start_lookup({kRow});
  refuse_plan(take_message<PlanRequest>(), ReplyCode::kRetry);
  run_for(1ms);
  EXPECT_FALSE(call.result);
  serve_until_complete(call);
  expect_rows(call);
}

}  // namespace
}  // namespace batchstore::client
