// Takeovers from a view of release 0.5.0, which has at most five witnesses for any distance.
#include "metadata/metadata_format.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr Position kWitnessCount = 5;
constexpr Position kFaultLimit = 3;

class InheritedWitnesses : public Scenario {
 protected:
  // Stops the coordinators, and makes the first kWitnessCount positions the stored view's witnesses.
  void SetUp() override {
    start_cluster({.code = "simplex15"}, {.cache_bytes = 1 << 20});
    write_row(WriteKind::kPut, kRow, 1);
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    GroupView view = cluster_->get_view(0);
    view.witnesses = {};
    for (Position position = 0; position < kWitnessCount; ++position) view.witnesses.insert(position);
    cluster_->world.metadata.entries.at(get_view_key(0)).value = encode_metadata(view);
    for (Position position = 0; position < kFaultLimit; ++position) cluster_->servers[position].pause();
  }

  void TearDown() override {
    cluster_->world.metadata.is_available = true;
    std::ranges::for_each(cluster_->servers, &Node::resume);
    Scenario::TearDown();
  }
};

TEST_F(InheritedWitnesses, ASuccessorServesWithoutTheirMajorityOnceTheLeaseHasExpired) {
  const Duration crash_time = cluster_->world.events.get_time();
  cluster_->coordinators[0].start();
  wait_until([&] { return cluster_->coordinators[0].get_status().accepts_reads; });
  EXPECT_GT(cluster_->world.events.get_time() - crash_time, cluster_->config.timing.lease_duration * 9 / 10);
  EXPECT_EQ(read_row(kRow).put, 1);
  write_row(WriteKind::kPut, kRow);
  wait_until([&] { return cluster_->get_view(0).witnesses.size() == 15; });
}

// Its own successor would also wait only for the lease.
TEST_F(InheritedWitnesses, DoNotConfirmASuccessorWhoseClockStopped) {
  std::ranges::for_each(cluster_->servers, &Node::resume);
  CoordinatorNode& leader = cluster_->coordinators[0];
  CoordinatorNode& standby = cluster_->coordinators[1];
  Links& links = cluster_->world.links;
  const auto separate_hosts = [&](const std::string& first, const std::string& second) {
    links.block_link(first, second);
    links.block_link(second, first);
  };
  leader.start();
  wait_until([&] { return leader.get_status().is_leader; });
  separate_hosts(leader.get_name(), std::string(kMetadataHost));
  for (int count = 0; count < 5; ++count) read_row(kRow);
  ASSERT_EQ(cluster_->get_view(0).witnesses.size(), kWitnessCount);

  leader.pause_with_clock();
  separate_hosts(standby.get_name(), cluster_->clients[0].get_name());
  for (ServerId server = 0; server < cluster_->servers.size(); ++server)
    separate_hosts(cluster_->servers[server].get_name(),
                   (server < kFaultLimit ? standby : leader).get_name());
  standby.start();
  write_row(WriteKind::kPut, kRow, 1);
  leader.resume();
  ASSERT_TRUE(leader.get_status().accepts_reads);
  EXPECT_NE(wait_for_call(start_read({kRow}, 0, /*timeout=*/1s)), ErrorCode::kOk);
}

}  // namespace
}  // namespace batchstore::simulation
