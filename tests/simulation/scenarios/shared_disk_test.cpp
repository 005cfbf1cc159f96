// Trap: the transient files of a host's other servers outlast this server's own pending deltas.
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

// The configuration of server 0 lists further servers on its host. It has just folded a burst of writes.
class SharedDisk : public SnapshotScenario {
 protected:
  void SetUp() override {
    start_cluster({});
    ClusterConfig config = cluster_->config;
    for (int port = 2; port <= 15; ++port) {
      config.servers.push_back(
          {.name = "neighbor" + std::to_string(port), .address = "server0:" + std::to_string(port)});
    }
    get_server().restart_with_config(config);
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
    create_source({.row_count = 600, .dimension = 1024});
    ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
    wait_until([&] { return get_server().get_status().retained_delta_bytes == 0; });
  }

  ServerNode& get_server() { return cluster_->servers[0]; }

  void fill_disk() {
    get_server().get_disk().get_behavior().capacity_bytes = 0;
    wait_until([&] { return get_server().get_status().disk_writable_bytes == 0; });
  }
};

TEST_F(SharedDisk, IsNotReportedAsFullWhileTheNeighborsMayStillFoldABurst) {
  fill_disk();
  const PendingCall put = start_put(ids_, 2);
  for (int count = 0; count < 300; ++count, run_for(10ms))
    ASSERT_EQ(get_server().get_status().disk_state, DiskState::kLow);
  get_server().get_disk().get_behavior() = {};
  EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
}

TEST_F(SharedDisk, IsReportedAsFullIfNoSpaceReturns) {
  fill_disk();
  run_for(4100ms);
  EXPECT_EQ(get_server().get_status().disk_state, DiskState::kFull);
  get_server().get_disk().get_behavior() = {};
}

TEST_F(SharedDisk, IsReportedAsFullAtOnceLongAfterABurst) {
  run_for(5s);
  fill_disk();
  EXPECT_EQ(get_server().get_status().disk_state, DiskState::kFull);
  get_server().get_disk().get_behavior() = {};
}

}  // namespace
}  // namespace batchstore::simulation
