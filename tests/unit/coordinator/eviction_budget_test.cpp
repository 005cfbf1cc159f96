#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "coordinator/membership_policy.h"

namespace batchstore {
namespace {

TEST(EvictionBudget, SuccessiveViewsEvictAMaximalSetWithFewComputationsEach) {
  for (const char* spec : {"simplex15,simplex15", "lifted8", "replica3"}) {
    const auto layout = make_layout(spec, 480).value();
    std::vector<Position> positions(layout->get_parameters().position_count);
    std::iota(positions.begin(), positions.end(), 0);
    ClusterConfig config;
    config.servers.resize(positions.size());
    GroupView view{.epoch = 1, .term = 1};
    for (const Position position : positions) view.members.push_back({.server = position});
    std::ranges::shuffle(positions, std::mt19937(1));
    std::ranges::stable_partition(positions, [&](Position position) {
      return position % 2 == 0 && layout->get_holders(0, 0).contains(position);
    });
    MembershipInput input{.now = std::chrono::seconds(1)};
    for (const Position position : std::span(positions).first((positions.size() - 1) / 2))
      input.failed.insert(position);

    GroupState group(layout, config, view, {});
    MembershipPolicy policy(group);
    uint64_t computation_count = 0;
    for (int heartbeat = 0; heartbeat < 40; ++heartbeat) {
      const uint64_t previous_count = group.classes.get_computation_count();
      group.view = policy.choose_view(input);
      computation_count = group.classes.get_computation_count() - previous_count;
      ASSERT_LE(computation_count, 36) << spec;
    }
    EXPECT_EQ(computation_count, 0) << spec;
    const PositionSet out = group.view.get_positions(MemberState::kOut);
    EXPECT_TRUE(layout->is_durable_without(out)) << spec;
    ASSERT_NE(out, input.failed) << spec;
    for (const Position position : input.failed - out) {
      PositionSet larger = out;
      larger.insert(position);
      EXPECT_FALSE(layout->is_durable_without(larger)) << spec << " " << position;
    }
  }
}

}  // namespace
}  // namespace batchstore
