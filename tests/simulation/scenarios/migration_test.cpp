// Migrations between a coded pool of two groups and a replicated pool.
#include "simulation/scenarios/migration_scenario.h"

namespace batchstore::simulation {
namespace {

TEST_F(Migration, KeepsVersionsAndUnwrittenRowsBothWays) {
  start_pools({.row_count = uint64_t{1} << 32U, .dimension = 16});
  put_rows(0, 100);
  put_rows(int64_t{1} << 31U, 10);
  const Version version = table_->get_row(kRow).newest_version;
  for (const char* pool : {"pool1", "default"}) {
    EXPECT_EQ(wait_for_migration(start_migration(pool)).message, "");
    EXPECT_EQ(get_entry().pool_name, pool == std::string("pool1") ? pool : "");
    EXPECT_EQ(wait_for_call(start_read({kRow, 100, 5000})), ErrorCode::kOk);
    EXPECT_EQ(table_->get_row(kRow).operations.back().version, version);
    EXPECT_EQ(table_->get_row(100).operations.back().version, 0);
  }
  write_row(WriteKind::kCompareAndSet, kRow);
  EXPECT_GT(table_->get_row(kRow).newest_version, version);
  run_for(kOperationLeaseDuration + 5s);
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 1);
  read_row(kRow, 1);  // With the first entry, which is gone.
}

TEST_F(Migration, AHandleWithTheEarlierEntryReadsLaterWritesDespiteItsCache) {
  start_pools();
  put_rows(0, 100);
  read_row(kRow);
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  write_row(WriteKind::kPut, kRow, 1);
  const Version version = table_->get_row(kRow).newest_version;
  for (const size_t client : {0, 1}) {
    read_row(kRow, client);
    EXPECT_EQ(table_->get_row(kRow).operations.back().version, version);
  }
}

TEST_F(Migration, PausesWritesForLessThanASecond) {
  start_pools();
  put_rows(0, 1000);
  for (int count = 0; count < 4; ++count) start_writer(3, 1000);
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  stop_writers();
  EXPECT_EQ(get_entry().pool, 1);
  EXPECT_LT(slowest_write_, 1s);
}

TEST_F(Migration, RaisesTheDestinationsEpochAboveTheSources) {
  start_pools();
  for (int count = 0; count < 20; ++count) {
    for (ServerId server : {0, 7}) cluster_->request_drain(server, count % 2 == 0);
    run_for(500ms);
  }
  ASSERT_TRUE(cluster_->wait_until_in_sync(kRecoveryTimeout));
  write_row(WriteKind::kPut, kRow);
  const Version version = table_->get_row(kRow).newest_version;
  ASSERT_GT(get_stamp_epoch(version), cluster_->get_view(kDestinationGroup).epoch + 12);
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  write_row(WriteKind::kPut, kRow);
  EXPECT_GT(table_->get_row(kRow).operations.back().version, version);
}

TEST_F(Migration, AnAddWhoseRepliesAreLostAcrossTheSwitchAppliesOnce) {
  start_pools();
  put_rows(0, 100);
  intercept_frames(MessageType::kWriteReply, FrameAction::kHold);
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_for_interception();
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  ASSERT_FALSE(add->has_value());
  intercept_frames(MessageType::kWriteReply, FrameAction::kReset);
  run_for(100ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  read_row(kRow, 1);
  EXPECT_EQ(table_->get_row(kRow).operations.back().version, table_->get_row(kRow).operations[1].version);
}

TEST_F(Migration, TheDestinationTakesNoWriteWhileASourceGroupServesLookups) {
  start_pools();
  put_rows(0, 100);
  const PendingCall migration = start_migration();
  wait_for_entry(MigrationRole::kDestination, TableState::kSealed);
  for (const NodeConfig& node : cluster_->config.coordinators) {
    if (node.group == 1) cluster_->world.links.block_link(node.name, kMetadataHost);
  }
  wait_for_entry(MigrationRole::kSwitching);
  RecordedTable& table = *table_;
  const TableSpec source = std::exchange(table.spec, get_entry());
  const PendingCall put = start_write(WriteKind::kPut, make_id_range(0, 100), 1);
  table.spec = source;
  run_for(5s);
  EXPECT_FALSE(put->has_value());
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 100))), ErrorCode::kOk);
  cluster_->world.links.heal_partitions();
  EXPECT_EQ(wait_for_call(put), ErrorCode::kOk);
  EXPECT_EQ(wait_for_migration(migration).message, "");
}

struct Step {
  const char* name;
  MigrationRole role;
  std::optional<TableState> state;
};

class MigrationStep : public Migration, public ::testing::WithParamInterface<Step> {
 protected:
  PendingCall run_until_step() {
    start_pools();
    put_rows(0, 1000);
    for (int count = 0; count < 2; ++count) start_writer(3, 1000, 10ms);
    PendingCall migration = start_migration();
    wait_for_entry(GetParam().role, GetParam().state);
    return migration;
  }
};

TEST_P(MigrationStep, SurvivesTheLossOfAllLeaders) {
  const PendingCall migration = run_until_step();
  for (GroupId group = 0; group <= kDestinationGroup; ++group) cluster_->find_leader(group)->lose_power();
  EXPECT_EQ(wait_for_migration(migration).message, "");
  stop_writers();
  EXPECT_EQ(get_entry().pool, 1);
}

TEST_P(MigrationStep, SurvivesFLostServersInEachGroup) {
  const PendingCall migration = run_until_step();
  for (GroupId group = 0; group <= kDestinationGroup; ++group) {
    const std::vector<ServerId> servers = cluster_->list_servers(group);
    for (size_t index = 0; index < cluster_->get_group_layout(group).get_parameters().fault_limit; ++index)
      cluster_->servers[servers[index]].lose_power();
  }
  EXPECT_EQ(wait_for_migration(migration).message, "");
  stop_writers();
  EXPECT_EQ(get_entry().pool, 1);
}

TEST_P(MigrationStep, PausedServersDelayNoWriteForASecond) {
  const PendingCall migration = run_until_step();
  const std::vector<ServerId> servers = {0, cluster_->list_servers(kDestinationGroup).front()};
  for (const ServerId server : servers) cluster_->servers[server].pause();
  EXPECT_EQ(wait_for_migration(migration).message, "");
  stop_writers();
  for (const ServerId server : servers) cluster_->servers[server].resume();
  EXPECT_LT(slowest_write_, 1s);
}

TEST_P(MigrationStep, SurvivesAPowerLossOfAllNodes) {
  const PendingCall migration = run_until_step();
  stop_writers();
  restart_cluster_after_power_loss();
  const Status status = wait_for_migration(migration);
  EXPECT_EQ(get_entry().pool, status.ok() ? 1 : 0) << status.message;
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 1000))), ErrorCode::kOk);
}

TEST_P(MigrationStep, SurvivesAPauseOfItsCaller) {
  const PendingCall migration = run_until_step();
  migrator_->pause();
  run_for(5s);
  migrator_->resume();
  EXPECT_EQ(wait_for_migration(migration).message, "");
  stop_writers();
  EXPECT_LT(slowest_write_, 1s);
}

TEST_P(MigrationStep, EndsWithoutItsCaller) {
  run_until_step();
  migrator_->crash();
  run_for(10s);
  stop_writers();
  EXPECT_LT(slowest_write_, 1s);
  run_for(kOperationLeaseDuration);
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 1);
  const bool is_sealed =
      GetParam().state == TableState::kSealed || GetParam().role == MigrationRole::kSwitching;
  EXPECT_EQ(get_entry().pool, is_sealed ? 1 : 0);
}

TEST_P(MigrationStep, ReportsTheOutcomeOfACancellation) {
  const PendingCall migration = run_until_step();
  is_cancelled_ = true;
  const Status status = wait_for_migration(migration);
  stop_writers();
  EXPECT_EQ(status.code, get_entry().pool == 1 ? ErrorCode::kOk : ErrorCode::kCancelled);
  EXPECT_FALSE(has_entry(MigrationRole::kDestination));
  EXPECT_LT(slowest_write_, 1s);
}

INSTANTIATE_TEST_SUITE_P(Steps, MigrationStep,
                         ::testing::Values(Step{"Begun", MigrationRole::kDestination},
                                           Step{"Copying", MigrationRole::kSnapshot, TableState::kCreated},
                                           Step{"Pausing", MigrationRole::kPausingSnapshot},
                                           Step{"Paused", MigrationRole::kPausingSnapshot,
                                                TableState::kCreated},
                                           Step{"Sealed", MigrationRole::kDestination, TableState::kSealed},
                                           Step{"Switching", MigrationRole::kSwitching}),
                         [](const auto& step) { return step.param.name; });

TEST_F(Migration, BeginsAgainAfterAResize) {
  start_pools();
  put_rows(0, 1000);
  const PendingCall migration = start_migration();
  wait_for_entry(MigrationRole::kSnapshot);
  ASSERT_TRUE(run_command(ResizeTable{table_->spec, 2000}).ok());
  table_->spec = get_entry();
  put_rows(1500, 10);
  EXPECT_EQ(wait_for_migration(migration).message, "");
  EXPECT_EQ(get_probe_count("migration.begun_again"), 1);
  EXPECT_EQ(get_entry().pool, 1);
  EXPECT_EQ(get_entry().options.row_count, 2000);
}

TEST_F(Migration, YieldsToASnapshotAndNamesIt) {
  start_pools();
  put_rows(0, 1000);
  const PendingCall migration = start_migration();
  wait_for_entry(MigrationRole::kSnapshot);
  ASSERT_TRUE(run_command(CreateSnapshots{{{table_->spec, "checkpoint"}}}).ok());
  const Status status = wait_for_migration(migration);
  EXPECT_EQ(status.code, ErrorCode::kInvalidArgument);
  EXPECT_NE(status.message.find("snapshot \"checkpoint\""), std::string::npos) << status.message;
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 2);
}

TEST_F(Migration, ADropAlsoEndsTheUseOfTheEarlierEntry) {
  start_pools();
  put_rows(0, 10);
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  table_->may_be_dropped = true;
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(run_command(DropTable{table_->spec}).ok());
  EXPECT_EQ(run_command(CreateSnapshots{{{table_->spec, "late"}}}).get_status().code, ErrorCode::kNotFound);
  EXPECT_EQ(wait_for_call(start_read({kRow})), ErrorCode::kNotFound);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, {kRow})), ErrorCode::kNotFound);
}

TEST_F(Migration, ALaterCallReplacesAnEarlierOne) {
  start_pools();
  put_rows(0, 1000);
  const PendingCall first = start_migration();
  wait_for_entry(MigrationRole::kSnapshot);
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  EXPECT_EQ(wait_for_migration(first).code, ErrorCode::kCancelled);
}

TEST_F(Migration, AnExportKeepsItsSnapshotAcrossTheSwitch) {
  start_pools();
  put_rows(0, 100);
  const Result<Catalog> catalog = run_command(CreateSnapshots{{{table_->spec, "export"}}, 600'000});
  ASSERT_TRUE(catalog.ok());
  RecordedTable snapshot{catalog->tables.back()};
  ASSERT_TRUE(run_command(RenewLease{.table = table_->spec.id, .snapshot = snapshot.spec.id}).ok());
  snapshot.spec.name = table_->spec.name;
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  const Version version = table_->get_row(kRow).newest_version;
  write_row(WriteKind::kPut, kRow);
  run_for(2 * kOperationLeaseDuration);
  const auto read_snapshot = [&](StatusCallback on_complete) {
    cluster_->clients[1].start_read(snapshot, {kRow}, kCallTimeout, std::move(on_complete));
  };
  ASSERT_EQ(cluster_->run_call<Status>(read_snapshot, 2 * kCallTimeout).message, "");
  EXPECT_EQ(snapshot.get_row(kRow).newest_version, version);
  ASSERT_TRUE(run_command(DropTable{catalog->tables.back()}).ok());
  run_for(kOperationLeaseDuration + 5s);
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 1);
}

TEST_F(Migration, GivesUpIfWritesOutrunTheCopy) {
  start_pools();
  put_rows(0, 1000);
  for (const ServerId server : cluster_->list_servers(kDestinationGroup)) {
    delayed_hosts_.insert(cluster_->config.servers[server].name);
  }
  cluster_->world.links.set_delay_hook([this](const Host& source, const Host& destination) {
    return source.name == migrator_->get_name() && delayed_hosts_.contains(destination.name) ? 600ms : 0ms;
  });
  start_writer(50, 1000, 20ms);
  const Status status = wait_for_migration(start_migration());
  stop_writers();
  EXPECT_EQ(status.code, ErrorCode::kBusy);
  EXPECT_NE(status.message.find("its writes outrun the copy"), std::string::npos) << status.message;
  EXPECT_LT(slowest_write_, 1s);
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 1);
}

TEST_F(Migration, IsRefusedBeforeAnyCopyIfTheDestinationLacksSpace) {
  start_pools({.row_count = 4000, .dimension = 256});
  put_rows(0, 4000);
  for (const ServerId id : cluster_->list_servers(kDestinationGroup)) {
    ServerNode& server = cluster_->servers[id];
    // The store's reserve shrinks with the disk.
    while (server.get_status().disk_writable_bytes > 1'100'000) {
      server.get_disk().get_behavior().capacity_bytes -= server.get_status().disk_writable_bytes - 1'000'000;
      run_for(2s);
    }
  }
  const Duration start_time = cluster_->world.events.get_time();
  const Status status = wait_for_migration(start_migration());
  EXPECT_EQ(status.code, ErrorCode::kDiskFull);
  EXPECT_NE(status.message.find("table 'rows'"), std::string::npos) << status.message;
  EXPECT_NE(status.message.find("too little free disk space"), std::string::npos) << status.message;
  EXPECT_LT(cluster_->world.events.get_time() - start_time, 1s);
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 1);
}

}  // namespace
}  // namespace batchstore::simulation
