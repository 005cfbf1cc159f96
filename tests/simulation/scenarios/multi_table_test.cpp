// Lookups and read requests that have several tables.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

using LookupOfSeveralTables = Scenario;

// A cluster that was restored from a backup gives the ids of its lost tables to new ones.
TEST_F(LookupOfSeveralTables, NamesTheLostTableWhoseIdAnotherHas) {
  start_cluster({});
  RecordedTable lost_table{table_->spec};
  lost_table.spec.name = "lost";
  ++lost_table.spec.creation_id;
  const auto result = std::make_shared<std::optional<Status>>();
  // The plan request omits the first lookup, so its indexes differ from those of the call.
  cluster_->clients[0].start_reads({{table_, {}}, {table_, {kRow}}, {&lost_table, {kRow}}}, kCallTimeout,
                                   [result](const Status& status) { *result = status; });
  ASSERT_EQ(wait_for_call(result), ErrorCode::kNotFound);
  EXPECT_EQ((*result)->message, "table 'lost' was dropped");
}

class TableChanges : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.read_budget = 0});
    write_row(WriteKind::kPut, kRow);
  }

  // Sends a request for 3 symbols of table_, and returns the code of each reply by its tag.
  std::map<uint64_t, ReplyCode> request_symbols(std::vector<TableChange> changes) {
    std::map<uint64_t, ReplyCode> codes;
    MessageClient& client = cluster_->message_client;
    client.on_reply = [&](Bytes frame) {
      if (SymbolReply reply; decode_message(frame, reply)) codes[reply.tag] = reply.code;
    };
    const GroupView& view = cluster_->get_view(0);
    client.send(cluster_->config.servers[view.members[0].server].address,
                ReadRequest{.table = table_->spec.id,
                            .term = view.term,
                            .items = {{.tag = 0}, {.tag = 1}, {.tag = 2}},
                            .table_changes = std::move(changes)});
    run_for(100ms);
    client.on_reply = nullptr;
    return codes;
  }
};

TEST_F(TableChanges, AMissingTableFailsOnlyItsOwnItems) {
  const TableId id = table_->spec.id;
  const std::map<uint64_t, ReplyCode> expected{
      {0, ReplyCode::kOk}, {1, ReplyCode::kRetry}, {2, ReplyCode::kOk}};
  EXPECT_EQ(request_symbols({{1, id + 1}, {2, id}}), expected);
  EXPECT_EQ(request_symbols({{0, id + 1}, {0, id}, {1, id + 1}, {2, id}}), expected);
}

TEST_F(TableChanges, MalformedOnesGetNoReply) {
  const TableId id = table_->spec.id;
  EXPECT_TRUE(request_symbols({{2, id}, {1, id}}).empty());
  EXPECT_TRUE(request_symbols({{3, id}}).empty());
  EXPECT_TRUE(request_symbols({{UINT32_MAX, id}, {1, id}}).empty());
  EXPECT_EQ(request_symbols({{2, id}}).size(), 3);
}

}  // namespace
}  // namespace batchstore::simulation
