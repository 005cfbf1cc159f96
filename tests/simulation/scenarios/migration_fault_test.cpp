// Faults of a migration's source after the switch, and of its destination between rounds.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/migration_scenario.h"

namespace batchstore::simulation {
namespace {

class MigrationFault : public Migration {
 protected:
  void stop_source_pool() {
    for (GroupId group = 0; group < kDestinationGroup; ++group) {
      for (const ServerId server : cluster_->list_servers(group)) cluster_->servers[server].lose_power();
    }
    for (size_t index = 0; index < cluster_->coordinators.size(); ++index) {
      if (cluster_->config.coordinators[index].group != kDestinationGroup)
        cluster_->coordinators[index].lose_power();
    }
  }

  void migrate_rows() {
    start_pools();
    put_rows(0, 100);
    read_row(kRow, 1);
    ASSERT_EQ(wait_for_migration(start_migration()).message, "");
    run_for(2s);
  }
};

TEST_F(MigrationFault, IdleHandlesWorkWhileTheSourcePoolIsDown) {
  migrate_rows();
  stop_source_pool();
  write_row(WriteKind::kAdd, kRow, 0);
  read_row(kRow, 1);
}

// Expected to fail: a client with a recent view sends an attempt, which only the source could settle.
TEST_F(MigrationFault, AWriteWithARecentViewSurvivesTheLossOfTheSourcePool) {
  start_pools();
  put_rows(0, 100);
  const PendingCall migration = start_migration();
  wait_for_entry(MigrationRole::kDestination, TableState::kSealed);
  read_row(kRow, 1);
  EXPECT_EQ(wait_for_migration(migration).message, "");
  stop_source_pool();
  const ErrorCode code = wait_for_call(start_write(WriteKind::kAdd, {kRow}, 1));
  EXPECT_EQ(code, ErrorCode::kOutcomeUnknown);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kOk), "ErrorCode::kOk");
}

TEST_F(MigrationFault, AnIdleHandleFindsItsTableWithoutEtcdWhileTheSourcePoolIsRetired) {
  migrate_rows();
  for (const GroupUse use : {GroupUse::kClosed, GroupUse::kRetired}) {
    run_for(kOperationLeaseDuration + 5s);
    for (const GroupId group : {0, 1})
      ASSERT_EQ(run_command(SetGroupUse{group, use}).get_status().message, "");
  }
  cluster_->world.metadata.is_available = false;
  EXPECT_EQ(wait_for_call(start_read({kRow}, 1)), ErrorCode::kOk);
}

TEST_F(MigrationFault, AnIdleHandleResizesItsTableWhileTheSourcePoolIsDown) {
  migrate_rows();
  stop_source_pool();
  EXPECT_EQ(run_command(ResizeTable{table_->spec, 2000}).get_status().message, "");
  EXPECT_EQ(get_entry().options.row_count, 2000);
}

TEST_F(MigrationFault, CallsWithShortTimeoutsFindTheTableWhileTheSourcePoolIsDown) {
  migrate_rows();
  stop_source_pool();
  int failure_count = 0;
  while (failure_count < 20 && wait_for_call(start_read({kRow}, 1, 200ms)) != ErrorCode::kOk) ++failure_count;
  EXPECT_LT(failure_count, 20);
}

TEST_F(MigrationFault, FullDisksOfTheSourceFailNoWriteAfterTheSwitch) {
  migrate_rows();
  for (GroupId group = 0; group < kDestinationGroup; ++group) {
    for (const ServerId id : cluster_->list_servers(group)) {
      ServerNode& server = cluster_->servers[id];
      server.get_disk().get_behavior().capacity_bytes = server.get_disk().get_allocated_bytes();
    }
  }
  wait_until([&] { return !cluster_->find_leader(0)->get_status().full_disks.empty(); });
  run_for(1s);
  ASSERT_TRUE(has_entry(MigrationRole::kMoved));
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, make_id_range(0, 100))), ErrorCode::kOk);
}

// The surviving holders have the add's delta, which a cut has aborted. A roll-forward would acknowledge it.
TEST_F(MigrationFault, ATakeoverAfterTheSwitchCommitsNoAbortedDelta) {
  start_pools();
  put_rows(0, 100);
  const PendingCall migration = start_migration();
  wait_for_entry(MigrationRole::kSnapshot, TableState::kCreated);
  std::string primary;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (get_message_type(info.frame) != MessageType::kCommitRequest) return FrameAction::kDeliver;
    primary = info.source;
    return FrameAction::kReset;
  });
  const PendingCall add = start_write(WriteKind::kAdd, {kRow});
  wait_until([&] { return !primary.empty(); });
  cluster_->clients[0].pause();
  std::ranges::find(cluster_->servers, primary, &Node::get_name)->crash();
  cluster_->set_frame_hook(nullptr);
  wait_for_entry(MigrationRole::kMoved);
  for (GroupId group = 0; group < kDestinationGroup; ++group) cluster_->find_leader(group)->crash();
  run_for(2s);
  cluster_->clients[0].resume();
  EXPECT_EQ(wait_for_call(add), ErrorCode::kOk);
  EXPECT_EQ(wait_for_migration(migration).message, "");
  read_row(kRow, 1);
  EXPECT_EQ(get_probe_count("primary.retry_deduplicated"), 0);
}

TEST_F(MigrationFault, TheSourceKeepsItsFinalCutEvenIfItsSuccessorIsDropped) {
  migrate_rows();
  table_->may_be_dropped = true;
  ASSERT_TRUE(run_command(DropTable{table_->spec}).ok());
  run_for(2s);
  for (GroupId group = 0; group < kDestinationGroup; ++group)
    EXPECT_NE(cluster_->get_view(group).get_final_epoch(table_->spec.id), 0);
}

// The server keeps the first round's copy of each stripe, and must not serve it.
TEST_F(MigrationFault, AServerThatIsLeftOutBetweenRoundsServesNoEarlierCopy) {
  start_pools();
  put_rows(0, 1000);
  start_writer(200, 1000);
  const PendingCall migration = start_migration();
  wait_for_entry(MigrationRole::kPausingSnapshot);
  ServerNode& server = cluster_->servers[cluster_->list_servers(kDestinationGroup).front()];
  cluster_->world.links.block_link(migrator_->get_name(), server.get_name());
  is_writing_ = false;
  EXPECT_EQ(wait_for_migration(migration).message, "");
  EXPECT_EQ(get_probe_count("client.import_left_out_server"), 1);
  for (int count = 0; count < 10; ++count)
    EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 1000), 1)), ErrorCode::kOk);
}

TEST_F(MigrationFault, AServerThatStallsInTheLastSyncDelaysNoWriteForASecond) {
  start_pools();
  put_rows(0, 1000);
  start_writer(3, 1000);
  const std::string& server = cluster_->servers[cluster_->list_servers(kDestinationGroup).front()].get_name();
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    ImportRequest request;
    if (info.destination != server || !decode_message(info.frame, request) || !request.is_last)
      return FrameAction::kDeliver;
    ++intercepted_count_;
    return FrameAction::kHold;
  });
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  stop_writers();
  EXPECT_GT(intercepted_count_, 0);
  EXPECT_LT(slowest_write_, 1s);
}

// No copy ends within its pause, and each ends soon after it.
TEST_F(MigrationFault, WritersGetAsMuchTimeAsThePausesTake) {
  start_pools();
  put_rows(0, 1000);
  for (const ServerId server : cluster_->list_servers(kDestinationGroup))
    delayed_hosts_.insert(cluster_->config.servers[server].name);
  cluster_->world.links.set_delay_hook([this](const Host& source, const Host& destination) {
    return source.name == migrator_->get_name() && delayed_hosts_.contains(destination.name) ? 450ms : 0ms;
  });
  start_writer(50, 1000, 20ms);
  const PendingCall migration = start_migration();
  wait_for_entry(MigrationRole::kPausingSnapshot);
  int paused_count = 0;
  int sample_count = 0;
  for (; !migration->has_value(); ++sample_count) {
    paused_count += has_entry(MigrationRole::kPausingSnapshot) ? 1 : 0;
    run_for(10ms);
  }
  stop_writers();
  EXPECT_GT(sample_count, 500);
  EXPECT_LT(paused_count, sample_count * 55 / 100);
}

class DistantCaller : public Migration {
 protected:
  void migrate_with_round_trip(Duration round_trip) {
    start_pools();
    put_rows(0, 1000);
    cluster_->world.links.set_delay_hook([this, round_trip](const Host& source, const Host& /*destination*/) {
      return source.name == migrator_->get_name() ? round_trip : Duration{};
    });
    start_writer(3, 1000, 20ms);
    status_ = wait_for_migration(start_migration());
    stop_writers();
  }

  Status status_;
};

TEST_F(DistantCaller, PausesWritesForLessThanASecond) {
  migrate_with_round_trip(60ms);
  EXPECT_EQ(status_.message, "");
  EXPECT_LT(slowest_write_, 1s);
}

// A known issue.
TEST_F(DistantCaller, WithALongRoundTripPausesWritesForLessThanASecond) {
  migrate_with_round_trip(150ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status_.message, ""), "outrun");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowest_write_, 1s), "slowest_write_");
}

TEST_F(MigrationFault, ARetryAfterTheSourceIsGoneIsNotAppliedAgain) {
  start_pools();
  put_rows(0, 100);
  intercept_frames(MessageType::kWriteReply, FrameAction::kHold);
  const PendingCall add = start_write(WriteKind::kAdd, make_id_range(0, 10), 0, 120s);
  wait_for_interception();
  cluster_->clients[0].pause();
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  intercept_frames(MessageType::kWriteReply, FrameAction::kReset);
  wait_until([&] { return cluster_->get_catalog().tables.size() == 1; });
  run_for(1s);
  cluster_->set_frame_hook(nullptr);
  cluster_->clients[0].resume();
  const ErrorCode code = wait_for_call(add);
  EXPECT_TRUE(code == ErrorCode::kOk || code == ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 10), 1)), ErrorCode::kOk);
}

class LateImportPart : public Migration, public ::testing::WithParamInterface<Duration> {};

TEST_P(LateImportPart, ReturnsTheEntryToWhichItsTableHasMigrated) {
  start_pools();
  std::array<std::optional<Result<TableSpec>>, 2> results;
  const std::array<ClientNode*, 2> parts = {&cluster_->add_client({.timeout = 120s}),
                                            &cluster_->add_client({.timeout = 120s})};
  for (uint32_t index = 0; index < parts.size(); ++index) {
    parts[index]->start_import("imported", {.row_count = 100, .dimension = 16},
                               [&result = results[index]](const Result<TableSpec>& table) { result = table; },
                               {index, 2});
  }
  wait_for_entry(MigrationRole::kNone, TableState::kSealed);
  for (ClientNode* part : parts) part->pause();
  wait_for_entry(MigrationRole::kNone, TableState::kImported);
  table_ = &cluster_->add_table(cluster_->get_catalog().tables.back());
  table_->may_migrate = true;
  EXPECT_EQ(wait_for_migration(start_migration()).message, "");
  run_for(GetParam());
  for (ClientNode* part : parts) part->resume();
  wait_until([&] { return results[0] && results[1]; });
  for (const auto& result : results) {
    ASSERT_EQ(result->get_status().message, "");
    EXPECT_EQ((*result)->id, get_entry().id);
  }
}

// The source is kept for the first, and gone after the second.
INSTANTIATE_TEST_SUITE_P(Delays, LateImportPart, ::testing::Values(0s, kOperationLeaseDuration + 2s));

}  // namespace
}  // namespace batchstore::simulation
