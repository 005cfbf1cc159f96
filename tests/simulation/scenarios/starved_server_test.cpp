// Servers that serve less than their read budget, at a load that the group can still carry.
#include "simulation/cluster/cpu_starvation.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class StarvedServer : public Scenario {
 protected:
  void start_group(uint64_t hot_copy_bytes) {
    start_cluster({.code = "simplex15", .read_budget = 5000, .limits = {.hot_copy_bytes = hot_copy_bytes}},
                  {.cache_bytes = 0}, {.row_count = 1000, .dimension = 256});
    starvation_ = std::make_unique<CpuStarvation>(*cluster_, /*seed=*/1);
  }
  void TearDown() override {
    starvation_->restore_servers();
    Scenario::TearDown();
  }

  // Reads kRow at 80% of one server's budget, and returns how many symbols its plain server sent meanwhile.
  uint64_t offer_load(Duration duration) {
    const ServerNode& server = cluster_->servers[get_plain_server(kRow)];
    const uint64_t initial_count = server.get_status().symbols_served;
    for (Duration time{}; time < duration; time += 250us) {
      calls_.push_back(start_read({kRow}));
      run_for(250us);
    }
    std::erase_if(calls_, [](const PendingCall& call) { return *call && (*call)->ok(); });
    return server.get_status().symbols_served - initial_count;
  }

  std::unique_ptr<CpuStarvation> starvation_;
  std::vector<PendingCall> calls_;  // Those that have not succeeded.
};

TEST_F(StarvedServer, IsGrantedItsServiceRateUntilItRecovers) {
  start_group(/*hot_copy_bytes=*/0);
  const uint64_t normal_count = offer_load(250ms);
  ASSERT_GT(normal_count, 900);
  starvation_->limit_frame_rate(get_plain_server(kRow), 1500);
  offer_load(2s);
  EXPECT_NEAR(offer_load(1s), 1500, 150);
  EXPECT_LT(calls_.size(), 80);
  EXPECT_GT(get_probe_count("scheduler.rounds_withheld"), 0);

  starvation_->restore_servers();
  run_for(3s);
  EXPECT_NEAR(offer_load(250ms), normal_count, 30);
}

TEST_F(StarvedServer, BuildsNoQueueOfCopyReads) {
  start_group(Limits{}.hot_copy_bytes);
  for (ServerId id = 0; id < 5; ++id) starvation_->limit_frame_rate(id, 100);
  offer_load(3s);
  EXPECT_LT(calls_.size(), 200);
  EXPECT_GT(cluster_->find_leader(0)->get_status().copy_reads, 5000);
}

// The parameter is hot_copy_bytes.
class PausedServer : public StarvedServer, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, PausedServer, testing::Values(0, Limits{}.hot_copy_bytes));

TEST_P(PausedServer, KeepsAShortQueueWhilePausedMostOfTheTime) {
  start_group(GetParam());
  const ServerId server = get_plain_server(kRow);
  // No member is slower than the others, so heartbeat round trips do not show which one is overloaded.
  for (ServerNode& server : cluster_->servers) starvation_->start_pauses(server, 0.8, 30ms);
  offer_load(1s);
  for (int count = 0; count < 10; ++count) {
    offer_load(100ms);
    EXPECT_LT(cluster_->servers[server].get_status().queued_reads, 300);
  }
}

}  // namespace
}  // namespace batchstore::simulation
