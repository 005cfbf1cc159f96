// Which requests the leader plans in the same round.
#include <set>

#include "simulation/cluster/plan_frames.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class RoundBatching : public Scenario {
 protected:
  static constexpr size_t kClientCount = 4;  // The code's batch size.
  static constexpr Duration kRound = 100ms;

  void SetUp() override {
    start_cluster({.read_budget = 1s / kRound}, {.cache_bytes = 0});
    while (cluster_->clients.size() < kClientCount) cluster_->add_client({.cache_bytes = 0});
    for (size_t client = 0; client < kClientCount; ++client) read_row(kRow + 1, client);
    cluster_->set_frame_hook([this](const FrameInfo& info) {
      for (const PlanReply& plan : decode_plans(info.frame)) {
        for (const Grant grant : plan.grants) granted_rounds_.insert(plan.round + grant.round_offset);
      }
      return FrameAction::kDeliver;
    });
  }

  // Returns just after the start of a round: a plan that has waited is sent then.
  void wait_for_idle_round() {
    read_row(kRow + 1, 1);
    run_for(10 * kRound);
    granted_rounds_.clear();
  }

  std::set<Round> granted_rounds_;
};

TEST_F(RoundBatching, ClientsThatAskWithinOneRoundAreServedInOneRound) {
  wait_for_idle_round();
  std::vector<PendingCall> calls;
  for (size_t client = 0; client < kClientCount; ++client) {
    calls.push_back(start_read({kRow}, client));
    run_for(kRound / 20);
  }
  for (const PendingCall& call : calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  EXPECT_EQ(granted_rounds_.size(), 1);
}

TEST_F(RoundBatching, ALoneClientDoesNotWaitForTheNextRound) {
  for (int count = 0; count < 4; ++count) wait_for_idle_round();
  const PendingCall call = start_read({kRow}, 1);
  run_for(kRound / 20);
  EXPECT_EQ(granted_rounds_.size(), 1);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
}

}  // namespace
}  // namespace batchstore::simulation
