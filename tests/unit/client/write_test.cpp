#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <random>

#include "client/write/write_window.h"
#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

using ::testing::ElementsAre;

class RowWrite : public ScriptedCluster {
 protected:
  void SetUp() override { start_client(); }

  void answer_write(const Sent<WriteRequest>& request, ReplyCode code, Version version = 0,
                    Duration retry_delay = 4ms) {
    WriteReply reply{.commit_index = ++commit_index_, .retry_delay = retry_delay};
    for (const auto& write : request.message.writes) {
      reply.results.push_back({.request_id = write.request_id, .code = code, .version = version});
    }
    network_.deliver_message(request.connection, reply);
    run_for(200us);
  }
  size_t count_sent_writes() {
    size_t count = 0;
    for (const auto& request : network_.take_messages<WriteRequest>()) count += request.message.writes.size();
    return count;
  }
  // Answers the requests that have been sent, after `latency`. Returns their number of writes.
  size_t complete_round_trip(Duration latency) {
    const auto requests = network_.take_messages<WriteRequest>();
    run_for(latency);
    size_t count = 0;
    for (const auto& request : requests) {
      count += request.message.writes.size();
      answer_write(request, ReplyCode::kOk, 1);
    }
    return count;
  }
  static constexpr double count_window_rows(size_t window_bytes) {
    return static_cast<double>(window_bytes) / (kRowBytes + 256.0);
  }
  static std::vector<int64_t> list_first_ids(size_t count) {
    std::vector<int64_t> ids(count);
    std::iota(ids.begin(), ids.end(), 0);
    return ids;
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
  EXPECT_EQ(request.message.writes.at(0).input[0], std::byte{2});
  EXPECT_EQ(request.message.writes.at(0).since, 100);
  answer_write(request, ReplyCode::kOk, 9);
  EXPECT_TRUE(call.result.value().ok());
  EXPECT_THAT(call.versions, ElementsAre(9, 9, 9));
}

TEST_F(RowWrite, AddSendsEachRepeatWithItsOwnRequestId) {
  start_write(WriteKind::kAdd, {kRow, kRow});
  const auto writes = take_message<WriteRequest>().message.writes;
  ASSERT_EQ(writes.size(), 2);
  EXPECT_NE(writes[0].request_id, writes[1].request_id);
}

TEST_F(RowWrite, SendsOneRequestPerPrimaryAndRetriesItsWritesTogether) {
  start_write(WriteKind::kPut, list_first_ids(1000));
  const auto requests = network_.take_messages<WriteRequest>();
  EXPECT_EQ(requests.size(), view_.members.size());
  answer_write(requests.at(0), ReplyCode::kBusy);
  EXPECT_EQ(take_message<WriteRequest>().message.writes.size(), requests[0].message.writes.size());
}

TEST_F(RowWrite, EachRequestHasConsecutiveRequestIds) {
  start_write(WriteKind::kAdd, list_first_ids(1000));
  for (const auto& request : network_.take_messages<WriteRequest>()) {
    const auto& writes = request.message.writes;
    ASSERT_GT(writes.size(), 1);
    for (size_t index = 0; index < writes.size(); ++index)
      EXPECT_EQ(writes[index].request_id, writes[0].request_id + index);
  }
}

TEST_F(RowWrite, RepeatsExactlyTheOpenRowsAfterMixedResultsAndAnEviction) {
  const PendingCall& call = start_write(WriteKind::kAdd, list_first_ids(1000));
  std::mt19937 random(1);
  std::map<uint64_t, uint64_t> request_ids;  // By row.
  std::vector<uint64_t> expected_versions(1000);
  const std::string evicted_host = "server" + std::to_string(get_plain_position(kRow));
  for (int round = 0; round < 100 && !call.result; ++round) {
    for (const auto& request : network_.take_messages<WriteRequest>()) {
      WriteReply reply{.commit_index = ++commit_index_, .retry_delay = 4ms};
      for (const auto& write : request.message.writes) {
        EXPECT_EQ(request_ids.try_emplace(write.row, write.request_id).first->second, write.request_id);
        EXPECT_EQ(expected_versions[write.row], 0) << write.row;
        const bool is_written = random() % 2 == 0;
        if (is_written) expected_versions[write.row] = write.row + 1;
        if (!is_written && request.host == evicted_host) continue;
        reply.results.push_back({write.request_id, is_written ? ReplyCode::kOk : ReplyCode::kBusy, false,
                                 is_written ? write.row + 1 : 0});
        if (is_written && random() % 4 == 0) reply.results.push_back(reply.results.back());
      }
      if (random() % 2 == 0) std::ranges::shuffle(reply.results, random);
      network_.deliver_message(request.connection, reply);
    }
    if (round == 0) evict_primary();
    run_for(10ms);
  }
  ASSERT_TRUE(call.result.value().ok());
  EXPECT_EQ(call.versions, expected_versions);
  EXPECT_EQ(std::ranges::count(expected_versions, 0), 0);
}

TEST_F(RowWrite, TimeoutTellsASlowCallFromASilentPrimary) {
  const PendingCall& slow = start_write(WriteKind::kPut, {1, 2, 3}, 300ms);
  const auto requests = network_.take_messages<WriteRequest>();
  run_for(280ms);
  answer_write(requests.at(0), ReplyCode::kOk, 4);
  run_for(20ms);
  expect_failure(slow, ErrorCode::kOutcomeUnknown, "after 1 of 3 ids: the call was still progressing");
  const PendingCall& stalled = start_write(WriteKind::kPut, {1, 2, 3}, 300ms);
  answer_write(network_.take_messages<WriteRequest>().at(0), ReplyCode::kOk, 5);
  run_for(300ms);
  expect_failure(stalled, ErrorCode::kOutcomeUnknown, "after 1 of 3 ids: the primary of row");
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
  EXPECT_EQ(second.message.writes.at(0).request_id, first.message.writes.at(0).request_id);
  EXPECT_EQ(second.message.writes.at(0).since, first.message.writes.at(0).since);
}

TEST_F(RowWrite, ShortHistoryIsRetriedUnlessAnAttemptIsInDoubt) {
  const PendingCall& call = start_write(WriteKind::kAdd, {kRow});
  const auto first = take_message<WriteRequest>();
  answer_write(first, ReplyCode::kHistoryTooShort);
  const auto second = take_message<WriteRequest>();
  EXPECT_GT(second.message.writes.at(0).since, first.message.writes.at(0).since);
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
  auto requests = network_.take_messages<WriteRequest>();
  std::ranges::sort(requests, {}, [](const auto& request) { return request.message.writes.at(0).row; });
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
  const std::vector<int64_t> ids = list_first_ids(30'000);
  const double window_row_count = count_window_rows(WriteWindow::kLargeBatchBytes);
  const PendingCall& first = start_write(WriteKind::kPut, ids);
  EXPECT_NEAR(count_sent_writes(), window_row_count, 1);
  for (int count = 0; count < 4; ++count) start_write(WriteKind::kPut, ids);
  EXPECT_NEAR(count_sent_writes(), window_row_count, 1);
  core_->cancel_call(first.id);
  expect_failure(first, ErrorCode::kOutcomeUnknown, "cancelled");
  run_for(1ms);
  EXPECT_NEAR(count_sent_writes(), window_row_count, 1);
}

TEST_F(RowWrite, WindowGrowsWhileWritesAreFastAndKeepsLargeBatchesWhileTheyAreSlow) {
  const std::vector<int64_t> ids = list_first_ids(30'000);
  for (int count = 0; count < 30; ++count) start_write(WriteKind::kPut, ids, 60s);
  for (int count = 0; count < 4; ++count) complete_round_trip(1ms);
  const auto fast_count = static_cast<double>(complete_round_trip(1ms));
  EXPECT_GE(fast_count, count_window_rows(WriteWindow::kMaxBytes));
  EXPECT_LE(fast_count, count_window_rows(2 * WriteWindow::kMaxBytes) + 1);
  for (int count = 0; count < 8; ++count) complete_round_trip(800ms);
  const auto slow_count = static_cast<double>(complete_round_trip(1ms));
  EXPECT_GE(slow_count, count_window_rows(WriteWindow::kLargeBatchBytes));
  EXPECT_LE(slow_count, count_window_rows(2 * WriteWindow::kLargeBatchBytes) + 1);
}

TEST_F(RowWrite, SmallCallsWaitInTheClientWhileWritesQueue) {
  start_write(WriteKind::kPut, {kRow});
  complete_round_trip(1ms);
  for (int count = 0; count < 1000; ++count) start_write(WriteKind::kPut, {kRow}, 60s);
  const size_t fast_count = complete_round_trip(800ms);
  for (int count = 0; count < 6; ++count) complete_round_trip(800ms);
  const size_t slow_count = complete_round_trip(1ms);
  EXPECT_GT(slow_count, 0);
  EXPECT_GT(static_cast<double>(fast_count), count_window_rows(40 << 10));
  // Halving and adding 4 KiB settles at 8 KiB, and all calls together may use twice that.
  EXPECT_LT(static_cast<double>(slow_count), count_window_rows(20 << 10));
}

TEST_F(RowWrite, BusyIsRetriedAtTheNamedTimeWithTheRemainingTimeout) {
  start_write(WriteKind::kPut, {kRow}, 500ms);
  const auto first = take_message<WriteRequest>();
  answer_write(first, ReplyCode::kBusy, 0, 200ms);
  run_for(195ms);
  EXPECT_EQ(count_sent_writes(), 0);
  const Duration remaining_time = take_message<WriteRequest>(10ms).message.remaining_time;
  EXPECT_GT(first.message.remaining_time, 495ms);
  EXPECT_GT(remaining_time, 290ms);
  EXPECT_LT(remaining_time, 300ms);
}

TEST_F(RowWrite, RowsOfAnUnreachablePrimaryLeaveTheWindowToOthers) {
  view_.members[get_plain_position(kRow)].state = MemberState::kUnreachable;
  for (int count = 0; count < 1000; ++count) start_write(WriteKind::kAdd, {kRow});
  start_write(WriteKind::kPut, {kRow + 1});
  EXPECT_EQ(take_message<WriteRequest>().message.writes.at(0).row, kRow + 1);
}

TEST_F(RowWrite, ACallThatWaitedForHalfItsTimeoutStartsLast) {
  const std::vector<int64_t> ids = list_first_ids(30'000);
  const PendingCall& first = start_write(WriteKind::kPut, ids);
  const PendingCall& second = start_write(WriteKind::kPut, ids);
  start_write(WriteKind::kAdd, std::vector<int64_t>(200, 1), 100ms);
  run_for(60ms);
  start_write(WriteKind::kAdd, std::vector<int64_t>(200, 2), 100ms);
  count_sent_writes();
  core_->cancel_call(first.id);
  core_->cancel_call(second.id);
  run_for(1ms);
  std::map<uint64_t, uint64_t> request_ids;  // By row.
  for (const auto& request : network_.take_messages<WriteRequest>())
    request_ids[request.message.writes.at(0).row] = request.message.writes.at(0).request_id;
  EXPECT_EQ(request_ids.at(1), request_ids.at(2) + 200);
}

}  // namespace
}  // namespace batchstore::client
