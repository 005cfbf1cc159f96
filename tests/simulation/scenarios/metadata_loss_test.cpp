// The catalog never goes backward, whatever happens to the requests and to etcd's content.
#include <gmock/gmock.h>

#include "metadata/metadata_format.h"
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

class MetadataLoss : public CatalogScenario {
 protected:
  void SetUp() override { start_cluster({.layout_server_count = 14}); }

  void create_tables(size_t count) {
    for (size_t index = 0; index < count; ++index)
      ASSERT_TRUE(create_table(fmt::format("{:0255}", index)).ok());
  }

  std::map<std::string, MetadataEntry>& get_entries() { return cluster_->world.metadata.entries; }
};

TEST_F(MetadataLoss, APausedLeaderDoesNotRecreateADroppedTable) {
  Node* paused_leader = nullptr;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    CatalogRequest request;
    if (paused_leader == nullptr && decode_message(info.frame, request) &&
        is_any_of<CreateTable>(request.command)) {
      paused_leader = &*std::ranges::find(cluster_->coordinators, info.destination, &Node::get_name);
      paused_leader->pause();
      return FrameAction::kHold;
    }
    return FrameAction::kDeliver;
  });
  ASSERT_TRUE(run_command(DropTable{*create_table("second")}).ok());
  intercept_frames(MessageType::kLeaderProbeReply, FrameAction::kHold, paused_leader->get_name());
  paused_leader->resume();
  run_for(2s);
  EXPECT_EQ(get_probe_count("catalog.duplicate_request"), 1U);
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 1U);
}

TEST_F(MetadataLoss, ADeposedLeaderListsNoOldCatalogWhileEtcdIsDown) {
  const std::array leaders = {cluster_->find_leader(0), cluster_->find_leader(1)};
  EXPECT_EQ(wait_for_call(start_read({0, 1}, 1)), ErrorCode::kOk);  // Connects client 1 to both.
  std::ranges::for_each(leaders, &Node::pause);
  ASSERT_TRUE(create_table("second").ok());
  cluster_->world.metadata.is_available = false;
  cluster_->world.metadata.request_timeout = 1us;
  intercept_frames(MessageType::kLeaderProbeReply, FrameAction::kHold);
  std::ranges::for_each(leaders, &Node::resume);
  const Result<Catalog> catalog = run_command(ListTables{}, 1);
  cluster_->world.metadata.is_available = true;
  ASSERT_TRUE(catalog.ok()) << catalog.get_status().message;
  EXPECT_EQ(catalog->tables.size(), 2U);
}

TEST_F(MetadataLoss, LeadersRestoreAnOldOrEmptyEtcd) {
  const auto old_entries = get_entries();
  CoordinatorNode& first_leader = *cluster_->find_leader(0);
  first_leader.crash();
  table_ = &cluster_->add_table(*create_table("second"));
  first_leader.start();
  TableId newest_id = table_->spec.id;
  for (const auto& entries : {old_entries, {}}) {
    write_row(WriteKind::kPut, kRow);
    get_entries() = entries;
    const Result<TableSpec> table = create_table(fmt::format("after {}", newest_id));
    ASSERT_TRUE(table.ok()) << table.get_status().message;
    EXPECT_EQ(table->id, ++newest_id);
    restart_cluster_after_power_loss();
    EXPECT_EQ(run_command(ListTables{})->tables.size(), newest_id);
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
    read_row(kRow);
  }
}

TEST_F(MetadataLoss, NoCoordinatorLeadsWithoutTheServersCatalog) {
  write_row(WriteKind::kPut, kRow);
  std::ranges::for_each(cluster_->coordinators, &Node::crash);
  auto catalog_entry = get_entries().extract(kCatalogKey);
  restart_cluster_after_power_loss();
  EXPECT_EQ(create_table("second", 5s).get_status().code, ErrorCode::kUnavailable);
  EXPECT_THAT(cluster_->coordinators[0].get_status().metadata_error, testing::HasSubstr("rebuild-metadata"));
  get_entries().insert(std::move(catalog_entry));
  read_row(kRow);
}

TEST_F(MetadataLoss, LeadersRestoreADeletedCatalogBase) {
  create_tables(40);
  ASSERT_EQ(get_entries().erase(kCatalogBaseKey), 1U);
  run_for(10s);
  restart_cluster_after_power_loss();
  EXPECT_EQ(run_command(ListTables{})->tables.size(), 41U);
}

TEST_F(MetadataLoss, ConcurrentCreationsAllTakeEffectOnce) {
  size_t pending_count = 300;
  for (size_t index = 0; index < 300; ++index) {
    cluster_->clients[index % 2].start_creation(std::to_string(index), {100, 16}, kCallTimeout,
                                                [&](const Result<TableSpec>& table) {
                                                  EXPECT_EQ(table.get_status().message, "");
                                                  --pending_count;
                                                });
  }
  wait_until([&] { return pending_count == 0; });
  EXPECT_EQ(cluster_->get_catalog().tables.size(), 301U);
  EXPECT_EQ(cluster_->get_catalog().next_table_id, 302U);
}

TEST_F(MetadataLoss, AChangeDoesNotRewriteTheOtherTables) {
  create_tables(100);
  size_t written_bytes = 0;
  cluster_->world.metadata.on_change = [&](const std::string&, Bytes value) {
    written_bytes += value.size();
  };
  for (int round = 0; round < 20; ++round)
    ASSERT_TRUE(run_command(DropTable{*create_table("temporary")}).ok());
  cluster_->world.metadata.on_change = nullptr;
  EXPECT_LT(written_bytes / 40, encode_protobuf(cluster_->get_catalog()).size() / 8);
}

}  // namespace
}  // namespace batchstore::simulation
