#include "server/input_moderator.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

class InputModeratorTest : public testing::Test {
 protected:
  // Returns the delay after a second of such requests.
  Duration send_requests(Duration interval, Duration tolerance) {
    for (const Duration end = now_ + 1s; now_ < end; now_ += interval)
      moderator_.record_request(now_, tolerance);
    return moderator_.get_delay();
  }

  Duration now_{};
  InputModerator moderator_;
};

TEST_F(InputModeratorTest, DelaysOnlyAsLongAsRequestsMerge) {
  EXPECT_EQ(send_requests(1ms, 5ms), 5ms);
  EXPECT_EQ(send_requests(100us, 5ms), 800us);
  EXPECT_EQ(send_requests(4ms, 5ms), 0ms);
  EXPECT_EQ(send_requests(4ms, 60ms), InputModerator::kMaxDelay);
}

TEST_F(InputModeratorTest, FollowsTheLeastTolerantRecentSender) {
  send_requests(1ms, 5ms);
  moderator_.record_request(now_, 0ms);
  moderator_.record_request(now_ + 1ms, 5ms);
  EXPECT_EQ(moderator_.get_delay(), 0ms);
  EXPECT_EQ(send_requests(1ms, 5ms), 5ms);
}

TEST_F(InputModeratorTest, ForgetsTheRateAfterAnIdlePeriod) {
  send_requests(1ms, 5ms);
  moderator_.record_request(now_ + 1s, 5ms);
  EXPECT_EQ(moderator_.get_delay(), 0ms);
}

}  // namespace
}  // namespace batchstore
