// Bulk lookups whose reads wait on the streams of silent servers. They outnumber the client's retry budget.
#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class SilentServer : public Scenario {
 protected:
  // Returns the latency of a lookup that starts when `zone0` falls silent, without the leader.
  Duration measure_bulk_lookup(const std::string& code) {
    constexpr int64_t kRowCount = 8192;
    start_cluster({.code = code, .zone_count = 3}, {.cache_bytes = 0},
                  {.row_count = kRowCount, .dimension = 4});
    std::vector<int64_t> ids(kRowCount);
    std::iota(ids.begin(), ids.end(), 0);
    EXPECT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk);
    for (ServerId id = 0; id < cluster_->servers.size(); ++id) {
      if (cluster_->config.servers[id].zone == "zone0") cluster_->servers[id].pause();
    }
    const Duration start_time = cluster_->world.events.get_time();
    EXPECT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk);
    const Duration latency = cluster_->world.events.get_time() - start_time;
    std::ranges::for_each(cluster_->servers, &Node::resume);
    return latency;
  }
};

TEST_F(SilentServer, OneOfThreeDelaysABulkLookupByLessThan600Ms) {
  EXPECT_LT(measure_bulk_lookup("replica3") / 1ms, 600);
}

TEST_F(SilentServer, AZoneOfThemDelaysABulkLookupByLessThan600Ms) {
  EXPECT_LT(measure_bulk_lookup("simplex15,simplex15") / 1ms, 600);
}

}  // namespace
}  // namespace batchstore::simulation
