#include <gtest/gtest.h>

#include "client/read/read_flow.h"

namespace batchstore::client {
namespace {

class ReplyDeferralTest : public testing::Test {
 protected:
  // Returns the deferral, in milliseconds, after one more batch.
  int64_t complete_batch(int latency_ms) {
    PlanTiming timing =
        flow_.record_plan({}, {.timeout = std::chrono::seconds(5), .read_count = 1, .row_count = 1});
    flow_.record_row({}, timing, /*server=*/0, std::chrono::milliseconds(latency_ms), {});
    flow_.record_batch(timing);
    return flow_.get_reply_deferral() / std::chrono::milliseconds(1);
  }

  void build_queue() {
    complete_batch(1);
    for (int count = 0; count < 50; ++count) complete_batch(100);
  }

  ReadFlow flow_{64};
};

TEST_F(ReplyDeferralTest, NetworkLatencyCausesNone) {
  for (int count = 0; count < 50; ++count) EXPECT_EQ(complete_batch(100), 0);
}

TEST_F(ReplyDeferralTest, IsBoundedAndEndsWithTheQueue) {
  build_queue();
  EXPECT_EQ(complete_batch(100), 8);
  EXPECT_EQ(complete_batch(9), 2);
  EXPECT_EQ(complete_batch(3), 0);
}

TEST_F(ReplyDeferralTest, ClientWithManyRowsInFlightHasNone) {
  build_queue();
  flow_.get_window().add_open_cost(1000);
  EXPECT_EQ(complete_batch(100), 0);
}

TEST_F(ReplyDeferralTest, UrgencyFollowsTheMeanLatency) {
  for (const auto& [latency_ms, urgency] :
       {std::pair{30, Urgency::kBatched}, {20, Urgency::kDeferrable}, {12, Urgency::kImmediate}}) {
    for (int count = 0; count < 50; ++count) complete_batch(latency_ms);
    complete_batch(latency_ms / 2);
    EXPECT_EQ(flow_.get_urgency(), urgency) << latency_ms;
  }
}

}  // namespace
}  // namespace batchstore::client
