// The tokens that folds spend beyond the reads of their own symbols.
#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class FoldTokens : public Scenario {
 protected:
  // A replica's fold reads no symbol, and neither does the primary of a put once the epoch has settled.
  void SetUp() override {
    start_cluster({.code = "replica3",
                   .layout_server_count = 3,
                   .read_budget = 5000,
                   .limits = {.min_staging_bytes = 0}});
    run_for(1500ms);
    count_tokens_of_puts(/*first_id=*/0, /*miss_probability=*/0);
  }

  uint64_t count_tokens() const {
    uint64_t count = 0;
    for (const ServerNode& server : cluster_->servers)
      count += server.get_status().maintenance_tokens - server.get_status().symbols_scrubbed;
    return count;
  }

  uint64_t count_tokens_of_puts(int64_t first_id, double miss_probability) {
    for (ServerNode& server : cluster_->servers)
      server.get_disk().get_behavior().cache_miss_probability = miss_probability;
    const uint64_t token_count = count_tokens();
    std::vector<int64_t> ids(10);
    std::iota(ids.begin(), ids.end(), first_id);
    EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, ids)), ErrorCode::kOk);
    EXPECT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    return count_tokens() - token_count;
  }
};

TEST_F(FoldTokens, PayForTheNeighboringBlocksThatAreReadFromTheDevice) {
  EXPECT_EQ(count_tokens_of_puts(10, /*miss_probability=*/0), 0);
  EXPECT_GE(count_tokens_of_puts(20, /*miss_probability=*/1), cluster_->servers.size());
}

TEST_F(FoldTokens, PrecedeTheReadsOfNeighboringBlocks) {
  ServerNode& server = cluster_->servers[0];
  server.get_disk().get_behavior().cache_miss_probability = 1;
  const auto count_server_tokens = [&] {
    return server.get_status().maintenance_tokens - server.get_status().symbols_scrubbed;
  };
  const uint64_t token_count = count_server_tokens();
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, {10, 11, 12})), ErrorCode::kOk);
  const uint64_t file_bytes = server.get_disk().get_file_bytes("symbols-");
  wait_until([&] { return server.get_disk().get_file_bytes("symbols-") != file_bytes; });
  EXPECT_GT(count_server_tokens(), token_count);
}

}  // namespace
}  // namespace batchstore::simulation
