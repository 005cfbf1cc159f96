// The first takeover of a view that an earlier release has stored, in which servers are the witnesses.
#include "metadata/metadata_format.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr Position kServerWitnessCount = 5;
constexpr Position kPausedCount = 3;

class InheritedWitnesses : public Scenario {
 protected:
  // Makes the first positions the stored view's witnesses, pauses a majority of those, and starts a
  // coordinator.
  void take_over_stored_view(const ClusterOptions& options) {
    start_cluster(options);
    write_row(WriteKind::kPut, kRow);
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    GroupView view = cluster_->get_view(0);
    view.witness_count = 0;
    for (Position position = 0; position < kServerWitnessCount; ++position)
      view.server_witnesses.insert(position);
    cluster_->world.metadata.entries.at(get_view_key(0)).value = encode_metadata(view);
    for (Position position = 0; position < kPausedCount; ++position) cluster_->servers[position].pause();
    cluster_->coordinators[0].start();
    run_for(5s);
  }

  void TearDown() override {
    std::ranges::for_each(cluster_->servers, &Node::resume);
    wait_until([&] { return cluster_->get_view(0).witness_count == 3; });
    EXPECT_TRUE(cluster_->get_view(0).server_witnesses.empty());
    EXPECT_EQ(read_row(kRow).put, 1);
    Scenario::TearDown();
  }
};

TEST_F(InheritedWitnesses, ASuccessorWaitsForTheirMajorityAndKeepsThemInTheView) {
  take_over_stored_view({.code = "replica3", .layout_server_count = 15});
  EXPECT_TRUE(cluster_->coordinators[0].get_status().is_leader);
  int64_t row = 0;
  while (*get_holders(row).begin() < kServerWitnessCount) ++row;
  EXPECT_NE(wait_for_call(start_read({row}, 0, /*timeout=*/2s)), ErrorCode::kOk);
  EXPECT_EQ(cluster_->get_view(0).server_witnesses.size(), kServerWitnessCount);
  cluster_->servers[0].resume();
  wait_until([&] { return cluster_->get_view(0).server_witnesses.empty(); });
  read_row(row);
}

// Release 0.5.0 stored at most five for any distance.
TEST_F(InheritedWitnesses, ASuccessorNeedsNoneOfThoseThatConfirmNoLeaderAlone) {
  take_over_stored_view({.code = "simplex15"});
  EXPECT_EQ(read_row(kRow).put, 1);
}

}  // namespace
}  // namespace batchstore::simulation
