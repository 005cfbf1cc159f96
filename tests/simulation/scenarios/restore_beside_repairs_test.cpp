// Trap: on a full disk only a restored table's repairs run, so its restore must wait for no others.
#include "simulation/scenarios/repair_blocker.h"
#include "simulation/scenarios/snapshot_scenario.h"

namespace batchstore::simulation {
namespace {

using RestoreBesideRepairs = SnapshotScenario;

TEST_F(RestoreBesideRepairs, FreesItsDroppedSnapshotOnAFullDisk) {
  start_cluster({});
  create_source({.row_count = 600, .dimension = 1024});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  const TableSpec snapshot = create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  const TableSpec restored = source_;
  ServerNode& server = cluster_->servers[0];
  run_for(20s);
  const std::vector<std::string> earlier_names = server.get_disk().list_files("symbols-");
  source_ = run_command(CreateTable{"other", {.row_count = 600, .dimension = 1}})->tables.back();
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  restart_with_blocked_repairs(*cluster_, server, earlier_names);
  read_values(source_);  // Finds the damage.
  source_ = restored;
  run_for(20s);
  for (ServerNode& other : cluster_->servers)
    other.get_disk().get_behavior().capacity_bytes = other.get_disk().get_allocated_bytes();
  const uint64_t capacity_bytes = server.get_disk().get_allocated_bytes();
  run_for(5s);
  cluster_->set_frame_hook(nullptr);
  run_for(3s);
  ASSERT_GT(server.get_status().pending_repairs, 0);
  restore_snapshot(snapshot.name);
  drop_table(snapshot);
  run_for(20s);
  const uint64_t snapshot_bytes = ids_.size() / 3 * get_row_bytes(source_.options);
  EXPECT_LT(server.get_disk().get_allocated_bytes(), capacity_bytes - snapshot_bytes / 2);
  for (ServerNode& other : cluster_->servers)
    other.get_disk().get_behavior().capacity_bytes = DiskBehavior{}.capacity_bytes;
}

}  // namespace
}  // namespace batchstore::simulation
