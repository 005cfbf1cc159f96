#include "gateway/tick_schedule.h"

#include <gtest/gtest.h>

namespace batchstore::gateway {
namespace {

using namespace std::chrono_literals;

ClusterConfig make_config(uint32_t read_budget, size_t gateway_count) {
  return {.read_budget = read_budget, .gateways = std::vector<NodeConfig>(gateway_count)};
}

TEST(Tick, IsFiveRoundsUnlessTheGatewaysAreMany) {
  EXPECT_EQ(choose_min_tick(make_config(5000, 8)), 1ms);
  EXPECT_EQ(choose_min_tick(make_config(50, 8)), 10ms);
  EXPECT_EQ(choose_min_tick(make_config(0, 4)), 500us);
  EXPECT_EQ(choose_min_tick(make_config(5000, 16)), 2ms);
  EXPECT_EQ(choose_min_tick(make_config(5000, 150)), 4ms);
}

TEST(Tick, IsStaggeredAndKeepsItsPhaseAfterALateTimer) {
  TickSchedule ticks;
  ticks.configure_ticks(make_config(5000, 4), /*gateway_index=*/1);
  EXPECT_FALSE(ticks.record_send(10'000us));
  EXPECT_EQ(ticks.get_next_time(), 10'750us);
  EXPECT_TRUE(ticks.record_send(10'900us));
  EXPECT_EQ(ticks.get_next_time(), 11'750us);
  EXPECT_FALSE(ticks.record_send(13'000us));
  EXPECT_EQ(ticks.get_next_time(), 13'750us);
}

TEST(Tick, FollowsTheRoundTripButNotOneStall) {
  TickSchedule ticks;
  ticks.configure_ticks(make_config(5000, 8), /*gateway_index=*/0);
  ticks.record_round_trip(1s);
  EXPECT_EQ(ticks.get_tick(), 1ms);
  for (int count = 0; count < 200; ++count) ticks.record_round_trip(12ms);
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(ticks.get_tick()), 3ms);
  for (int count = 0; count < 200; ++count) ticks.record_round_trip(1ms);
  EXPECT_EQ(ticks.get_tick(), 1ms);
}

}  // namespace
}  // namespace batchstore::gateway
