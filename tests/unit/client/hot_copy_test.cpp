#include <gmock/gmock.h>

#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

class HotCopyRead : public ScriptedCluster {
 protected:
  static constexpr ServerId kSpare = 7;

  void SetUp() override { start_client(); }

  // Grants the last item of `request` from a copy on `server`.
  std::vector<Sent<ReadRequest>> grant_copy(const Sent<PlanRequest>& request, ServerId server, Epoch term = 1,
                                            Version min_version = 1) {
    EXPECT_TRUE(request.message.allows_copies);
    PlanReply plan = make_plan(request.message);
    plan.grants.resize(plan.grants.size() - std::exchange(plan.set_sizes.back(), 0));
    plan.copy_grants = {{.item = static_cast<uint32_t>(plan.set_sizes.size() - 1),
                         .server = server,
                         .term = term,
                         .round = 77,
                         .copy = 9,
                         .min_version = min_version}};
    network_.deliver_message(request.connection, plan);
    run_for(200us);
    return network_.take_messages<ReadRequest>();
  }

  void answer_copy_read(const Sent<ReadRequest>& read, ReplyCode code = ReplyCode::kOk) {
    const Buffer record = make_symbol(placement_.locate_row(kRow).stripe, get_plain_position(kRow), false);
    network_.deliver_message(read.connection, SymbolReply{read.message.copy_items.at(0).tag, code,
                                                          code == ReplyCode::kOk ? Bytes(record) : Bytes()});
    run_for(200us);
  }
};

TEST_F(HotCopyRead, GoesToTheGrantedServerWithItsTermAndRound) {
  const PendingCall& call = start_lookup({kRow});
  const auto read = grant_copy(take_message<PlanRequest>(), kSpare, /*term=*/5).at(0);
  EXPECT_EQ(read.host, "server7");
  EXPECT_EQ(read.message.term, 5);
  EXPECT_EQ(read.message.copy_items.at(0).round, 77);
  answer_copy_read(read);
  expect_rows(call);
}

TEST_F(HotCopyRead, SharesARequestWithASymbolOfTheSameServer) {
  const PendingCall& call = start_lookup({kRow + 1, kRow});
  const auto reads = grant_copy(take_message<PlanRequest>(), get_plain_position(kRow + 1));
  ASSERT_EQ(reads.size(), 1);
  answer_reads(reads);
  answer_copy_read(reads[0]);
  expect_rows(call);
}

TEST_F(HotCopyRead, RejectsARecordOlderThanTheGrant) {
  const PendingCall& call = start_lookup({kRow});
  answer_copy_read(grant_copy(take_message<PlanRequest>(), kSpare, /*term=*/1, /*min_version=*/2).at(0));
  EXPECT_FALSE(call.result);
  commit_row(kRow);
  serve_until_complete(call);
  expect_rows(call, 2);
}

TEST_F(HotCopyRead, AvoidsALostCopyAndThenAllCopies) {
  const PendingCall& call = start_lookup({kRow});
  answer_copy_read(grant_copy(take_message<PlanRequest>(), kSpare).at(0), ReplyCode::kUnavailable);
  const auto second = take_message<PlanRequest>(1ms);
  EXPECT_THAT(second.message.excluded_servers, ::testing::ElementsAre(kSpare));
  answer_copy_read(grant_copy(second, 0).at(0), ReplyCode::kUnavailable);
  const auto third = take_message<PlanRequest>();
  EXPECT_FALSE(third.message.allows_copies);
  EXPECT_TRUE(third.message.excluded.empty());
  answer_reads(answer_plan(third));
  expect_rows(call);
}

TEST_F(HotCopyRead, IsHedgedAndItsServerAvoidedByLaterPlans) {
  const PendingCall& call = start_lookup({kRow});
  grant_copy(take_message<PlanRequest>(), kSpare);
  answer_reads(wait_for_reads());
  expect_rows(call);
  start_lookup({kRow});
  EXPECT_THAT(take_message<PlanRequest>().message.excluded_servers, ::testing::ElementsAre(kSpare));
}

}  // namespace
}  // namespace batchstore::client
