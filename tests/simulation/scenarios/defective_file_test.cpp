// Trap: a write to an unreadable symbol file stops the server.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

using DefectiveFile = Scenario;

TEST_F(DefectiveFile, AServerRepairsAFileWithoutReadableBlocksWithoutARestart) {
  start_cluster({.limits = {.checkpoint_log_bytes = 4096}});
  for (int64_t id = 0; id < 200; ++id) write_row(WriteKind::kPut, id);
  run_for(5s);
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  for (const std::string& name : server.get_disk().list_files("symbols-")) {
    for (uint64_t block = 0; block < 1024; ++block) server.get_disk().make_block_unreadable(name, block);
  }
  for (int64_t id = 0; id < 200; ++id) write_row(WriteKind::kPut, id);
  run_for(10s);
  ASSERT_EQ(get_probe_count("server.stopped_by_disk_failure"), 0);
  EXPECT_EQ(server.get_status().pending_repairs, 0);
  EXPECT_TRUE(cluster_->wait_until_in_sync(60s));
}

}  // namespace
}  // namespace batchstore::simulation
