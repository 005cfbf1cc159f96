// Commits that skip a holder: simplex15 has 8 holders per row, f = 3 and w = 1.
#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class SkippedHolder : public Scenario {
 protected:
  // Ends with an acknowledged put of kRow that skipped_ has neither received nor fetched.
  void SetUp() override {
    start_cluster({.code = "simplex15", .timing = {.eviction_timeout = 10s, .delta_retention = 20ms}});
    primary_ = &cluster_->servers[get_plain_server(kRow)];
    for (const Position holder : get_holders(kRow)) {
      if (holder != get_plain_server(kRow)) skipped_ = &cluster_->servers[holder];
    }
    cluster_->world.links.block_link(primary_->get_name(), skipped_->get_name());
    intercept_frames(MessageType::kDeltaRequest, FrameAction::kReset);
    write_row(WriteKind::kPut, kRow);
  }

  ServerNode* primary_ = nullptr;
  ServerNode* skipped_ = nullptr;
};

TEST_F(SkippedHolder, KeepsTheOthersFromFoldingUntilItHasFetchedTheDelta) {
  run_for(2s);
  EXPECT_NE(primary_->get_status().retained_delta_bytes, 0);
  cluster_->set_frame_hook(nullptr);
  wait_until([&] { return primary_->get_status().retained_delta_bytes == 0; });
  EXPECT_EQ(skipped_->get_status().deltas_fetched, 1);
  EXPECT_EQ(get_eviction_count() + get_probe_count("server.symbol_repaired"), 0);
}

TEST_F(SkippedHolder, IsNotReadStaleAfterATakeoverWithoutThePrimary) {
  primary_->crash();
  cluster_->find_leader(0)->crash();
  for (int count = 0; count < 50; ++count, run_for(10ms)) ASSERT_EQ(read_row(kRow).put, 1);
}

TEST_F(SkippedHolder, RefusesThePrepareThatArrivesAfterItsFold) {
  cluster_->set_frame_hook(nullptr);
  cluster_->world.links.heal_partitions();
  run_for(1s);
  intercept_frames(MessageType::kPrepare, FrameAction::kHold, skipped_->get_name());
  write_row(WriteKind::kPut, kRow);
  run_for(700ms);
  ASSERT_EQ(skipped_->get_status().retained_delta_bytes, 0);
  cluster_->set_frame_hook(nullptr);
  run_for(100ms);
  EXPECT_EQ(get_probe_count("server.delayed_prepare_refused"), 1);
  EXPECT_EQ(skipped_->get_status().retained_delta_bytes, 0);
}

using ReturningMember = Scenario;

TEST_F(ReturningMember, WithManyUnfoldedDeltasCausesNoRepair) {
  start_cluster({.code = "simplex15"});
  // With server 8, they are five holders of one row, so the leader can evict only four.
  for (const ServerId server : {0, 2, 4, 6}) cluster_->servers[server].crash();
  std::vector<int64_t> ids(600);
  std::iota(ids.begin(), ids.end(), 0);
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
  cluster_->servers[8].pause();
  run_for(3s);
  cluster_->servers[8].resume();
  run_for(1s);
  cluster_->find_leader(0)->crash();
  run_for(5s);
  EXPECT_NE(get_probe_count("membership.unreachable_returned"), 0);
  EXPECT_EQ(get_probe_count("server.symbol_repaired"), 0);
}

}  // namespace
}  // namespace batchstore::simulation
