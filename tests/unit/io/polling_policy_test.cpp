#include "io/polling_policy.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

class PollingPolicyTest : public testing::Test {
 protected:
  // Returns the delay after many such drains.
  Duration repeat_drains(Duration interval, size_t datagram_count) {
    Duration delay{};
    for (int index = 0; index < 200; ++index) delay = policy_.record_drain(now_ += interval, datagram_count);
    return delay;
  }

  Duration now_{};
  PollingPolicy policy_{4ms};
};

TEST_F(PollingPolicyTest, PollsOnlyAsLongAsDatagramsMerge) {
  EXPECT_EQ(repeat_drains(3ms, 1), 0ms);
  EXPECT_EQ(repeat_drains(1ms, 1), 4ms);
  EXPECT_EQ(repeat_drains(4ms, 4), 4ms);
  EXPECT_EQ(repeat_drains(4ms, 1), 0ms);
}

TEST_F(PollingPolicyTest, PollsSoonerAtAHighRate) { EXPECT_EQ(repeat_drains(4ms, 64), 1ms); }

TEST_F(PollingPolicyTest, StopsAfterAnEmptyPoll) {
  repeat_drains(4ms, 4);
  EXPECT_EQ(policy_.record_drain(now_ + 4ms, 0), 0ms);
}

}  // namespace
}  // namespace batchstore
