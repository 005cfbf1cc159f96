// A change of the catalog is acknowledged only when every group has applied it.
#include "simulation/scenarios/catalog_scenario.h"
#include "simulation/scenarios/stored_symbols.h"

namespace batchstore::simulation {
namespace {

class CatalogChange : public CatalogScenario {
 protected:
  void SetUp() override { start_cluster({.layout_server_count = 21}); }
};

TEST_F(CatalogChange, CreatedTableIsReadableIfEtcdFailsAtOnce) {
  const Result<TableSpec> spec = create_table("second", kCallTimeout);
  ASSERT_TRUE(spec.ok());
  cluster_->world.metadata.is_available = false;
  table_ = &cluster_->add_table(*spec);
  const std::vector<int64_t> ids = make_id_range(0, 30);
  EXPECT_EQ(wait_for_call(start_read(ids, 1)), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, ids, 1)), ErrorCode::kOk);
  cluster_->world.metadata.is_available = true;
}

TEST_F(CatalogChange, HasAnUnknownOutcomeWhileAGroupHasNoLeader) {
  for (const size_t index : {2, 3}) cluster_->coordinators[index].crash();
  const Status status = create_table("second", 3s).get_status();
  EXPECT_EQ(status.code, ErrorCode::kOutcomeUnknown);
  EXPECT_NE(status.message.find("group 1 has no leader"), std::string::npos) << status.message;
}

TEST_F(CatalogChange, DroppedTableTakesNoReadOrWriteInAnyGroup) {
  table_->may_be_dropped = true;
  const auto catalog = cluster_->run_call<Result<Catalog>>(
      [&](auto on_complete) {
        cluster_->clients[0].start_command(DropTable{table_->spec}, kCallTimeout, std::move(on_complete));
      },
      2 * kCallTimeout);
  ASSERT_TRUE(catalog.ok());
  std::vector<PendingCall> calls;
  for (int64_t id = 0; id < 30; ++id) {
    calls.push_back(start_read({id}, 1));
    calls.push_back(start_write(WriteKind::kPut, {id}, 1));
  }
  for (const PendingCall& call : calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kNotFound);
}

TEST_F(CatalogChange, CancelsNoRepairOfAnotherTable) {
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  server.crash();
  write_row(WriteKind::kPut, kRow);
  intercept_frames(MessageType::kTransferReply, FrameAction::kHold, server.get_name());
  server.start();
  wait_for_interception();
  ASSERT_TRUE(create_table("second").ok());
  run_for(10ms);
  EXPECT_GT(server.get_status().pending_repairs, 0);
  EXPECT_EQ(get_probe_count("transfer.cancelled"), 0);
}

TEST_F(CatalogChange, CancelsNoDecodeOfAnotherTable) {
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  write_row(WriteKind::kPut, kRow);
  run_for(20s);
  server.crash();
  server.start();  // Empties the log and the caches.
  run_for(3s);
  const StoredSymbols intact_symbols = read_stored_symbols(server.get_disk());
  do {
    ASSERT_TRUE(server.get_disk().flip_random_bit("symbols-"));
  } while (read_stored_symbols(server.get_disk()) == intact_symbols);
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const bool is_decode =
        info.destination == server.get_name() && get_message_type(info.frame) == MessageType::kSymbolReply;
    intercepted_count_ += is_decode ? 1 : 0;
    return is_decode ? FrameAction::kHold : FrameAction::kDeliver;
  });
  read_row(kRow, 1);
  wait_for_interception();
  ASSERT_TRUE(create_table("second").ok());
  run_for(10ms);
  EXPECT_GT(server.get_status().pending_repairs, 0);
  EXPECT_EQ(get_probe_count("server.repair_cancelled"), 0);
}

using DroppedTable = CatalogScenario;

TEST_F(DroppedTable, IsDeletedByServersThatAreReplacedOrOut) {
  start_cluster({.spares_per_group = 1});
  ASSERT_EQ(wait_for_call(start_write(WriteKind::kPut, make_id_range(0, 30))), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  cluster_->request_drain(0, true);
  wait_until([&] { return cluster_->get_view(0).members[0].server == 7; });
  cluster_->request_drain(1, true);
  wait_until([&] { return cluster_->get_view(0).members[1].state == MemberState::kOut; });
  cluster_->servers[0].crash();
  ASSERT_TRUE(create_table("second").ok());
  run_for(1s);
  ASSERT_GT(cluster_->servers[1].get_status().symbol_count, 0);

  table_->may_be_dropped = true;
  ASSERT_TRUE(run_command(DropTable{table_->spec}).ok());
  cluster_->servers[0].start();
  run_for(3s);
  for (const ServerNode& server : cluster_->servers) EXPECT_EQ(server.get_status().symbol_count, 0);
  for (const ServerId id : {0, 1}) cluster_->request_drain(id, false);
}

// The parameter is the time from the start of the replacement to a power loss, in milliseconds.
class Replacement : public CatalogChange, public testing::WithParamInterface<int> {};

TEST_P(Replacement, HappensOnceAndEndsReadsOfTheOldTableInEveryGroup) {
  RecordedTable& old_table = *table_;
  old_table.may_be_dropped = true;
  RecordedTable& new_table = cluster_->add_table(*create_table("new"));
  const RenameTables request{{{new_table.spec, old_table.spec.name}}, true};
  cluster_->world.events.schedule_after(GetParam() * 1ms, [&] { restart_cluster_after_power_loss(); });
  const Result<Catalog> catalog = run_command(request);
  ASSERT_EQ(catalog.get_status().message, "");
  ASSERT_EQ(catalog->tables.size(), 1U);
  EXPECT_EQ(catalog->tables[0].name, request.renames[0].new_name);

  RecordedTable follower_of_old_name = new_table;
  follower_of_old_name.spec.creation_id = get_named_identity(new_table.spec);
  for (RecordedTable* table : {&old_table, &follower_of_old_name, &new_table}) {
    table_ = table;
    for (int64_t id = 0; id < 3; ++id) {
      EXPECT_EQ(wait_for_call(start_read({id}, 1)),
                table == &new_table ? ErrorCode::kOk : ErrorCode::kNotFound);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Replacement, testing::Range(0, 16, 2));

}  // namespace
}  // namespace batchstore::simulation
