// Traps of power loss, of damaged and old disks, and of what a restarted server has forgotten.
#include "metadata/metadata_format.h"
#include "protocol/leader_messages.h"
#include "protocol/read_messages.h"
#include "simulation/cluster/message_client.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

using TornSymbolWrite = Scenario;
using OldDiskLooksHealthy = Scenario;
using RestartedServer = Scenario;
using LostSymbolLooksUnwritten = Scenario;

TEST_F(TornSymbolWrite, PowerLossOnAllHoldersDuringFoldsLosesNothing) {
  start_cluster({.timing = {.delta_retention = 10ms}, .limits = {.checkpoint_log_bytes = 4096}}, {},
                {.row_count = 1000, .dimension = 2048});
  ServerNode& holder = cluster_->servers[get_plain_server(kRow)];
  for (history::WriteNumber put = 1; put <= 60; ++put) {
    write_row(WriteKind::kPut, kRow);
    wait_until([&] { return holder.get_status().retained_delta_bytes == 0; });
    run_for(put * 50us);  // Sweeps over the jobs that write the folded symbol and the checkpoint.
    restart_cluster_after_power_loss();
    ASSERT_EQ(read_row(kRow, 1).put, put);
  }
}

TEST_F(RestartedServer, RefusesTheGrantsThatItsPredecessorServedEarly) {
  start_cluster({.code = "replica1", .read_budget = 20});
  run_for(1s);  // Fills the token bucket.
  std::vector<ReadRequest> requests;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (get_message_type(info.frame) == ReadRequest::kType)
      BATCHSTORE_CHECK(decode_message(info.frame, requests.emplace_back()));
    return FrameAction::kDeliver;
  });
  ASSERT_EQ(wait_for_call(start_read({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})), ErrorCode::kOk);
  cluster_->set_frame_hook({});
  cluster_->servers[0].crash();
  cluster_->servers[0].start();
  run_for(200ms);  // The last grant is 550 ms after the first.

  MessageClient reader(cluster_->world);
  size_t reply_count = 0;
  reader.on_reply = [&](Bytes /*frame*/) { ++reply_count; };
  for (const ReadRequest& request : requests) reader.send(cluster_->config.servers[0].address, request);
  run_for(1s);
  EXPECT_GT(reply_count, 0);
  EXPECT_EQ(cluster_->servers[0].get_status().symbols_served, 0);
}

TEST_F(OldDiskLooksHealthy, QuickRestartFromAnOldCopyIsDetected) {
  start_cluster({});
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  write_row(WriteKind::kPut, kRow);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  const DiskSnapshot old_copy = server.get_disk().take_snapshot();
  write_row(WriteKind::kPut, kRow);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  server.crash();
  server.get_disk().restore_snapshot(old_copy);
  server.start();
  for (int count = 0; count < 100; ++count, run_for(10ms)) ASSERT_EQ(read_row(kRow).put, 2);
  EXPECT_EQ(get_probe_count("membership.old_disk_demoted"), 1);
}

TEST_F(OldDiskLooksHealthy, CopyFromJustBeforeAnAcknowledgedWriteIsRepaired) {
  start_cluster({});
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  const DiskSnapshot old_copy = server.get_disk().take_snapshot();
  write_row(WriteKind::kPut, kRow);
  // Nobody but the primary and the leader knows of the commit.
  server.crash();
  server.get_disk().restore_snapshot(old_copy);
  restart_cluster_after_power_loss();
  for (int count = 0; count < 100; ++count, run_for(10ms)) ASSERT_EQ(read_row(kRow).put, 1);
  EXPECT_GT(get_probe_count("recovery.delta_rolled_forward"), 0);
  EXPECT_EQ(get_probe_count("membership.old_disk_demoted"), 0);
}

TEST_F(OldDiskLooksHealthy, ErasedDiskIsDetectedRightAfterTheFirstWrite) {
  cluster_ = std::make_unique<SimulatedCluster>(/*seed=*/1, ClusterOptions{});
  ASSERT_NO_FATAL_FAILURE(create_clients_and_table());
  ASSERT_TRUE(cluster_->get_view(0).members[get_plain_server(kRow)].accepts_empty_disk());
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  write_row(WriteKind::kPut, kRow);
  server.crash();
  server.get_disk().wipe();
  restart_cluster_after_power_loss();
  for (int count = 0; count < 100; ++count, run_for(10ms)) ASSERT_EQ(read_row(kRow).put, 1);
  EXPECT_EQ(get_probe_count("membership.old_disk_demoted"), 1);
}

TEST_F(RestartedServer, RefusesTheUsedRoundThatItHasForgotten) {
  start_cluster({.read_budget = 500});
  ReadRequest request;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    static_cast<void>(decode_message(info.frame, request));
    return FrameAction::kDeliver;
  });
  read_row(kRow);
  cluster_->set_frame_hook(nullptr);
  cluster_->servers[request.position].crash();
  cluster_->servers[request.position].start();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  ASSERT_EQ(cluster_->get_view(0).term, request.term);

  SymbolReply reply{.code = ReplyCode::kOk};
  cluster_->message_client.on_reply = [&](Bytes frame) { EXPECT_TRUE(decode_message(frame, reply)); };
  cluster_->message_client.send(cluster_->config.servers[request.position].address, request);
  run_for(100ms);
  EXPECT_EQ(reply.code, ReplyCode::kRetry);
}

TEST_F(RestartedServer, InACrashLoopDelaysWritesOnlyBriefly) {
  start_cluster({});
  for (int count = 0; count < 20; ++count) {
    cluster_->world.events.schedule_after(count * 150ms, [this] {
      cluster_->servers[3].crash();
      cluster_->servers[3].start();
    });
  }
  EXPECT_LT(measure_slowest_write(10ms, 3s), 350ms);
}

TEST_F(RestartedServer, InARollingRestartDoesNotBlockATakeover) {
  start_cluster({.code = "simplex15"});
  cluster_->find_leader(0)->crash();
  const PendingCall read = start_read({kRow}, 0, /*timeout=*/2s);
  for (size_t index = 0; !read->has_value(); ++index, run_for(200ms)) {
    cluster_->servers[index].crash();
    cluster_->servers[index].start();
  }
  EXPECT_EQ(wait_for_call(read), ErrorCode::kOk);
}

TEST_F(LostSymbolLooksUnwritten, MissingSymbolFileIsRepaired) {
  start_cluster({});
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  write_row(WriteKind::kPut, kRow);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  server.begin_shutdown();
  wait_until([&] { return server.get_process() == nullptr; });
  server.start();  // Recovery writes a checkpoint, after which the log no longer has the symbol.
  server.crash();
  ASSERT_TRUE(server.get_disk().remove_random_file("symbols-"));
  ASSERT_EQ(server.get_disk().list_files("symbols-").size(), 0);
  server.start();
  for (int count = 0; count < 200; ++count, run_for(10ms)) ASSERT_EQ(read_row(kRow).put, 1);
  EXPECT_EQ(get_probe_count("catch_up.replaced_store_erased"), 1);
  EXPECT_EQ(server.get_status().symbols_repaired, 1);
}

TEST_F(LostSymbolLooksUnwritten, EmptyDiskIsRebuiltBeforeItServes) {
  start_cluster({});
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  write_row(WriteKind::kPut, kRow);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  server.get_disk().wipe();
  restart_cluster_after_power_loss();
  for (int count = 0; count < 100; ++count, run_for(10ms)) ASSERT_EQ(read_row(kRow).put, 1);
  EXPECT_EQ(get_probe_count("catch_up.finished"), 1);
}

}  // namespace
}  // namespace batchstore::simulation
