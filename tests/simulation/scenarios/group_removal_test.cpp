// Clients that have an earlier topology when the group that leads their pool's operations is removed.
#include "placement/placement.h"
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {
namespace {

class GroupRemoval : public CatalogScenario, public ::testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    start_cluster({.layout_server_count = 14, .gateway_count = GetParam()});
    EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 100), 1)), ErrorCode::kOk);
    table_->may_be_dropped = true;
    ASSERT_TRUE(run_command(SetGroupUse{0, GroupUse::kClosed}).ok());
    ASSERT_TRUE(run_command(DropTable{table_->spec}).ok());
    ASSERT_TRUE(run_command(SetGroupUse{0, GroupUse::kRetired}).ok());
  }

  // None of the group's nodes remains to announce its removal.
  void remove_group() {
    const ClusterConfig config = cluster_->make_config_without_group(0);
    for (size_t index = 0; index < config.coordinators.size(); ++index) {
      if (!config.coordinators[index].is_removed) cluster_->coordinators[index].restart_with_config(config);
    }
    cluster_->stop_group(0);
  }
};

TEST_P(GroupRemoval, AnIdleClientFindsTheNextOperationLeader) {
  remove_group();
  run_for(2s);
  const Result<TableSpec> table = create_table("new", ClientOptions{}.timeout);
  ASSERT_EQ(table.get_status().message, "");
  EXPECT_EQ(table->list_groups(), std::vector<GroupId>{1});
}

TEST_P(GroupRemoval, AnIdleClientLearnsThatItsTableHasLeft) {
  remove_group();
  run_for(2s);
  const Placement placement(table_->spec, cluster_->layout->get_parameters());
  int64_t row = 0;
  while (placement.get_group(placement.locate_row(row).stripe) != 0) ++row;
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(wait_for_call(start_read({row}, 1)), ErrorCode::kNotFound);
}

TEST_P(GroupRemoval, AParallelImportContinuesWithTheNextOperationLeader) {
  std::vector<Result<TableSpec>> results;
  const auto start_part = [&](uint32_t index) {
    cluster_->clients[index].start_import(
        "imported", {100, 16}, [&](Result<TableSpec> table) { results.push_back(std::move(table)); },
        {index, 2});
  };
  start_part(0);
  wait_until([&] { return !cluster_->get_catalog().tables.empty(); });
  run_for(200ms);
  remove_group();
  start_part(1);
  wait_until([&] { return results.size() == 2; });
  for (const Result<TableSpec>& result : results) EXPECT_EQ(result.get_status().message, "");
}

INSTANTIATE_TEST_SUITE_P(Gateways, GroupRemoval, ::testing::Values(0U, 2U));

}  // namespace
}  // namespace batchstore::simulation
