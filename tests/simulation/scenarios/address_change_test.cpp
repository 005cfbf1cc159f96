// Coordinators that have missed a move of nodes, and clients that must follow one.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class AddressChange : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({});
    write_row(WriteKind::kPut, kRow);
    read_row(kRow);
    new_config_ = cluster_->config;
    new_config_.address_revision = 1;
    new_config_.gateways.push_back({.name = "gateway-0", .address = "moved-gateway:1"});
  }

  void TearDown() override {
    for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.restart_with_config(new_config_);
    Scenario::TearDown();
  }

  ClusterConfig new_config_;
};

TEST_F(AddressChange, ACoordinatorThatMissedItClaimsNoViewAfterAFullStop) {
  cluster_->coordinators[0].crash();
  cluster_->coordinators[1].restart_with_config(new_config_);
  write_row(WriteKind::kPut, kRow);
  cluster_->coordinators[1].crash();
  std::ranges::for_each(cluster_->servers, &Node::crash);
  std::ranges::for_each(cluster_->servers, &Node::start);
  const Epoch expected_term = cluster_->get_view(0).term;
  cluster_->coordinators[0].start();
  run_for(10s);
  EXPECT_EQ(cluster_->get_view(0).term, expected_term);
}

// The servers of a replaced host have seen no Fence with the new revision.
TEST_F(AddressChange, ACoordinatorThatMissedItClaimsNoViewAlthoughServersAnswerIt) {
  cluster_->coordinators[0].crash();
  intercept_frames(MessageType::kFence, FrameAction::kReset);
  cluster_->coordinators[1].restart_with_config(new_config_);
  wait_for_interception();
  cluster_->coordinators[1].crash();
  std::ranges::for_each(cluster_->servers, &Node::crash);
  cluster_->set_frame_hook(nullptr);
  std::ranges::for_each(cluster_->servers, &Node::start);
  const Epoch expected_term = cluster_->get_view(0).term;
  cluster_->coordinators[0].start();
  run_for(10s);
  EXPECT_EQ(cluster_->get_view(0).term, expected_term);
}

TEST_F(AddressChange, AStandbyReplacesOnlyALeaderThatMissedIt) {
  CoordinatorNode& old_leader = *cluster_->find_leader(0);
  CoordinatorNode& standby = cluster_->coordinators[&old_leader == &cluster_->coordinators[0] ? 1 : 0];
  standby.restart_with_config(new_config_);
  run_for(5s);
  EXPECT_EQ(cluster_->find_leader(0), &standby);
  const Epoch expected_term = cluster_->get_view(0).term;
  old_leader.restart_with_config(new_config_);
  run_for(5s);
  EXPECT_EQ(cluster_->get_view(0).term, expected_term);
}

TEST_F(AddressChange, ServersIgnoreAStandbyThatMissedIt) {
  cluster_->coordinators[1].restart_with_config(new_config_);
  run_for(5s);
  ASSERT_EQ(cluster_->find_leader(0), &cluster_->coordinators[1]);
  size_t frame_count = 0;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    frame_count += info.destination == new_config_.coordinators[0].name ? 1 : 0;
    return FrameAction::kDeliver;
  });
  run_for(5s);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(frame_count, 0);
  EXPECT_EQ(cluster_->find_leader(0), &cluster_->coordinators[1]);
}

TEST_F(AddressChange, ARunningStandbyAdoptsALaterReadBudget) {
  ClusterConfig config = cluster_->config;
  config.address_revision = 1;
  config.read_budget += 1000;
  cluster_->coordinators[0].crash();
  run_for(5s);
  cluster_->coordinators[0].start();
  run_for(5s);
  cluster_->coordinators[0].pause();
  cluster_->coordinators[1].restart_with_config(config);
  run_for(5s);
  cluster_->coordinators[0].resume();
  run_for(5s);
  ASSERT_EQ(cluster_->find_leader(0), &cluster_->coordinators[1]);
  cluster_->coordinators[1].crash();
  write_row(WriteKind::kPut, kRow);
  read_row(kRow);
  EXPECT_EQ(cluster_->get_view(0).read_budget, config.read_budget);
  new_config_.address_revision = 2;
}

TEST_F(AddressChange, AnIdleClientLearnsTheCoordinatorsAddressesFromAServer) {
  ClusterConfig config = new_config_;
  for (NodeConfig& node : config.coordinators) node.address = node.name + ":2";
  for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.restart_with_config(config);
  run_for(5s);
  read_row(kRow);
  new_config_.address_revision = 2;  // The final checks use the original addresses.
}

// The earlier process of server 0 could confirm the earlier leader together with the servers that are paused.
class ReplacedServer : public Scenario, public ::testing::WithParamInterface<const char*> {};

TEST_P(ReplacedServer, DeposesNoLeaderUntilATermHasOpenedWithoutIt) {
  start_cluster({.code = GetParam()});
  write_row(WriteKind::kPut, kRow);
  run_for(5s);
  ClusterConfig config = cluster_->config;
  config.address_revision = config.servers[0].replacement_revision = 1;
  const auto take_over_with_bare_majority = [&] {
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    for (size_t id = config.servers.size() / 2 + 1; id < config.servers.size(); ++id)
      cluster_->servers[id].pause();
    for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.restart_with_config(config);
    run_for(10s);
    const bool is_open = cluster_->get_view(0).opened_revision == config.address_revision;
    for (size_t id = config.servers.size() / 2 + 1; id < config.servers.size(); ++id)
      cluster_->servers[id].resume();
    run_for(10s);
    return is_open;
  };
  EXPECT_FALSE(take_over_with_bare_majority());
  EXPECT_EQ(read_row(kRow).put, 1);
  config.address_revision = 2;
  EXPECT_TRUE(take_over_with_bare_majority());
}

INSTANTIATE_TEST_SUITE_P(Codes, ReplacedServer, ::testing::Values("replica3", "simplex7"));

}  // namespace
}  // namespace batchstore::simulation
