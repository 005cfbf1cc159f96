// An import that several clients share is published only when every part is durable.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

using ::testing::HasSubstr;

constexpr uint32_t kPartCount = 3;
constexpr TableOptions kOptions{.row_count = 500, .dimension = 64};

class SharedImport : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.layout_server_count = 14});
    for (uint32_t index = 0; index < kPartCount; ++index) cluster_->add_client({.timeout = 4s});
  }

  ClientNode& get_client(uint32_t index) { return cluster_->clients[2 + index]; }

  void start_part(uint32_t index, const TableOptions& options = kOptions) {
    get_client(index).start_import(
        "imported", options, [this, index](const Result<TableSpec>& spec) { results_.at(index) = spec; },
        {index, kPartCount});
  }

  // Starts all parts, and applies `action` to the symbols that part 2 sends to `min_position` and above.
  void start_parts(FrameAction action, Position min_position = 0) {
    cluster_->set_frame_hook([this, action, min_position](const FrameInfo& info) {
      ImportRequest request;
      const bool is_selected = info.source == get_client(2).get_name() &&
                               decode_message(info.frame, request) && !request.runs.empty() &&
                               request.position >= min_position;
      return is_selected ? action : FrameAction::kDeliver;
    });
    for (uint32_t index = 0; index < kPartCount; ++index) start_part(index);
    run_for(1s);
  }

  Status wait_for_part(uint32_t index) {
    wait_until([&] { return results_.at(index).has_value(); });
    return results_.at(index).value_or(Status{ErrorCode::kTimeout, "no result"}).get_status();
  }

  // The checks after the test then cover all rows and symbols of the table.
  void expect_table() {
    for (uint32_t index = 0; index < kPartCount; ++index) ASSERT_EQ(wait_for_part(index).message, "");
    table_ = &cluster_->add_table(cluster_->get_catalog().tables.back());
    EXPECT_EQ(table_->spec.state, TableState::kImported);
  }

  void expect_no_table_or_symbols() {
    run_for(2s);
    EXPECT_EQ(cluster_->get_catalog().tables.size(), 1);
    for (const ServerNode& server : cluster_->servers) EXPECT_EQ(server.get_status().symbol_count, 0);
  }

  std::array<std::optional<Result<TableSpec>>, kPartCount> results_;
};

TEST_F(SharedImport, SendsEachSymbolOnceInEqualSharesAndIsDurable) {
  std::map<std::string, uint64_t> symbol_counts;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (ImportRequest request; decode_message(info.frame, request)) {
      for (const auto& run : request.runs) symbol_counts[std::string(info.source)] += run.stripe_count;
    }
    return FrameAction::kDeliver;
  });
  for (const uint32_t index : {2, 0, 1}) {
    start_part(index);
    run_for(500ms);
  }
  expect_table();
  cluster_->set_frame_hook(nullptr);
  uint64_t stored_count = 0;
  for (const ServerNode& server : cluster_->servers) stored_count += server.get_status().symbol_count;
  EXPECT_EQ(symbol_counts.size(), kPartCount);
  for (const auto& [client, count] : symbol_counts) EXPECT_EQ(count * kPartCount, stored_count) << client;
  restart_cluster_after_power_loss();
  EXPECT_EQ(read_row(kRow), history::RowValue{});
  EXPECT_EQ(get_probe_count("server.symbol_repaired"), 0);
}

TEST_F(SharedImport, NamesThePartThatNeverStarts) {
  start_part(0);
  start_part(2);
  EXPECT_THAT(wait_for_part(0).message + wait_for_part(2).message, HasSubstr("part 1/3 has not started"));
  expect_no_table_or_symbols();
}

TEST_F(SharedImport, RefusesAPartWithAnotherShape) {
  start_part(0);
  start_part(1, {.row_count = 501, .dimension = 64});
  EXPECT_THAT(wait_for_part(1).message,
              HasSubstr("part 1/3 has 501 rows of 64 float32, but part 0/3 has 500"));
}

TEST_F(SharedImport, IsDroppedWhenAPartCrashes) {
  start_parts(FrameAction::kHold);
  EXPECT_GT(cluster_->servers[0].get_status().symbol_count, 0);
  get_client(2).crash();
  EXPECT_THAT(wait_for_part(0).message + wait_for_part(1).message, HasSubstr("part 2/3 has stopped"));
  expect_no_table_or_symbols();
}

TEST_F(SharedImport, NeverMixesTwoAttempts) {
  start_parts(FrameAction::kHold);
  get_client(2).crash();
  cluster_->set_frame_hook(nullptr);
  get_client(2).start();
  start_part(2);
  EXPECT_THAT(wait_for_part(2).message, HasSubstr("a part was restarted"));
  EXPECT_FALSE(wait_for_part(0).ok());
  expect_no_table_or_symbols();
}

TEST_F(SharedImport, IsDroppedWhenAllPartsAndCoordinatorsLosePower) {
  start_parts(FrameAction::kHold);
  for (uint32_t index = 0; index < kPartCount; ++index) get_client(index).lose_power();
  std::ranges::for_each(cluster_->coordinators, &Node::lose_power);
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  run_for(35s);
  expect_no_table_or_symbols();
}

TEST_F(SharedImport, SurvivesTheRestartOfAllCoordinators) {
  start_parts(FrameAction::kHold);
  std::ranges::for_each(cluster_->coordinators, &Node::crash);
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  cluster_->set_frame_hook(nullptr);
  cluster_->world.links.retry_held_frames();
  expect_table();
}

TEST_F(SharedImport, SurvivesTheResetOfItsConnectionsToTheLeader) {
  start_parts(FrameAction::kHold);
  std::set<std::string> reset_clients;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (get_message_type(info.frame) == MessageType::kImportRequest) return FrameAction::kHold;
    const bool is_selected = get_message_type(info.frame) == MessageType::kImportPartRequest &&
                             reset_clients.emplace(info.source).second;
    return is_selected ? FrameAction::kReset : FrameAction::kDeliver;
  });
  run_for(2s);
  EXPECT_EQ(reset_clients.size(), kPartCount);
  cluster_->set_frame_hook(nullptr);
  cluster_->world.links.retry_held_frames();
  expect_table();
}

TEST_F(SharedImport, IsRebuiltByAServerThatMissedOnePart) {
  start_parts(FrameAction::kReset, /*min_position=*/6);
  expect_table();
  EXPECT_EQ(get_probe_count("server.import_lacks_symbols"), 2);
  wait_until([&] { return get_probe_count("catch_up.missed_import") == 2; });
}

// Each part alone leaves out one server per group, which the code tolerates.
TEST_F(SharedImport, FailsIfThePartsTogetherLeaveOutTooManyServers) {
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    ImportRequest request;
    const bool is_selected = decode_message(info.frame, request) && request.position % 2 == 0 &&
                             request.position / 2 < kPartCount &&
                             info.source == get_client(request.position / 2).get_name();
    return is_selected ? FrameAction::kReset : FrameAction::kDeliver;
  });
  for (uint32_t index = 0; index < kPartCount; ++index) start_part(index);
  EXPECT_THAT(wait_for_part(0).message, HasSubstr("would not be durable without 3 servers"));
  EXPECT_EQ(wait_for_part(1).code, ErrorCode::kNotFound);
  expect_no_table_or_symbols();
}

TEST_F(SharedImport, WaitingPartLeavesALeaderThatHearsFromNoServer) {
  start_part(1);
  run_for(100ms);
  const std::string old_leader = cluster_->find_leader(0)->get_name();
  for (const ServerNode& server : cluster_->servers) {
    cluster_->world.links.block_link(server.get_name(), old_leader);
  }
  run_for(1500ms);
  std::set<std::string> destinations;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (get_message_type(info.frame) == MessageType::kImportPartRequest)
      destinations.emplace(info.destination);
    return FrameAction::kDeliver;
  });
  run_for(100ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_THAT(destinations, testing::ElementsAre(testing::Ne(old_leader)));
  for (const uint32_t index : {0, 2}) start_part(index);
  expect_table();
}

}  // namespace
}  // namespace batchstore::simulation
