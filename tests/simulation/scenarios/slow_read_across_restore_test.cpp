// Trap: a disk read that starts before a restore yields a symbol that the restore has rolled back.
#include <gmock/gmock.h>

#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

class SlowReadAcrossRestore : public SnapshotScenario {};

TEST_F(SlowReadAcrossRestore, AFoldKeepsTheWritesThatFollowTheRestore) {
  constexpr ServerId kSlowServer = 10;
  // With this code, commits skip the slow server, so it is not evicted.
  start_cluster({.code = "simplex15", .limits = {.symbol_cache_bytes = 0}});
  create_source({.row_count = 120, .dimension = 1});
  std::vector<int64_t> discarded_ids;
  std::vector<int64_t> later_ids;
  std::vector<float> expected;
  for (const int64_t id : ids_) {
    const bool is_discarded = mix_bits(id) % 2 == 0;
    (is_discarded ? discarded_ids : later_ids).push_back(id);
    expected.push_back(is_discarded ? 1 : 4);
  }
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  create_snapshot("first");
  ASSERT_EQ(put_value(discarded_ids, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_for(5s);
  cluster_->servers[kSlowServer].crash();
  cluster_->servers[kSlowServer].start();
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_for(5s);

  SimulatedDisk& disk = cluster_->servers[kSlowServer].get_disk();
  ASSERT_EQ(put_value(discarded_ids, 3), ErrorCode::kOk);
  disk.get_behavior().cache_miss_probability = 1;
  disk.get_behavior().read_job_delay = 3s;
  run_for(1500ms);  // The folds of the last put have begun their reads.
  restore_snapshot("first");
  ASSERT_EQ(put_value(later_ids, 4), ErrorCode::kOk);
  disk.get_behavior().read_job_delay = {};
  run_for(5s);

  for (const ServerId id : {0, 1, 2, 3, 4, 5, 6}) {
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    cluster_->servers[id].crash();
    EXPECT_EQ(read_values(source_), expected);
    cluster_->servers[id].start();
  }
}

}  // namespace
}  // namespace batchstore::simulation
