#include <gmock/gmock.h>

#include <numeric>

#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

using ::testing::ElementsAre;

class RowWrite : public ScriptedCluster {
 protected:
  void SetUp() override { start_client(); }

  void answer_write(const Sent<WriteRequest>& request, ReplyCode code, Version version = 0) {
    network_.deliver_message(request.connection,
                             WriteReply{request.message.request_id, code, false, version, ++commit_index_});
    run_for(200us);
  }
  void evict_primary() {
    ++view_.epoch;
    view_.members[get_plain_position(kRow)].state = MemberState::kOut;
  }
};

TEST_F(RowWrite, PutSendsOnlyTheLastOfRepeatedIds) {
  const PendingCall& call = start_write(WriteKind::kPut, {kRow, kRow, kRow});
  const auto request = take_message<WriteRequest>();
  EXPECT_EQ(request.host, "server" + std::to_string(get_plain_position(kRow)));
  EXPECT_EQ(request.message.content[0], std::byte{2});
  EXPECT_EQ(request.message.since, 100);
  answer_write(request, ReplyCode::kOk, 9);
  EXPECT_TRUE(call.result.value().ok());
  EXPECT_THAT(call.versions, ElementsAre(9, 9, 9));
}

TEST_F(RowWrite, AddSendsEachRepeatWithItsOwnRequestId) {
  start_write(WriteKind::kAdd, {kRow, kRow});
  const auto requests = network_.take_messages<WriteRequest>();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_NE(requests[0].message.request_id, requests[1].message.request_id);
}

TEST_F(RowWrite, MovesFromAStalledPrimaryWithTheSameIdAndSince) {
  start_write(WriteKind::kAdd, {kRow});
  const auto first = take_message<WriteRequest>();
  run_for(260ms);
  EXPECT_TRUE(network_.take_messages<WriteRequest>().empty());
  evict_primary();
  commit_index_ += 50;
  const auto second = take_message<WriteRequest>(150ms);
  EXPECT_NE(second.host, first.host);
  EXPECT_EQ(second.message.request_id, first.message.request_id);
  EXPECT_EQ(second.message.since, first.message.since);
}

TEST_F(RowWrite, ShortHistoryIsRetriedUnlessAnAttemptIsInDoubt) {
  const PendingCall& call = start_write(WriteKind::kAdd, {kRow});
  const auto first = take_message<WriteRequest>();
  answer_write(first, ReplyCode::kHistoryTooShort);
  const auto second = take_message<WriteRequest>();
  EXPECT_GT(second.message.since, first.message.since);
  network_.disconnect_host(second.host);
  answer_write(take_message<WriteRequest>(), ReplyCode::kHistoryTooShort);
  expect_failure(call, ErrorCode::kOutcomeUnknown, "row 5");
}

TEST_F(RowWrite, OutcomeIsUnknownOnlyWithAnAttemptInDoubt) {
  const PendingCall& refused = start_write(WriteKind::kPut, {kRow}, 300ms);
  while (!refused.result) {
    run_for(100us);
    for (const auto& request : network_.take_messages<WriteRequest>())
      answer_write(request, ReplyCode::kBusy);
  }
  expect_failure(refused, ErrorCode::kBusy, "BUSY");
  const PendingCall& unanswered = start_write(WriteKind::kPut, {kRow}, 300ms);
  run_for(300ms);
  expect_failure(unanswered, ErrorCode::kOutcomeUnknown, "has not answered");
}

TEST_F(RowWrite, SendsNothingToAnUnreachablePrimary) {
  view_.members[get_plain_position(kRow)].state = MemberState::kUnreachable;
  const PendingCall& call = start_write(WriteKind::kPut, {kRow}, 300ms);
  run_for(300ms);
  expect_failure(call, ErrorCode::kUnavailable, "holds row 5");
  EXPECT_TRUE(network_.take_messages<WriteRequest>().empty());
}

TEST_F(RowWrite, FailureWaitsUntilTheOtherRowsAreSettled) {
  const PendingCall& call = start_write(WriteKind::kAdd, {1, 2, 3});
  const auto requests = network_.take_messages<WriteRequest>();
  answer_write(requests.at(0), ReplyCode::kUnwrittenRow);
  answer_write(requests.at(1), ReplyCode::kBusy);
  run_for(50ms);
  EXPECT_FALSE(call.result);
  EXPECT_TRUE(network_.take_messages<WriteRequest>().empty());
  answer_write(requests.at(2), ReplyCode::kOk, 4);
  expect_failure(call, ErrorCode::kUnwrittenRow, "row 1");
  EXPECT_THAT(call.versions, ElementsAre(0, 0, 4));
}

TEST_F(RowWrite, WindowIsBoundedAndPassesToWaitingCalls) {
  std::vector<int64_t> ids(5000);
  std::iota(ids.begin(), ids.end(), 0);
  const PendingCall& first = start_write(WriteKind::kPut, ids);
  EXPECT_EQ(network_.take_messages<WriteRequest>().size(), 512);
  for (int count = 0; count < 4; ++count) start_write(WriteKind::kPut, ids);
  EXPECT_EQ(network_.take_messages<WriteRequest>().size(), 3 * 512);
  core_->cancel_call(first.id);
  expect_failure(first, ErrorCode::kOutcomeUnknown, "cancelled");
  run_for(1ms);
  EXPECT_EQ(network_.take_messages<WriteRequest>().size(), 512);
}

}  // namespace
}  // namespace batchstore::client
