#include "io/polling_schedule.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

using std::chrono::milliseconds;

class PollingScheduleTest : public testing::Test {
 protected:
  static constexpr Duration kPeriod = milliseconds(10);
  static constexpr int kSenderCount = PollingSchedule::kMinSenderCount;
  static constexpr Duration kWindow = PollingSchedule::kWindowPeriodCount * kPeriod;

  PollingScheduleTest() { schedule_.set_period(kPeriod, {}); }

  void record_senders(int sender_count) {
    for (int sender_id = 0; sender_id < sender_count; ++sender_id) schedule_.record_sender(sender_id);
  }

  PollingSchedule schedule_;
};

TEST_F(PollingScheduleTest, FewSendersGetNoTicksAtAnyRate) {
  for (int count = 0; count < 1000; ++count) record_senders(kSenderCount - 1);
  EXPECT_EQ(schedule_.find_tick(kWindow, {}), std::nullopt);
}

TEST_F(PollingScheduleTest, InfrequentSendersGetNoTicks) {
  record_senders(kSenderCount);
  EXPECT_EQ(schedule_.find_tick(2 * kWindow, {}), std::nullopt);
}

TEST_F(PollingScheduleTest, TicksEndOneWindowAfterTheSenders) {
  record_senders(kSenderCount);
  EXPECT_EQ(schedule_.find_tick(kWindow, {}), kWindow + kPeriod);
  EXPECT_EQ(schedule_.find_tick(2 * kWindow - milliseconds(1), {}), 2 * kWindow);
  EXPECT_EQ(schedule_.find_tick(2 * kWindow, {}), std::nullopt);
}

TEST_F(PollingScheduleTest, TicksBeginWithinAWindow) {
  record_senders(kSenderCount);
  EXPECT_EQ(schedule_.find_tick(kPeriod, {}), 2 * kPeriod);
}

TEST_F(PollingScheduleTest, SendersCountWhileTicksAreDisabled) {
  schedule_.set_enabled(false);
  record_senders(kSenderCount);
  EXPECT_EQ(schedule_.find_tick(kWindow, {}), std::nullopt);
  schedule_.set_enabled(true);
  EXPECT_EQ(schedule_.find_tick(kWindow, {}), kWindow + kPeriod);
}

TEST_F(PollingScheduleTest, TicksAreAlignedToTheWallClock) {
  schedule_.set_period(kPeriod, milliseconds(1003));
  record_senders(kSenderCount);
  EXPECT_EQ(schedule_.find_tick(kWindow, {}), kWindow + milliseconds(7));
  EXPECT_EQ(schedule_.find_tick(kWindow, milliseconds(30)), kWindow + milliseconds(27));
}

TEST_F(PollingScheduleTest, ZeroPeriodEndsTheTicksAtOnce) {
  record_senders(kSenderCount);
  ASSERT_NE(schedule_.find_tick(kWindow, {}), std::nullopt);
  schedule_.set_period({}, {});
  EXPECT_EQ(schedule_.find_tick(kWindow, {}), std::nullopt);
}

}  // namespace
}  // namespace batchstore
