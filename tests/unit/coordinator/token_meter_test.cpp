#include "coordinator/token_meter.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

using namespace std::chrono_literals;

class TokenMeterTest : public ::testing::Test {
 protected:
  // Returns the peak at the end of `duration`.
  uint32_t grant_tokens(Duration duration, uint64_t granted_per_second, uint64_t tokens_per_second = 1000) {
    for (const Duration end_time = now_ + duration; now_ < end_time;) {
      meter_.record_total(now_, granted_tokens_, tokens_per_second);
      now_ += 100ms;
      granted_tokens_ += granted_per_second / 10;
    }
    meter_.record_total(now_, granted_tokens_, tokens_per_second);
    return meter_.get_peak_percent();
  }

  TokenMeter meter_;
  Duration now_ = 1h;
  uint64_t granted_tokens_ = 1'000'000;  // By an earlier term of this coordinator.
};

TEST_F(TokenMeterTest, ReportsTheBusiestSecondOfTheLastTen) {
  EXPECT_EQ(meter_.get_peak_percent(), 0);
  EXPECT_EQ(grant_tokens(3s, 200), 20);
  EXPECT_EQ(grant_tokens(1s, 900), 90);
  EXPECT_EQ(grant_tokens(9s, 100), 90);
  EXPECT_EQ(grant_tokens(1s, 100), 10);
}

TEST_F(TokenMeterTest, IsZeroWithoutABudgetAndAtMostOneHundred) {
  EXPECT_EQ(grant_tokens(2s, 5000, /*tokens_per_second=*/0), 0);
  EXPECT_EQ(grant_tokens(2s, 5000), 100);
}

TEST_F(TokenMeterTest, DividesByTheLengthOfAPause) {
  grant_tokens(1s, 0);
  now_ += 20s;
  granted_tokens_ += 1000;
  EXPECT_EQ(grant_tokens(0s, 0), 5);
}

}  // namespace
}  // namespace batchstore
