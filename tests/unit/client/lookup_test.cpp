#include <gmock/gmock.h>

#include "protocol/row_values.h"
#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

using ::testing::ElementsAre;
using Lookup = ScriptedCluster;

TEST_F(Lookup, RejectsAnIdOutOfRangeBeforeSendingAnything) {
  start_client();
  expect_failure(start_lookup({1, -3}), ErrorCode::kInvalidArgument,
                 "id -3 at index 1 is out of range [0, 100000)");
  expect_failure(start_lookup({100'000}), ErrorCode::kInvalidArgument, "id 100000");
  EXPECT_TRUE(network_.connect_counts.empty());
}

TEST_F(Lookup, SendsOnePlanWithoutRepeatsAndOneMessagePerServer) {
  start_client({.cache_bytes = 0}, 500);
  std::vector<int64_t> ids = make_id_range(60);
  ids.insert(ids.end(), {kRow, 7, kRow, 0});
  const PendingCall& call = start_lookup(ids);
  const auto plan = take_message<PlanRequest>();
  EXPECT_EQ(plan.message.items.size(), 60);
  const auto reads = answer_plan(plan);
  EXPECT_EQ(reads.size(), 7);
  answer_reads(reads);
  expect_rows(call);
}

TEST_F(Lookup, PlansEachRepeatWithoutDeduplication) {
  start_client({.cache_bytes = 0, .deduplicate = false});
  start_lookup({kRow, kRow, kRow});
  EXPECT_EQ(take_message<PlanRequest>().message.items.size(), 3);
}

TEST_F(Lookup, ForwardsEachPinToTheServersOfItsItem) {
  start_client();
  start_lookup({kRow, kRow + 1});
  ASSERT_NE(get_plain_position(kRow), get_plain_position(kRow + 1));
  const auto request = take_message<PlanRequest>();
  PlanReply plan = make_plan(request.message);
  plan.pins = {{.item = 1, .slot = 2, .version = 9}};
  network_.deliver_message(request.connection, plan);
  const auto reads = network_.take_messages<ReadRequest>();
  ASSERT_EQ(reads.size(), 2);
  for (const auto& read : reads) {
    ASSERT_EQ(read.message.pins.size(), read.message.position == get_plain_position(kRow + 1) ? 1 : 0);
    for (const Pin& pin : read.message.pins)
      EXPECT_EQ(std::tuple(pin.item, pin.slot, pin.version), std::tuple(0, 2, 9));
  }
}

TEST_F(Lookup, AppliesTheTablesPolicyToUnwrittenRows) {
  start_client();
  versions_[kRow] = 0;
  table_.options.unwritten_rows = UnwrittenRows::kRandom;
  const PendingCall& call = start_lookup({kRow, kRow});
  serve_until_complete(call);
  Buffer expected(2 * kRowBytes);
  fill_initial_content(table_.options, kRow, MutableBytes(expected).first(kRowBytes));
  fill_initial_content(table_.options, kRow, MutableBytes(expected).last(kRowBytes));
  EXPECT_EQ(call.rows, expected);

  table_.options.unwritten_rows = UnwrittenRows::kError;
  const PendingCall& refused = start_lookup({1, kRow});
  serve_until_complete(refused);
  expect_failure(refused, ErrorCode::kUnwrittenRow, "row 5");
}

TEST_F(Lookup, NeverReportsAnImportedRowAsUnwritten) {
  start_client();
  table_.state = TableState::kImported;
  versions_[kRow] = 0;
  const PendingCall& call = start_lookup({kRow}, 300ms);
  serve_until_complete(call);
  expect_failure(call, ErrorCode::kUnavailable, "group 0");
}

TEST_F(Lookup, ExcludesASuspectFromTheSecondVerificationFailure) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  for (int failure_count = 0; failure_count < 2; ++failure_count) {
    const auto plan = take_message<PlanRequest>();
    EXPECT_TRUE(plan.message.excluded.empty());
    const auto read = answer_plan(plan).at(0);
    Buffer symbol = make_symbol(read.message.items[0].stripe, read.message.position, false);
    symbol[3] ^= std::byte{1};
    network_.deliver_message(read.connection, SymbolReply{read.message.items[0].tag, ReplyCode::kOk, symbol});
  }
  const auto plan = take_message<PlanRequest>();
  EXPECT_THAT(plan.message.excluded, ElementsAre(get_plain_position(kRow)));
  answer_reads(answer_plan(plan));
  expect_rows(call);
  EXPECT_EQ(core_->get_statistics().decode_failures, 2);
}

TEST_F(Lookup, LateReplyReachesNeitherACancelledBufferNorTheNextCall) {
  start_client();
  const PendingCall& cancelled = start_lookup({kRow});
  const auto late_reads = answer_plan(take_message<PlanRequest>());
  core_->cancel_call(cancelled.id);
  expect_failure(cancelled, ErrorCode::kCancelled, "cancelled");
  const PendingCall& next = start_lookup({kRow});
  const auto reads = answer_plan(take_message<PlanRequest>());
  answer_reads(late_reads);
  EXPECT_EQ(cancelled.rows, Buffer(kRowBytes));
  EXPECT_FALSE(next.result);
  answer_reads(reads);
  expect_rows(next);
}

TEST_F(Lookup, RetriesAfterTheLeadersDelayAndReportsBusyAtTheDeadline) {
  start_client({.cache_bytes = 0}, 500);
  const PendingCall& call = start_lookup({kRow}, 1s);
  uint32_t refusal_count = 0;
  while (!call.result) {
    for (const auto& plan : network_.take_messages<PlanRequest>()) {
      EXPECT_EQ(plan.message.refusal_count, refusal_count++);
      refuse_plan(plan, ReplyCode::kBusy, /*retry_after_rounds=*/50);
    }
    run_for(1ms);
  }
  expect_failure(call, ErrorCode::kBusy, "BUSY");
  EXPECT_EQ(core_->get_statistics().busy_replies, 10);
}

TEST_F(Lookup, ReportsTooManyFailuresAsUnavailable) {
  start_client();
  for (Member& member : view_.members) member.state = MemberState::kOut;
  const PendingCall& call = start_lookup({kRow}, 500ms);
  serve_until_complete(call);
  expect_failure(call, ErrorCode::kUnavailable, "too many servers of group 0");
}

TEST_F(Lookup, ReportsADroppedTable) {
  start_client();
  const PendingCall& call = start_lookup({kRow});
  refuse_plan(take_message<PlanRequest>(), ReplyCode::kUnknownTable);
  run_for(1ms);
  expect_failure(call, ErrorCode::kNotFound, "'items' was dropped");
}

TEST_F(Lookup, DecodesASymbolOnlyFromSourcesAtEqualVersions) {
  start_client();
  const std::vector<StripeId> stripes = {placement_.locate_row(kRow).stripe};
  const Position position = get_plain_position(kRow);
  std::vector<Buffer> symbols;
  core_->decode_symbols(
      table_, position, stripes, get_time() + 1s,
      [&](StripeId, Bytes symbol) { symbols.emplace_back(symbol.begin(), symbol.end()); },
      [](const Status&) {});
  const auto plan = take_message<PlanRequest>();
  EXPECT_TRUE(plan.message.is_background);
  EXPECT_THAT(plan.message.excluded, ElementsAre(position));
  const auto reads = answer_plan(plan);
  answer_reads({reads.at(0)});
  for (Slot slot = 0; slot < 3; ++slot)
    commit_row(static_cast<int64_t>(placement_.find_row(stripes[0], slot).value()));
  answer_reads({reads.at(1)});
  EXPECT_TRUE(symbols.empty());
  answer_reads(answer_plan(take_message<PlanRequest>()));
  EXPECT_THAT(symbols, ElementsAre(make_symbol(stripes[0], position, true)));
}

}  // namespace
}  // namespace batchstore::client
