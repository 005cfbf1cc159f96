// Large frames are lost, while heartbeats pass. Only a fault at the leader alone may change the leader.
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

// The parameter is the number of gateways.
class LeaderMtu : public CatalogScenario, public ::testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    start_cluster({.code = "simplex15", .gateway_count = GetParam()}, {.cache_bytes = 0},
                  {.row_count = 1000, .dimension = 256});
    leader_name_ = cluster_->find_leader(0)->get_name();
  }

  void drop_large_frames(const std::function<bool(const FrameInfo&)>& is_affected) {
    cluster_->set_frame_hook([is_affected](const FrameInfo& info) {
      return info.frame.size() > 1400 && is_affected(info) ? FrameAction::kHold : FrameAction::kDeliver;
    });
  }

  // Runs large lookups for 30 s, while clients connect and disconnect.
  void expect_constant_term() {
    const Epoch term = cluster_->get_view(0).term;
    for (int count = 0; count < 15; ++count) {
      cluster_->add_client({.cache_bytes = 0});
      start_read(make_id_range(0, 512), cluster_->clients.size() - 1, 2s);
      run_for(2s);
      cluster_->clients.back().crash();
    }
    EXPECT_EQ(cluster_->get_view(0).term, term);
  }

  std::string leader_name_;
};

TEST_P(LeaderMtu, ALeaderWhoseLargePacketsAreLostIsReplacedOnce) {
  run_for(5s);
  drop_large_frames([this](const FrameInfo& info) {
    return info.source == leader_name_ && info.destination != "server0";  // As if on the leader's host.
  });
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 512), 0, 15s)), ErrorCode::kOk);
  EXPECT_NE(cluster_->find_leader(0)->get_name(), leader_name_);
  expect_constant_term();
}

TEST_P(LeaderMtu, ALeaderIsAlsoReplacedIfBothDirectionsAreAffected) {
  run_for(5s);
  cluster_->world.links.get_options().stall_timeout = 60s;  // TCP's keepalive.
  drop_large_frames([this](const FrameInfo& info) {
    return info.source == leader_name_ || info.destination == leader_name_;
  });
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 512), 0, 15s)), ErrorCode::kOk);
  EXPECT_NE(cluster_->find_leader(0)->get_name(), leader_name_);
}

TEST_P(LeaderMtu, ALeaderIsReplacedIfOnlyIncomingPacketsAreLost) {
  drop_large_frames([this](const FrameInfo& info) { return info.destination == leader_name_; });
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 512), 0, 2s)), ErrorCode::kOk);
}

TEST_P(LeaderMtu, AFaultAtEveryCoordinatorKeepsTheLeader) {
  drop_large_frames([](const FrameInfo& info) { return info.source.starts_with("coordinator"); });
  expect_constant_term();
}

TEST_P(LeaderMtu, AnIncomingFaultAtEveryCoordinatorKeepsTheLeader) {
  drop_large_frames([](const FrameInfo& info) { return info.destination.starts_with("coordinator"); });
  expect_constant_term();
}

TEST_P(LeaderMtu, AFaultAtTheClientsKeepsTheLeader) {
  drop_large_frames([](const FrameInfo& info) { return info.destination.starts_with("client"); });
  expect_constant_term();
}

TEST_P(LeaderMtu, AFaultAtTheServersKeepsTheLeader) {
  drop_large_frames([](const FrameInfo& info) { return info.destination.starts_with("server"); });
  expect_constant_term();
}

TEST_P(LeaderMtu, ASaturatedLinkKeepsTheLeader) {
  cluster_->world.links.get_host(leader_name_).processor =
      std::make_shared<Processor>(Processor::Costs{.packet = 100us, .kibibyte = 2ms});
  bool is_running = true;
  std::function<void()> repeat_lookup = [&] {
    if (is_running)
      cluster_->clients[0].start_read(*table_, make_id_range(0, 48), 2s,
                                      [&](const Status&) { repeat_lookup(); });
  };
  for (int count = 0; count < 64; ++count) repeat_lookup();
  expect_constant_term();
  is_running = false;
  run_for(3s);
}

INSTANTIATE_TEST_SUITE_P(Gateways, LeaderMtu, ::testing::Values(0, 2));

}  // namespace
}  // namespace batchstore::simulation
