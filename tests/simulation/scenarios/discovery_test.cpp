// Clients take the layout and the nodes from the cluster, and carry on when it is restored from a cold copy.
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

class Discovery : public CatalogScenario {
 protected:
  void SetUp() override { start_cluster({.layout_server_count = 14}, {.cache_bytes = 1 << 20}); }

  void copy_cluster() {
    ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
    for (ServerNode& server : cluster_->servers) disk_copies_.push_back(server.get_disk().take_snapshot());
    metadata_copy_ = cluster_->world.metadata.entries;
    table_copies_ = cluster_->tables;
  }

  // No node keeps a record of the discarded history, so only the clients can notice.
  void restore_cluster() {
    std::ranges::for_each(cluster_->servers, &Node::crash);
    std::ranges::for_each(cluster_->coordinators, &CoordinatorNode::erase_log_stamps);
    run_for(1s);
    for (size_t id = 0; id < disk_copies_.size(); ++id)
      cluster_->servers[id].get_disk().restore_snapshot(disk_copies_[id]);
    cluster_->world.metadata.entries = metadata_copy_;
    cluster_->tables = table_copies_;
    table_ = &cluster_->tables.front();
    restart_cluster_after_power_loss();
  }

  std::vector<DiskSnapshot> disk_copies_;
  std::map<std::string, MetadataEntry> metadata_copy_;
  std::deque<RecordedTable> table_copies_;
};

TEST_F(Discovery, NeedsOnlyTheAddressOfAStandby) {
  const size_t standby = cluster_->find_leader(1) == &cluster_->coordinators[2] ? 3 : 2;
  cluster_->clients[1].restart_with_config(
      {.code = "replica7", .coordinators = {{.address = cluster_->config.coordinators[standby].address}}});
  ASSERT_EQ(run_command(ListTables{}, 1).get_status().message, "");
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, make_id_range(0, 30))), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, make_id_range(0, 30), 1)), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 30), 1)), ErrorCode::kOk);
}

TEST_F(Discovery, ListsTheTablesOnTheConnectionThatFoundTheLeader) {
  const CoordinatorNode& leader = *cluster_->find_leader(1);
  const std::string address =
      cluster_->config.coordinators[&leader == &cluster_->coordinators[2] ? 2 : 3].address;
  std::vector<MessageType> request_types;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    if (info.source == "client1") request_types.push_back(get_message_type(info.frame));
    return FrameAction::kDeliver;
  });
  cluster_->clients[1].restart_with_config({.coordinators = {{.address = address}}});
  ASSERT_EQ(run_command(ListTables{}, 1).get_status().message, "");
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(request_types, std::vector({MessageType::kViewRequest, MessageType::kCatalogRequest}));
}

TEST_F(Discovery, ACoordinatorWithAnotherLayoutNeverLeads) {
  ClusterConfig config = cluster_->config;
  config.code = "replica7";
  cluster_->coordinators[0].restart_with_config(config);
  cluster_->coordinators[1].crash();
  run_for(5s);
  EXPECT_EQ(cluster_->find_leader(0), nullptr);
}

class ColdRestore : public Discovery, public testing::WithParamInterface<int> {};

// The parameter is the number of terms after the copy, so the restored cluster's term is higher, equal or
// lower.
TEST_P(ColdRestore, LeavesNoLaterRowInAClientsCache) {
  write_row(WriteKind::kPut, kRow);
  const history::RowValue copied_value = read_row(kRow);
  copy_cluster();
  for (int term = 0; term < GetParam(); ++term) {
    restart_cluster_after_power_loss();
    read_row(kRow);
  }
  write_row(WriteKind::kPut, kRow);
  EXPECT_NE(read_row(kRow), copied_value);
  restore_cluster();
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, make_id_range(10, 30), 1)), ErrorCode::kOk);
  EXPECT_EQ(read_row(kRow), copied_value);
  write_row(WriteKind::kAdd, kRow);
  EXPECT_NE(read_row(kRow), copied_value);
}

INSTANTIATE_TEST_SUITE_P(, ColdRestore, testing::Values(0, 1, 3));

TEST_F(Discovery, ATableCreatedAfterTheCopyIsNotFound) {
  copy_cluster();
  RecordedTable lost_table{*create_table("lost")};
  restore_cluster();
  table_ = &lost_table;
  EXPECT_EQ(wait_for_call(start_read({kRow})), ErrorCode::kNotFound);

  cluster_->add_client();
  table_ = &cluster_->add_table(*create_table("other", kCallTimeout, 2));
  ASSERT_EQ(table_->spec.id, lost_table.spec.id);
  write_row(WriteKind::kPut, kRow);
  table_ = &lost_table;
  EXPECT_EQ(wait_for_call(start_write(WriteKind::kPut, {kRow}, 1)), ErrorCode::kNotFound);
  EXPECT_EQ(wait_for_call(start_read({kRow}, 1)), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace batchstore::simulation
