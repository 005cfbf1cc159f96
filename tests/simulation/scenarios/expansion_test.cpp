// Servers, groups and the read budget change by a restart of the coordinators alone.
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

// The cluster's configuration has two groups of 7 servers and a spare. At first only the 7 members of group 0
// run.
class Expansion : public CatalogScenario {
 protected:
  void SetUp() override {
    cluster_ = std::make_unique<SimulatedCluster>(
        /*seed=*/1, ClusterOptions{.spares_per_group = 1, .read_budget = 5000, .added_group_count = 1});
    old_config_ = cluster_->config;
    old_config_.servers.resize(7);
    old_config_.coordinators.resize(2);
    old_config_.group_count = 1;
    std::ranges::for_each(cluster_->servers, &Node::crash);
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    for (ServerId id = 0; id < 7; ++id) cluster_->servers[id].restart_with_config(old_config_);
    restart_coordinators(old_config_);
    create_clients_and_table();
    for (ClientNode& client : cluster_->clients) client.restart_with_config(old_config_);
    ASSERT_EQ(import_table("imported").get_status().message, "");
  }

  Result<TableSpec> import_table(const std::string& name) {
    auto spec = cluster_->run_call<Result<TableSpec>>(
        [&](TableCallback on_complete) {
          cluster_->clients[0].start_import(name, {100, 256}, std::move(on_complete));
        },
        kCallTimeout);
    if (spec.ok()) table_ = &cluster_->add_table(*spec);
    return spec;
  }

  void restart_coordinators(const ClusterConfig& config) {
    for (const size_t index : {0, 1}) cluster_->coordinators[index].restart_with_config(config);
  }

  void start_new_nodes() {
    std::ranges::for_each(cluster_->servers, &Node::start);
    std::ranges::for_each(cluster_->coordinators, &Node::start);
  }

  void activate_group() {
    wait_until([&] { return cluster_->find_leader(1) != nullptr; });
    cluster_->message_client.send(cluster_->find_leader(1)->get_name() + ":1",
                                  CatalogRequest{.command = AddGroups{2}, .change_id = 1});
    wait_until([&] { return cluster_->get_catalog().group_count == 2; });
  }

  void resize_table(uint64_t row_count) {
    const ResizeTable request{table_->spec, row_count};
    const Result<Catalog> catalog = run_command(request);
    ASSERT_EQ(catalog.get_status().message, "");
    table_->spec = *std::ranges::find(catalog->tables, request.table.id, &TableSpec::id);
  }

  void update_and_read_rows(int64_t first_id) {
    EXPECT_EQ(wait_for_call(start_write(WriteKind::kAdd, make_id_range(first_id, 40))), ErrorCode::kOk);
    EXPECT_EQ(wait_for_call(start_read(make_id_range(first_id, 60))), ErrorCode::kOk);
  }

  uint64_t get_served_count(ServerId server) const {
    return cluster_->servers[server].get_status().symbols_served;
  }

  void TearDown() override {
    start_new_nodes();
    restart_coordinators(cluster_->config);
    EXPECT_TRUE(run_command(ListTables{}, 1).ok());
    Scenario::TearDown();
  }

  ClusterConfig old_config_;
};

TEST_F(Expansion, ANewSpareTakesAPositionAmongServersWithTheOldFile) {
  start_new_nodes();
  restart_coordinators(cluster_->config);
  update_and_read_rows(0);
  cluster_->request_drain(0, true);
  wait_until([&] { return cluster_->get_view(0).members[0].server == 7; });
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  update_and_read_rows(0);
  EXPECT_GT(get_served_count(7), 0U);
}

TEST_F(Expansion, NewTablesAndAddedRowsUseANewGroupOnceItIsActive) {
  restart_coordinators(cluster_->config);
  resize_table(200);  // Group 1 is announced, but not running.
  EXPECT_EQ(table_->spec.get_group_count(), 1U);
  update_and_read_rows(80);
  start_new_nodes();
  activate_group();
  resize_table(300);
  update_and_read_rows(180);
  EXPECT_GT(get_served_count(8), 0U);
  restart_cluster_after_power_loss();
  update_and_read_rows(180);
  EXPECT_EQ(import_table("new")->get_group_count(), 2U);
  update_and_read_rows(0);
}

TEST_F(Expansion, ACallWaitsUntilItsClientKnowsTheGroupsOfItsTable) {
  start_new_nodes();
  restart_coordinators(cluster_->config);
  activate_group();
  EXPECT_TRUE(run_command(ListTables{}).ok());
  ASSERT_EQ(import_table("new")->get_group_count(), 2U);
  cluster_->clients[1].restart_with_config(old_config_);
  const PendingCall write = start_write(WriteKind::kPut, make_id_range(0, 100), 1);
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 100), 1)), ErrorCode::kOk);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
}

TEST_F(Expansion, AServerWithTheOldFileRebuildsATableThatSpansTheNewGroup) {
  start_new_nodes();
  restart_coordinators(cluster_->config);
  activate_group();
  EXPECT_TRUE(run_command(ListTables{}).ok());
  ASSERT_EQ(import_table("new")->get_group_count(), 2U);
  cluster_->servers[0].pause();
  update_and_read_rows(0);
  wait_until([&] { return cluster_->get_view(0).members[0].state == MemberState::kOut; });
  cluster_->servers[0].resume();
  ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  EXPECT_GT(cluster_->servers[0].get_status().symbols_repaired, 0U);
}

TEST_F(Expansion, ACoordinatorWithTheOldFileDoesNotLeadOnceTheGroupIsActive) {
  start_new_nodes();
  activate_group();
  restart_coordinators(old_config_);
  wait_until([&] {
    return cluster_->coordinators[0].get_status().metadata_error.starts_with("the cluster has 2 groups");
  });
  EXPECT_EQ(cluster_->find_leader(0), nullptr);
}

TEST_F(Expansion, ServersAndClientsAdoptTheReadBudgetOfANewTerm) {
  for (const uint32_t read_budget : {100, 4000}) {
    old_config_.read_budget = read_budget;
    const PendingCall call_in_progress = start_read(make_id_range(0, 100));
    restart_coordinators(old_config_);
    EXPECT_EQ(wait_for_call(call_in_progress), ErrorCode::kOk);
    run_for(2s);
    const Duration start_time = cluster_->world.events.get_time();
    for (int index = 0; index < 14; ++index)
      EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 100))), ErrorCode::kOk);
    // 1,400 rows take 200 rounds of 7 servers.
    const int64_t round_count =
        (cluster_->world.events.get_time() - start_time) / old_config_.get_round_duration();
    EXPECT_GE(round_count, 200 - 16);
    EXPECT_LE(round_count, 400);
    EXPECT_EQ(cluster_->servers[0].get_status().read_budget, read_budget);
  }
}

using FirstReadBudget = CatalogScenario;

TEST_F(FirstReadBudget, FailsNoLargeLookupInProgress) {
  start_cluster({});
  ClusterConfig config = cluster_->config;
  config.read_budget = 5000;
  const PendingCall call = start_read(make_id_range(0, 1000));
  for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.restart_with_config(config);
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  for (CoordinatorNode& coordinator : cluster_->coordinators)
    coordinator.restart_with_config(cluster_->config);
}

}  // namespace
}  // namespace batchstore::simulation
