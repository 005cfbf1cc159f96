// Trap: an import must send whole encoded stripes, and its table must appear only when it is complete.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class PartialImport : public Scenario {
 protected:
  void start_import() {
    cluster_->clients[0].start_import("imported", {.row_count = 500, .dimension = 64},
                                      [this](const Result<TableSpec>& spec) { result_ = spec; });
  }

  // The checks after the test then cover all its rows and symbols.
  void finish_import() {
    wait_until([&] { return result_.has_value(); });
    ASSERT_EQ(result_->get_status().message, "");
    table_ = &cluster_->add_table(**result_);
  }

  // The import leaves `host` out, and no server can rebuild.
  void withhold_table(const std::string& host) {
    cluster_->set_frame_hook([this, host](const FrameInfo& info) {
      const MessageType type = get_message_type(info.frame);
      CatalogRequest request;
      if (holds_seal_ && decode_message(info.frame, request) && is_any_of<SealImport>(request.command)) {
        ++intercepted_count_;
        return FrameAction::kHold;
      }
      const bool is_refused = type == MessageType::kDigestRequest ||
                              (type == MessageType::kImportRequest && info.destination == host);
      return is_refused ? FrameAction::kReset : FrameAction::kDeliver;
    });
  }

  bool holds_seal_ = false;
  std::optional<Result<TableSpec>> result_;
};

TEST_F(PartialImport, SendsStripesAndNoRowUpdates) {
  start_cluster({});
  intercept_frames(MessageType::kPrepare, FrameAction::kDeliver);
  start_import();
  finish_import();
  EXPECT_EQ(intercepted_count_, 0);
}

TEST_F(PartialImport, IsInvisibleAndDroppedWhenItsClientCrashes) {
  start_cluster({});
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    ImportRequest request;
    if (!decode_message(info.frame, request) || !request.is_last || request.position < 2) {
      return FrameAction::kDeliver;
    }
    ++intercepted_count_;
    return FrameAction::kHold;
  });
  start_import();
  wait_for_interception();
  run_for(100ms);
  EXPECT_EQ(cluster_->get_catalog().tables.back().state, TableState::kImporting);
  EXPECT_GT(cluster_->servers[0].get_status().symbol_count, 0);

  cluster_->clients[0].crash();
  run_for(2s);
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 1);
  EXPECT_EQ(cluster_->servers[0].get_status().symbol_count, 0);
}

TEST_F(PartialImport, IsDurableWhenItsTableAppears) {
  start_cluster({});
  start_import();
  finish_import();
  restart_cluster_after_power_loss();
  EXPECT_EQ(read_row(kRow), history::RowValue{});
  EXPECT_EQ(get_probe_count("server.symbol_repaired"), 0);
}

TEST_F(PartialImport, IsScrubbedOncePerPeriodDespiteLateTimers) {
  start_cluster({.timing = {.scrub_period = 2s}});
  start_import();
  finish_import();
  run_for(2s);
  ServerNode& server = cluster_->servers[0];
  const ServerStatus initial = server.get_status();
  for (int count = 0; count < 40; ++count) {
    server.pause();
    run_for(40ms);
    server.resume();
    run_for(10ms);
  }
  EXPECT_NEAR(server.get_status().symbols_scrubbed - initial.symbols_scrubbed, initial.symbol_count, 3);
}

TEST_F(PartialImport, IsRebuiltByAServerThatMissedIt) {
  start_cluster({});
  intercept_frames(MessageType::kImportRequest, FrameAction::kReset, "server3");
  start_import();
  finish_import();
  wait_until([&] { return get_probe_count("catch_up.missed_import") == 1; });
}

// The server has every symbol, so its comparison with peers repairs nothing, but none of them is synced.
TEST_F(PartialImport, IsSyncedByAServerThatMissedOnlyTheLastRequest) {
  start_cluster({});
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    ImportRequest request;
    const bool is_selected = decode_message(info.frame, request) && request.is_last && request.position == 3;
    return is_selected ? FrameAction::kReset : FrameAction::kDeliver;
  });
  start_import();
  finish_import();
  run_for(1s);
  EXPECT_EQ(get_probe_count("catch_up.missed_import"), 1);
  restart_cluster_after_power_loss();
  EXPECT_EQ(cluster_->servers[3].get_status().symbol_count, cluster_->servers[0].get_status().symbol_count);
}

TEST_F(PartialImport, CountsAgainstEvictionsUntilItIsRebuilt) {
  start_cluster({.code = "replica3"});
  withhold_table("server2");
  start_import();
  finish_import();
  run_for(1s);
  cluster_->servers[1].crash();
  run_for(1s);
  // An eviction would leave server 0 as the only in-sync copy of the table.
  EXPECT_EQ(cluster_->get_view(0).members[1].state, MemberState::kUnreachable);
}

TEST_F(PartialImport, IsNotPublishedWhileAnEvictionLeavesTooFewCopies) {
  start_cluster({.code = "replica3"});
  holds_seal_ = true;
  withhold_table("server2");
  start_import();
  wait_for_interception();
  cluster_->servers[1].pause();
  wait_until([&] { return cluster_->get_view(0).members[1].state == MemberState::kOut; });
  holds_seal_ = false;
  cluster_->world.links.retry_held_frames();
  run_for(2s);
  EXPECT_FALSE(result_.has_value());
  EXPECT_EQ(cluster_->get_catalog().tables.back().state, TableState::kSealed);
  cluster_->servers[1].resume();
  cluster_->set_frame_hook(nullptr);
  finish_import();
}

TEST_F(PartialImport, IsPublishedWhenItsClientCrashesAfterTheSeal) {
  start_cluster({});
  start_import();
  wait_until([&] { return cluster_->get_catalog().tables.back().state == TableState::kSealed; });
  cluster_->clients[0].crash();
  run_for(1s);
  ASSERT_EQ(cluster_->get_catalog().tables.back().state, TableState::kImported);
  table_ = &cluster_->add_table(cluster_->get_catalog().tables.back());
  EXPECT_EQ(read_row(kRow, 1), history::RowValue{});
}

TEST_F(PartialImport, ReportsAFailureOnlyIfItCannotBePublishedAnyMore) {
  start_cluster({}, {.cache_bytes = 0, .timeout = 2s});
  cluster_->set_frame_hook([](const FrameInfo& info) {
    CatalogRequest request;
    if (!decode_message(info.frame, request)) return FrameAction::kDeliver;
    return is_any_of<SealImport>(request.command) ? FrameAction::kReset : FrameAction::kDeliver;
  });
  start_import();
  wait_until([&] { return result_.has_value(); });
  EXPECT_FALSE(result_->ok());
  EXPECT_NE(result_->get_status().code, ErrorCode::kOutcomeUnknown) << result_->get_status().message;
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 1);
}

TEST_F(PartialImport, CountsAgainstEvictionsByANewLeaderThatHasNoReport) {
  start_cluster({});
  withhold_table("server6");
  start_import();
  finish_import();
  cluster_->find_leader(0)->crash();
  for (const ServerId server : {0, 1, 6}) cluster_->servers[server].crash();
  EXPECT_EQ(read_row(kRow), history::RowValue{});
  PositionSet outdated = cluster_->get_view(0).get_positions(MemberState::kOut);
  outdated.insert(6);
  EXPECT_TRUE(cluster_->layout->is_durable_without(outdated));
}

}  // namespace
}  // namespace batchstore::simulation
