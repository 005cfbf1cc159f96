// Trap: the client of an import, a snapshot or a restore can die, or give up, while its requests are in
// flight.
#include <gmock/gmock.h>

#include "config/cluster_layout.h"
#include "metadata/metadata_format.h"
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

// The rows bypass the recorded history, which knows no restore.
class Operations : public CatalogScenario {
 protected:
  static constexpr uint64_t kRowCount = 100;
  using Rows = std::vector<float>;

  void SetUp() override {
    start_cluster({.layout_server_count = 14});
    const auto create_values = [&](TableCallback on_complete) {
      get_client(0).start_creation("values", {kRowCount, 1}, kCallTimeout, std::move(on_complete));
    };
    values_ = *cluster_->run_call<Result<TableSpec>>(create_values, 2 * kCallTimeout);
    ASSERT_TRUE(run_command(CreateSnapshots{{{values_, "zeros"}}}).ok());
  }

  ClientNode& get_client(size_t index) { return cluster_->clients[index]; }
  Duration get_deadline(size_t client) {
    return get_client(client).get_process()->get_runtime().get_time() + kCallTimeout;
  }

  PendingCall start_increment(size_t client) {
    auto call = std::make_shared<std::optional<Status>>();
    get_client(client).get_core().write_rows(values_, WriteKind::kAdd, ids_, std::as_bytes(std::span(ones_)),
                                             0, {}, get_deadline(client),
                                             [call](const Status& status) { *call = status; });
    return call;
  }

  PendingCall start_restore(size_t client, Duration timeout = kCallTimeout) {
    auto call = std::make_shared<std::optional<Status>>();
    get_client(client).start_restore(values_, "zeros", timeout,
                                     [call](const Status& status) { *call = status; });
    return call;
  }

  // Like Table::refresh_info.
  void refresh_values() { values_ = *cluster_->get_catalog().find_table(values_.id); }

  Rows read_values() {
    Rows rows(kRowCount);
    const auto start_lookup = [&](StatusCallback on_complete) {
      get_client(1).get_core().get_rows(values_, ids_, std::as_writable_bytes(std::span(rows)), {},
                                        get_deadline(1), std::move(on_complete));
    };
    EXPECT_EQ(cluster_->run_call<Status>(start_lookup, 2 * kCallTimeout).message, "");
    return rows;
  }

  void release_frames() {
    cluster_->set_frame_hook(nullptr);
    cluster_->world.links.retry_held_frames();
  }

  bool is_restore_pending() { return cluster_->get_catalog().find_table(values_.id)->restore_source_id != 0; }

  TableSpec values_;
  const std::vector<int64_t> ids_ = make_id_range(0, kRowCount);
  const Rows zeros_ = Rows(kRowCount, 0);
  const Rows ones_ = Rows(kRowCount, 1);
};

TEST_F(Operations, ADelayedRestoreDoesNotUndoTheWritesAfterItsRepetition) {
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    CatalogRequest request;
    const bool is_first = info.source == get_client(0).get_name() && decode_message(info.frame, request) &&
                          is_any_of<RestoreSnapshots>(request.command);
    return is_first ? FrameAction::kHold : FrameAction::kDeliver;
  });
  EXPECT_EQ(wait_for_call(start_restore(0, 100ms)), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(wait_for_call(start_restore(1)), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(start_increment(1)), ErrorCode::kOk);
  release_frames();
  run_for(2s);
  EXPECT_EQ(get_probe_count("catalog.overtaken_request"), 1);
  EXPECT_EQ(read_values(), ones_);
}

TEST_F(Operations, ASnapshotThatIsDroppedBeforeItsCallReturnsStaysDropped) {
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    CatalogRequest request;
    const bool is_poll = info.source == get_client(0).get_name() && decode_message(info.frame, request) &&
                         is_any_of<AwaitChange>(request.command);
    return is_poll ? FrameAction::kHold : FrameAction::kDeliver;
  });
  auto creation = std::make_shared<std::optional<Status>>();
  get_client(0).start_snapshot(values_, "dropped", kCallTimeout, [creation](const Result<TableSpec>& result) {
    *creation = result.get_status();
  });
  const auto get_newest_table = [&] { return cluster_->get_catalog().tables.back(); };
  wait_until([&] { return get_newest_table().name == "dropped" && is_published(get_newest_table().state); });
  ASSERT_TRUE(run_command(DropTable{get_newest_table()}, 1).ok());
  release_frames();
  EXPECT_EQ(wait_for_call(creation), ErrorCode::kNotFound);
  EXPECT_EQ(get_newest_table().name, "zeros");
}

TEST_F(Operations, ARestoreOutlivesItsClientAndItsLeader) {
  EXPECT_EQ(wait_for_call(start_increment(1)), ErrorCode::kOk);
  start_restore(0);
  wait_until([&] { return is_restore_pending(); });
  get_client(0).lose_power();
  cluster_->find_leader(get_operation_group(cluster_->config, 0))->lose_power();
  wait_until([&] { return !is_restore_pending(); });
  EXPECT_EQ(read_values(), zeros_);
  refresh_values();
  EXPECT_EQ(wait_for_call(start_increment(1)), ErrorCode::kOk);
  EXPECT_EQ(read_values(), ones_);
}

TEST_F(Operations, NoGroupTakesWritesBeforeAllHaveRestored) {
  intercept_frames(MessageType::kProgressReply, FrameAction::kHold);
  const PendingCall restore = start_restore(0);
  run_for(1s);
  const uint64_t commit_count = cluster_->find_leader(0)->get_status().commits;
  refresh_values();
  const PendingCall write = start_increment(1);
  run_for(3s);
  EXPECT_EQ(cluster_->find_leader(0)->get_status().commits, commit_count);
  EXPECT_THAT(cluster_->find_leader(1)->get_status().paused_tables, testing::ElementsAre("values"));
  EXPECT_FALSE(cluster_->find_leader(1)->get_status().accepts_all_writes());
  release_frames();
  EXPECT_EQ(wait_for_call(restore), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  EXPECT_TRUE(cluster_->find_leader(1)->get_status().accepts_all_writes());
  EXPECT_EQ(read_values(), ones_);
}

// The parameters are the message at which the write is delayed, and whether its client dies.
class DelayedWrite : public Operations, public testing::WithParamInterface<std::tuple<MessageType, bool>> {};

TEST_P(DelayedWrite, IsNotAppliedAfterARestore) {
  const auto [type, crashes] = GetParam();
  EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kOk);
  intercept_frames(type, FrameAction::kHold);
  const PendingCall write = start_increment(0);
  run_for(60ms);
  ASSERT_GT(intercepted_count_, 0);
  if (crashes) get_client(0).crash();
  const PendingCall restore = start_restore(1);
  // Held frames also delay the later ones of their connections, which the restore needs.
  type == MessageType::kWriteRequest ? run_for(2s) : run_for(100ms);
  release_frames();
  EXPECT_EQ(wait_for_call(restore), ErrorCode::kOk);
  run_for(2s);
  EXPECT_EQ(read_values(), zeros_);
  EXPECT_EQ(write->has_value(), !crashes);
  get_client(0).start();
  EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kOk);
  EXPECT_EQ(read_values(), ones_);
}

INSTANTIATE_TEST_SUITE_P(, DelayedWrite,
                         testing::Combine(testing::Values(MessageType::kWriteRequest, MessageType::kPrepare),
                                          testing::Bool()));

TEST_F(Operations, APausedClientDoesNotResumeAWriteOfWhichARestoreUndidAPart) {
  EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kOk);
  const std::string host = cluster_->servers[0].get_name();
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const MessageType type = get_message_type(info.frame);
    intercepted_count_ += type == MessageType::kWriteRequest ? 1 : 0;
    const bool is_held = (type == MessageType::kWriteRequest && info.destination == host) ||
                         (type == MessageType::kWriteReply && info.source != host);
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const PendingCall write = start_increment(0);
  wait_for_interception();
  get_client(0).pause();
  EXPECT_EQ(wait_for_call(start_restore(1)), ErrorCode::kOk);
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const bool is_held = get_message_type(info.frame) == MessageType::kWriteReply && info.source != host;
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  cluster_->world.links.retry_held_frames();
  run_for(100ms);
  get_client(0).resume();
  run_for(1ms);  // The refusal arrives before the acknowledgements.
  release_frames();
  EXPECT_NE(wait_for_call(write), ErrorCode::kOk);
  EXPECT_EQ(read_values(), zeros_);
}

TEST_F(Operations, APausedClientThatHadNoReplyDoesNotRepeatItsWriteAfterARestore) {
  for (const auto pause_client : {&Node::pause, &Node::pause_with_clock}) {
    EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kOk);
    intercepted_count_ = 0;
    intercept_frames(MessageType::kWriteRequest, FrameAction::kHold);
    const PendingCall write = start_increment(0);
    wait_for_interception();
    (get_client(0).*pause_client)();
    EXPECT_EQ(wait_for_call(start_restore(1)), ErrorCode::kOk);
    release_frames();
    get_client(0).resume();
    EXPECT_EQ(wait_for_call(write), ErrorCode::kStaleHandle);
    run_for(2s);
    EXPECT_EQ(read_values(), zeros_);
  }
}

TEST_F(Operations, AWriteWithTheNewIncarnationSucceedsAlthoughItsClientMissedTheRestore) {
  EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kOk);
  get_client(0).pause();
  EXPECT_EQ(wait_for_call(start_restore(1)), ErrorCode::kOk);
  get_client(0).resume();
  EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kOk);
  EXPECT_EQ(read_values(), ones_);
}

TEST_F(Operations, AnInterruptedRestoreRefusesTheEarlierIncarnationForGood) {
  start_restore(1);
  wait_until([&] { return is_restore_pending(); });
  get_client(1).crash();
  wait_until([&] { return !is_restore_pending(); });
  get_client(1).start();
  for (const Duration delay : {0s, 0s, 30s}) {
    run_for(delay);
    EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kStaleHandle);
  }
  EXPECT_EQ(read_values(), zeros_);
  refresh_values();
  EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kOk);
  EXPECT_EQ(read_values(), ones_);
}

TEST_F(Operations, AWriteThatIsBoundToANameEndsWithARename) {
  ASSERT_TRUE(run_command(RenameTables{{{values_, "staging"}}}).ok());
  TableSpec staging = values_;
  staging.name = "staging";
  values_.creation_id = get_named_identity(staging);
  EXPECT_EQ(wait_for_call(start_increment(0)), ErrorCode::kOk);
  intercept_frames(MessageType::kWriteRequest, FrameAction::kHold);
  const PendingCall write = start_increment(0);
  ASSERT_TRUE(run_command(RenameTables{{{staging, "published"}}}, 1).ok());
  run_for(100ms);
  release_frames();
  EXPECT_NE(wait_for_call(write), ErrorCode::kOk);
  values_ = staging;
  EXPECT_EQ(read_values(), ones_);
}

TEST_F(Operations, AStuckSnapshotLastsAsLongAsItsClient) {
  std::optional<Result<TableSpec>> result;
  get_client(0).start_snapshot(values_, "stuck", 10min,
                               [&](const Result<TableSpec>& spec) { result = spec; });
  wait_until([&] { return cluster_->get_catalog().tables.back().state == TableState::kCut; });
  intercept_frames(MessageType::kProgressReply, FrameAction::kHold);
  run_for(70s);
  EXPECT_FALSE(result.has_value());
  EXPECT_EQ(cluster_->get_catalog().tables.back().name, "stuck");
  get_client(0).lose_power();
  run_for(32s);
  EXPECT_EQ(cluster_->get_catalog().tables.back().name, "zeros");
}

TEST_F(Operations, ARenewedLeaseChangesNoViewAndSurvivesATakeover) {
  const Result<Catalog> catalog = run_command(CreateSnapshots{{{values_, "export"}}, 2000});
  ASSERT_TRUE(catalog.ok());
  const RenewLease renewal{values_.id, catalog->tables.back().id, {}, true};
  const auto renew_repeatedly = [&] {
    for (int count = 0; count < 10; ++count) {
      EXPECT_TRUE(run_command(renewal).ok());
      run_for(500ms);
    }
  };
  const Epoch epoch = cluster_->get_view(1).epoch;
  renew_repeatedly();
  cluster_->find_leader(get_operation_group(cluster_->config, 0))->crash();
  renew_repeatedly();
  EXPECT_EQ(cluster_->get_view(1).epoch, epoch);
  EXPECT_EQ(cluster_->get_catalog().generation, catalog->generation);
  run_for(2s);
  EXPECT_EQ(cluster_->get_catalog().tables.back().name, "zeros");
}

TEST_F(Operations, AChangeThatARebuildOfTheCatalogLostIsNotAcknowledged) {
  Catalog rebuilt = cluster_->get_catalog();
  const uint64_t generation = rebuilt.generation;
  rebuilt.rebuild_generation = rebuilt.generation += 1024;
  rebuilt.recent_changes.clear();
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    CatalogRequest request;
    intercepted_count_ +=
        decode_message(info.frame, request) && is_any_of<AwaitChange>(request.command) ? 1 : 0;
    return get_message_type(info.frame) == MessageType::kFence ? FrameAction::kHold : FrameAction::kDeliver;
  });
  std::optional<Result<TableSpec>> result;
  get_client(0).start_creation("lost", {1, 1}, kCallTimeout,
                               [&](const Result<TableSpec>& spec) { result = spec; });
  wait_for_interception();
  ASSERT_EQ(cluster_->get_catalog().generation, generation + 1);
  std::ranges::for_each(cluster_->coordinators, &Node::lose_power);
  cluster_->set_frame_hook(nullptr);
  cluster_->world.metadata.entries.at(kCatalogKey).value = encode_metadata(CatalogHead{rebuilt});
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  wait_until([&] { return result.has_value(); });
  EXPECT_EQ(result->get_status().code, ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(result->get_status().message, testing::HasSubstr("rebuilt"));
}

}  // namespace
}  // namespace batchstore::simulation
