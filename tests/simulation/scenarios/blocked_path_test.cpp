// UDP stops while a client has a session with every server. Each session fails at its next use.
#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class BlockedPath : public Scenario, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(BlockedPath, ALookupReturnsToItsServerOverTcp) {
  seed_ = GetParam();
  cluster_ = std::make_unique<SimulatedCluster>(seed_, ClusterOptions{.code = "simplex15"});
  cluster_->world.links.get_options().datagram_capacity = 1444;
  create_clients_and_table({.cache_bytes = 0}, {.row_count = 4096, .dimension = 4});
  std::vector<int64_t> ids(4096);
  std::iota(ids.begin(), ids.end(), 0);
  ASSERT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk);
  cluster_->world.links.get_options().datagram_loss_probability = 1;
  const Duration start_time = cluster_->world.events.get_time();
  EXPECT_EQ(wait_for_call(start_read({kRow}, 0, 5s)), ErrorCode::kOk);
  EXPECT_LT((cluster_->world.events.get_time() - start_time) / 1ms, 2500);
  cluster_->world.links.get_options().datagram_loss_probability = 0;
}

INSTANTIATE_TEST_SUITE_P(Seeds, BlockedPath, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace batchstore::simulation
