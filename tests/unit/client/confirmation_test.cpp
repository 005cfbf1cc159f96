#include "unit/client/scripted_cluster.h"

namespace batchstore::client {
namespace {

// A lookup of one cached and one uncached row, whose plan is unconfirmed.
class UnconfirmedPlan : public ScriptedCluster {
 protected:
  void SetUp() override {
    start_client({});
    table_.options.unwritten_rows = UnwrittenRows::kError;
    serve_until_complete(start_lookup({kRow}));
    call_ = &start_lookup({kRow, kRow + 1, kRow + 1});
    request_ = take_message<PlanRequest>();
    reads_ = answer_unconfirmed(request_);
  }

  std::vector<Sent<ReadRequest>> answer_unconfirmed(const Sent<PlanRequest>& request) {
    PlanReply plan = make_plan(request.message);
    plan.is_unconfirmed = true;
    network_.deliver_message(request.connection, plan);
    return network_.take_messages<ReadRequest>();
  }
  void send_confirmation(const Sent<PlanRequest>& request, ReplyCode code) {
    const uint64_t id = request.message.request_id;
    network_.deliver_message(request.connection, code == ReplyCode::kOk ? PlanBatch{.confirmed_id = id}
                                                                        : PlanBatch{.lost_ids = {id}});
    run_for(100us);
  }
  void commit_both_rows() {
    commit_row(kRow);
    commit_row(kRow + 1);
  }

  const PendingCall* call_ = nullptr;
  Sent<PlanRequest> request_;
  std::vector<Sent<ReadRequest>> reads_;
};

TEST_F(UnconfirmedPlan, IsReadAtOnceAndDeliveredAfterItsConfirmation) {
  answer_reads(reads_);
  EXPECT_FALSE(call_->result);
  send_confirmation(request_, ReplyCode::kOk);
  expect_rows(*call_);
}

TEST_F(UnconfirmedPlan, RefusalDiscardsItsRowsAndHits) {
  versions_[kRow + 1] = 0;  // A deposed leader must not make the row seem unwritten either.
  answer_reads(reads_);
  versions_[kRow + 1] = 1;
  commit_both_rows();
  send_confirmation(request_, ReplyCode::kRetry);
  serve_until_complete(*call_);
  expect_rows(*call_, 2);
}

TEST_F(UnconfirmedPlan, IsRepeatedIfTheLeaderIsLost) {
  network_.disconnect_host(leader_);
  answer_reads(reads_);
  commit_both_rows();
  serve_until_complete(*call_);
  expect_rows(*call_, 2);
}

TEST_F(UnconfirmedPlan, RowOfItsHedgeWaitsForItsConfirmation) {
  const auto hedges = wait_for_reads();
  ASSERT_FALSE(hedges.empty());
  answer_reads(hedges);
  commit_both_rows();
  send_confirmation(request_, ReplyCode::kRetry);
  serve_until_complete(*call_);
  expect_rows(*call_, 2);
}

}  // namespace
}  // namespace batchstore::client
