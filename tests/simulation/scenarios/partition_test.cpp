// Two sets of servers cannot reach each other, while the leader and the clients reach all of them.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class PeerPartition : public Scenario {
 protected:
  void SetUp() override { start_cluster({.code = "simplex7,simplex15"}); }

  // A host has the 7 servers whose ids are equal modulo 15. Cuts the first hosts off from the next ones.
  void split_hosts(size_t first_count, size_t second_count) {
    constexpr size_t kHostCount = 15;
    for (ServerId first = 0; first < cluster_->servers.size(); ++first) {
      for (ServerId second = 0; second < cluster_->servers.size(); ++second) {
        const size_t second_host = second % kHostCount;
        if (first % kHostCount >= first_count || second_host < first_count ||
            second_host >= first_count + second_count) {
          continue;
        }
        cluster_->world.links.block_link(cluster_->servers[first].get_name(),
                                         cluster_->servers[second].get_name());
      }
    }
  }
};

TEST_F(PeerPartition, DelaysNoWriteThatCanSkipTheOtherSide) {
  split_hosts(1, 1);
  EXPECT_LT(measure_slowest_write(10ms, 10s), 100ms);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(PeerPartition, EvictsOneSideAtOnceUntilItEnds) {
  split_hosts(2, 2);
  EXPECT_LT(measure_slowest_write(10ms, 10s), 1s);
  EXPECT_EQ(get_eviction_count(), 14);
}

TEST_F(PeerPartition, IsFoundByASingleWrite) {
  split_hosts(2, 2);
  EXPECT_LT(measure_slowest_write(1s, 30s), 1s);
  EXPECT_EQ(get_eviction_count(), 14);
}

TEST_F(PeerPartition, EvictsTheSmallerSide) {
  split_hosts(5, 2);
  EXPECT_LT(measure_slowest_write(10ms, 3s), 1s);
  EXPECT_EQ(get_eviction_count(), 14);
}

TEST_F(PeerPartition, LowersWIfTheSmallerSideNeedsIt) {
  const uint32_t skip_limit = cluster_->get_view(0).skip_limit;
  split_hosts(5, 10);
  EXPECT_LT(measure_slowest_write(10ms, 3s), 1s);
  EXPECT_EQ(get_eviction_count(), 35);
  EXPECT_LT(cluster_->get_view(0).skip_limit, skip_limit);
}

}  // namespace
}  // namespace batchstore::simulation
