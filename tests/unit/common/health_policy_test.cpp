#include "common/health_policy.h"

#include <gmock/gmock.h>

namespace batchstore {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class HealthPolicyTest : public testing::Test {
 protected:
  // Runs `count` intervals of 50 ms in which peer i has delays[i].
  void run_intervals(int count, const std::vector<Duration>& delays) {
    for (int index = 0; index < count; ++index) {
      for (HealthPolicy::Peer peer = 0; peer < delays.size(); ++peer)
        policy_.record_delay(peer, delays[peer]);
      end_interval();
    }
  }
  void end_interval() { policy_.end_interval(now_ += 50ms, /*min_excess=*/10ms); }

  // Makes peer 0 slow, and returns how long it stays so without any delay.
  Duration measure_hold_time() {
    run_intervals(10, {1s, 0ms});
    const Duration start_time = now_;
    while (policy_.is_slow(0)) run_intervals(1, {0ms, 0ms});
    return now_ - start_time;
  }

  HealthPolicy policy_{{}};
  Duration now_{};
};

TEST_F(HealthPolicyTest, FindsOutliersAfterTheIntervalCountSlowestFirst) {
  run_intervals(9, {5ms, 31ms, 5ms, 50ms, 30ms, 5ms, 5ms});
  EXPECT_EQ(policy_.get_outlier_delay(), 30ms);
  EXPECT_TRUE(policy_.is_outlier(1) && policy_.is_suspected(1));
  EXPECT_THAT(policy_.list_slow_peers(), IsEmpty());
  run_intervals(1, {5ms, 31ms, 5ms, 50ms, 30ms, 5ms, 5ms});
  EXPECT_THAT(policy_.list_slow_peers(), ElementsAre(3, 1));
  policy_.reset_peer(3);
  EXPECT_THAT(policy_.list_slow_peers(), ElementsAre(1));
}

TEST_F(HealthPolicyTest, FindsNoOutlierIfMostPeersAreDelayedInTurn) {
  for (size_t index = 0; index < 100; ++index) {
    std::vector<Duration> delays(5);
    delays[0] = delays[index % 5] = 1s;
    run_intervals(1, delays);
  }
  EXPECT_FALSE(policy_.is_suspected(0));
}

TEST_F(HealthPolicyTest, FindsAPeerThatIsAnOutlierInMoreThanAThirdOfTheIntervals) {
  for (int index = 0; index < 100; ++index)
    run_intervals(1, {index % 2 == 0 ? 1s : 0s, index % 3 == 0 ? 1s : 0s, 0s, 0s, 0s});
  EXPECT_THAT(policy_.list_slow_peers(), ElementsAre(0));
}

TEST_F(HealthPolicyTest, LeavesPeersWithoutReportsOutOfTheMedian) {
  run_intervals(1, {0s, 0s, 0s});
  run_intervals(20, {1s});
  EXPECT_FALSE(policy_.is_suspected(0));
}

TEST_F(HealthPolicyTest, IgnoresASingleReporterIfTwoAreNeeded) {
  policy_ = HealthPolicy({.needs_two_reporters = true});
  for (const Duration second_delay : {1ms, 1000ms}) {
    for (int index = 0; index < 10; ++index) {
      policy_.record_delay(0, 2s, /*reporter=*/7);
      policy_.record_delay(0, second_delay, /*reporter=*/8);
      policy_.record_delay(0, 3s, /*reporter=*/7);
      policy_.record_delay(1, 0s);
      end_interval();
    }
    EXPECT_EQ(policy_.is_slow(0), second_delay == 1s);
  }
}

TEST_F(HealthPolicyTest, DoublesTheHoldTimeUntilThePeerHasStayedHealthy) {
  policy_ = HealthPolicy({.min_hold_time = 2s});
  for (const Duration expected : {2s, 4s, 8s, 16s, 32s, 64s, 64s}) EXPECT_EQ(measure_hold_time(), expected);
  now_ += 65s;
  EXPECT_EQ(measure_hold_time(), 2s);
}

}  // namespace
}  // namespace batchstore
