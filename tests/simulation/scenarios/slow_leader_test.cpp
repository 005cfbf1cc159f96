// Leaders that answer late. Only a fault of the leader alone may change the leader.
#include "protocol/metadata_messages.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class SlowLeader : public Scenario {
 protected:
  CoordinatorNode& get_standby() {
    return cluster_->coordinators[cluster_->find_leader(0) == &cluster_->coordinators[0] ? 1 : 0];
  }

  // Starts a lookup of client 0 every 20 ms. Returns whether the term has changed within `duration`.
  bool read_until_takeover(Duration duration) {
    const Epoch term = cluster_->get_view(0).term;
    for (; duration > Duration{} && cluster_->get_view(0).term == term; duration -= 20ms) {
      start_read({kRow});
      run_for(20ms);
    }
    return cluster_->get_view(0).term != term;
  }

  // Pauses `nodes` for 80 ms of every 100 ms, under lookups.
  bool starve_until_takeover(const std::vector<Node*>& nodes, Duration duration) {
    for (; duration > Duration{}; duration -= 100ms) {
      std::ranges::for_each(nodes, &Node::pause);
      const bool has_new_term = read_until_takeover(80ms);
      std::ranges::for_each(nodes, &Node::resume);
      if (has_new_term || read_until_takeover(20ms)) return true;
    }
    return false;
  }

  // Each packet that is lost delays its connection by TCP's retransmission timeout.
  void lose_packets(const std::string& host, double probability) {
    cluster_->world.links.set_delay_hook([this, host, probability](const Host& source, const Host& target) {
      const bool is_affected = source.name == host || target.name == host;
      return is_affected && cluster_->world.events.get_random().draw_boolean(probability) ? 200ms : 0ms;
    });
  }

  void TearDown() override {
    cluster_->world.links.set_delay_hook(nullptr);
    Scenario::TearDown();
  }
};

TEST_F(SlowLeader, RepeatedlyPausedLeadersAreReplacedWithinASecond) {
  start_cluster({});
  Duration outage{};
  for (int count = 0; count < 4; ++count) {
    CoordinatorNode* const leader = cluster_->find_leader(0);
    const Duration start_time = cluster_->world.events.get_time();
    leader->pause();
    ASSERT_EQ(wait_for_call(start_read({kRow}, 0, 5s)), ErrorCode::kOk);
    outage = cluster_->world.events.get_time() - start_time;
    leader->resume();
    run_for(500ms);
  }
  EXPECT_LT(outage, 1s);
}

// As under a CPU quota, no pause reaches the standby's takeover timeout.
TEST_F(SlowLeader, WithFrequentShortPausesIsReplacedWithinTwoSeconds) {
  start_cluster({});
  CoordinatorNode* const leader = cluster_->find_leader(0);
  for (int count = 0; count < 20 && cluster_->find_leader(0) == leader; ++count) {
    leader->pause();
    const auto read = start_read({kRow});
    run_for(80ms);
    leader->resume();
    run_for(20ms);
    ASSERT_EQ(wait_for_call(read), ErrorCode::kOk);
  }
  EXPECT_NE(cluster_->find_leader(0), leader);
}

TEST_F(SlowLeader, ThatLosesFivePercentOfItsPacketsIsReplacedWithinTwoSeconds) {
  start_cluster({});
  lose_packets(cluster_->find_leader(0)->get_name(), 0.05);
  EXPECT_TRUE(read_until_takeover(2s));
  EXPECT_GT(get_probe_count("standby.leader_slow"), 0);
  EXPECT_FALSE(read_until_takeover(20s));
}

TEST_F(SlowLeader, IsReportedByAGateway) {
  start_cluster({.gateway_count = 1});
  EXPECT_TRUE(starve_until_takeover({cluster_->find_leader(0)}, 2s));
  EXPECT_GT(get_probe_count("standby.leader_slow"), 0);
}

TEST_F(SlowLeader, IsNotReplacedForOneClientWithABadLink) {
  start_cluster({});
  lose_packets("client0", 0.3);
  EXPECT_FALSE(read_until_takeover(10s));
  EXPECT_GT(get_probe_count("standby.leader_checked"), 0);
}

TEST_F(SlowLeader, IsNotReplacedForOneStandbyWithABadLinkToIt) {
  start_cluster({});
  const std::set<std::string> ends{cluster_->find_leader(0)->get_name(), get_standby().get_name()};
  cluster_->world.links.set_delay_hook([&ends](const Host& source, const Host& target) {
    return ends == std::set{source.name, target.name} ? 200ms : 0ms;
  });
  EXPECT_FALSE(read_until_takeover(10s));
}

TEST_F(SlowLeader, IsNotReplacedByAStandbyThatIsAsSlow) {
  start_cluster({});
  EXPECT_FALSE(starve_until_takeover({&cluster_->coordinators[0], &cluster_->coordinators[1]}, 10s));
  EXPECT_GT(get_probe_count("standby.leader_checked"), 0);
}

TEST_F(SlowLeader, IsNotReplacedWhileTheServersAreAsSlow) {
  start_cluster({});
  std::vector<Node*> nodes{cluster_->find_leader(0)};
  for (ServerNode& server : cluster_->servers) nodes.push_back(&server);
  EXPECT_FALSE(starve_until_takeover(nodes, 10s));
  EXPECT_GT(get_probe_count("standby.leader_checked"), 0);
}

TEST_F(SlowLeader, IsReplacedLaterEachTimeIfEveryLeaderIsSlow) {
  start_cluster({});
  ASSERT_TRUE(starve_until_takeover({cluster_->find_leader(0)}, 2s));
  read_until_takeover(2s);
  EXPECT_FALSE(starve_until_takeover({cluster_->find_leader(0)}, 3s));
  EXPECT_TRUE(starve_until_takeover({cluster_->find_leader(0)}, 3s));
}

}  // namespace
}  // namespace batchstore::simulation
