// Bulk lookups whose reads wait on the streams of silent servers. They outnumber the client's retry budget.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class SilentServer : public Scenario {
 protected:
  // Applies `inject_fault` to each server of one of three zones, and returns the latency of the next lookup.
  Duration measure_bulk_lookup(const std::string& code, absl::FunctionRef<void(ServerNode&)> inject_fault) {
    constexpr int64_t kRowCount = 8192;
    start_cluster({.code = code, .zone_count = 3}, {.cache_bytes = 0},
                  {.row_count = kRowCount, .dimension = 4});
    std::vector<int64_t> ids(kRowCount);
    std::iota(ids.begin(), ids.end(), 0);
    EXPECT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk);
    for (ServerId id = 0; id < cluster_->servers.size(); ++id) {
      if (cluster_->config.servers[id].zone == "zone0") inject_fault(cluster_->servers[id]);
    }
    const Duration start_time = cluster_->world.events.get_time();
    result_ = wait_for_call(start_read(ids));
    const Duration latency = cluster_->world.events.get_time() - start_time;
    std::ranges::for_each(cluster_->servers, &Node::resume);
    return latency;
  }

  Duration measure_lookup_in_partition(const std::string& code) {
    return measure_bulk_lookup(code, [&](const ServerNode& server) {
      cluster_->world.links.block_link(server.get_name(), cluster_->clients[0].get_name());
    });
  }

  static void pause_server(ServerNode& server) { server.pause(); }

  ErrorCode result_ = ErrorCode::kOk;  // Of the measured lookup.
};

TEST_F(SilentServer, OneOfThreeDelaysABulkLookupByLessThan600Ms) {
  EXPECT_LT(measure_bulk_lookup("replica3", pause_server) / 1ms, 600);
  EXPECT_EQ(result_, ErrorCode::kOk);
}

TEST_F(SilentServer, AZoneOfThemDelaysABulkLookupByLessThan600Ms) {
  EXPECT_LT(measure_bulk_lookup("simplex15,simplex15", pause_server) / 1ms, 600);
  EXPECT_EQ(result_, ErrorCode::kOk);
}

// These two are in docs/known-issues.md.
TEST_F(SilentServer, InAPartitionOfTheClientDelaysABulkLookupByLessThan600Ms) {
  const Duration latency = measure_lookup_in_partition("replica3");
  EXPECT_EQ(result_, ErrorCode::kOk);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency / 1ms, 600), "latency");
}

TEST_F(SilentServer, InAPartitionOfTheClientFromAZoneFailsNoBulkLookup) {
  measure_lookup_in_partition("simplex15");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result_, ErrorCode::kOk), "result_");
}

}  // namespace
}  // namespace batchstore::simulation
