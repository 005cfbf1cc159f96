// The temporary snapshots of simultaneous exports, and of the parts of one export.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

constexpr uint32_t kLeaseMilliseconds = 600'000;

using ExportSnapshot = CatalogScenario;

TEST_F(ExportSnapshot, SimultaneousCreationsAllSucceed) {
  start_cluster({.layout_server_count = 14});
  cluster_->world.metadata.max_processing_delay = 20ms;
  size_t pending_count = 0;
  for (; pending_count < 128; ++pending_count) {
    cluster_->clients[0].start_command(CreateSnapshots{{{table_->spec, std::to_string(pending_count)}}}, 120s,
                                       [&](const Result<Catalog>& catalog) {
                                         EXPECT_EQ(catalog.get_status().message, "");
                                         --pending_count;
                                       });
  }
  while (pending_count != 0) run_for(1s);
}

// A known issue: the seal needs several requests to etcd within the write pause of 1 s.
TEST_F(ExportSnapshot, ACreationSucceedsWithASlowEtcd) {
  start_cluster({.layout_server_count = 14});
  const Duration delay = std::exchange(cluster_->world.metadata.max_processing_delay, 700ms);
  const bool is_created = run_command(CreateSnapshots{{{table_->spec, "export"}}}).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_created), "is_created");
  cluster_->world.metadata.max_processing_delay = delay;
}

TEST_F(ExportSnapshot, ACreationIsRetriedUntilEtcdIsFastAgain) {
  start_cluster({.layout_server_count = 14});
  const Duration delay = std::exchange(cluster_->world.metadata.max_processing_delay, 700ms);
  std::optional<Status> status;
  cluster_->clients[0].start_command(CreateSnapshots{{{table_->spec, "export"}}}, 60s,
                                     [&](const Result<Catalog>& catalog) { status = catalog.get_status(); });
  run_for(40s);
  cluster_->world.metadata.max_processing_delay = delay;
  run_for(21s);
  EXPECT_EQ(status.value_or(Status{ErrorCode::kTimeout, "no result"}).message, "");
}

TEST_F(ExportSnapshot, TheLeaseEndsWithTheLastPartAfterATakeover) {
  start_cluster({});
  const TableId snapshot =
      run_command(CreateSnapshots{{{table_->spec, "export"}}, kLeaseMilliseconds})->tables.back().id;
  const auto release_part = [&](uint32_t index) {
    const RenewLease command{.table = table_->spec.id,
                             .snapshot = snapshot,
                             .part = {index, 2},
                             .has_all_parts = true,
                             .is_released = true};
    ClientNode& client = cluster_->clients[0];
    const auto start_call = [&](auto on_complete) {
      client.get_core().submit_command(command, client.get_process()->get_runtime().get_time() + kCallTimeout,
                                       std::move(on_complete));
    };
    return cluster_->run_call<Result<CatalogReply>>(start_call, 2 * kCallTimeout)->lease.snapshot;
  };
  EXPECT_EQ(release_part(1), snapshot);
  cluster_->find_leader(0)->crash();
  EXPECT_EQ(release_part(0), 0U);
}

}  // namespace
}  // namespace batchstore::simulation
