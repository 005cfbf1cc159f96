// Clusters with a coded pool of two groups and a replicated pool.
#include <gmock/gmock.h>

#include <set>

#include "metadata/metadata_format.h"
#include "simulation/scenarios/catalog_scenario.h"
#include "simulation/scenarios/cold_copy.h"

namespace batchstore::simulation {
namespace {

constexpr GroupId kReplicaGroup = 2;

class Pools : public CatalogScenario {
 protected:
  void start_pools(uint32_t gateway_count = 0, bool is_added = false) {
    start_cluster({.layout_server_count = 14,
                   .read_budget = 500,
                   .gateway_count = gateway_count,
                   .later_pools = {{.code = "replica3", .read_budget = 500, .is_added = is_added}}});
  }

  Result<TableSpec> create_in_pool(const std::string& name, PoolId pool, bool is_imported = false,
                                   size_t client = 0) {
    const std::string pool_name = cluster_->config.get_pool(pool).pool_name;
    const TableOptions options{.row_count = 100, .dimension = 16};
    const auto start_call = [&](TableCallback on_complete) {
      ClientNode& node = cluster_->clients[client];
      is_imported ? node.start_import(name, options, std::move(on_complete), {}, pool_name)
                  : node.start_creation(name, options, kCallTimeout, std::move(on_complete), pool_name);
    };
    // An import's seal and abandonment each have the client's default timeout.
    return cluster_->run_call<Result<TableSpec>>(start_call, kCallTimeout + 2 * ClientOptions{}.timeout);
  }

  void cut_pool_power(PoolId pool) {
    const ClusterConfig& config = cluster_->config;
    for (ServerId id = 0; id < config.servers.size(); ++id) {
      if (config.get_pool_id(config.servers[id].group) == pool) cluster_->servers[id].lose_power();
    }
    for (size_t index = 0; index < config.coordinators.size(); ++index) {
      if (config.get_pool_id(config.coordinators[index].group) == pool)
        cluster_->coordinators[index].lose_power();
    }
  }

  // The group keeps its leader, which learns of no further catalog.
  void disconnect_from_etcd(GroupId group) {
    for (const NodeConfig& node : cluster_->config.coordinators) {
      if (node.group == group) cluster_->world.links.block_link(node.name, kMetadataHost);
    }
  }
};

class FailedPool : public Pools, public ::testing::WithParamInterface<std::tuple<PoolId, uint32_t>> {};

TEST_P(FailedPool, StopsOnlyItsOwnTables) {
  const auto [failed_pool, gateway_count] = GetParam();
  const PoolId pool = 1 - failed_pool;
  start_pools(gateway_count);
  cut_pool_power(failed_pool);
  ClientNode& client = cluster_->add_client({.cache_bytes = 0});
  ClusterConfig client_file = cluster_->config;
  client_file.servers.clear();
  client.restart_with_config(client_file);
  const auto connect = [&](StatusCallback on_complete) {
    client.get_core().open_connections(client.get_process()->get_runtime().get_time() + kCallTimeout,
                                       std::move(on_complete));
  };
  EXPECT_EQ(cluster_->run_call<Status>(connect, 2 * kCallTimeout).message, "");
  for (const bool is_imported : {false, true}) {
    const std::string name = is_imported ? "imported" : "created";
    const Result<TableSpec> spec = create_in_pool(name, pool, is_imported, /*client=*/2);
    ASSERT_EQ(spec.get_status().message, "");
    table_ = &cluster_->add_table(*spec);
    write_row(WriteKind::kPut, kRow, 2);
    EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 100), 2)), ErrorCode::kOk);
    EXPECT_EQ(run_command(CreateSnapshots{{{*spec, name + ".saved"}}}, 2).get_status().message, "");
  }
  EXPECT_EQ(create_in_pool("refused", failed_pool).get_status().code, ErrorCode::kUnavailable);
}

INSTANTIATE_TEST_SUITE_P(PoolsAndGateways, FailedPool,
                         ::testing::Combine(::testing::Values(0U, 1U), ::testing::Values(0U, 2U)));

TEST_F(Pools, ASnapshotOfBothPoolsNeedsBothAndDoesNotKeepWritesPaused) {
  start_pools();
  const TableSpec replicated = *create_in_pool("replicated", 1);
  const auto make_command = [&](const std::string& suffix) {
    return CreateSnapshots{{{replicated, "replicated" + suffix}, {table_->spec, "rows" + suffix}}};
  };
  EXPECT_EQ(run_command(make_command(".1")).get_status().message, "");
  cut_pool_power(1);
  EXPECT_FALSE(run_command(make_command(".2")).ok());
  write_row(WriteKind::kPut, kRow);
  wait_until([&] { return cluster_->get_catalog().tables.size() == 4; });
}

TEST_F(Pools, AListWithoutEtcdHasTheAcknowledgedChangesOfEveryPool) {
  start_pools();
  disconnect_from_etcd(kReplicaGroup);
  ASSERT_EQ(create_in_pool("new", 0).get_status().message, "");
  cluster_->world.metadata.is_available = false;
  for (int round = 0; round < 20; ++round) EXPECT_EQ(run_command(ListTables{})->tables.size(), 2U);
  cluster_->world.metadata.is_available = true;
}

TEST_F(Pools, ARenameWaitsForThePoolOfTheTableThatItReplaces) {
  start_pools();
  ASSERT_TRUE(create_in_pool("model", 1).ok());
  const TableSpec successor = *create_in_pool("model.new", 0);
  disconnect_from_etcd(kReplicaGroup);
  EXPECT_EQ(run_command(RenameTables{{{successor, "model"}}, true}).get_status().code,
            ErrorCode::kOutcomeUnknown);
}

// The replicated pool keeps serving the first table of the name, since it learns of none of the changes.
class NameOfAnotherPool : public Pools {
 protected:
  void SetUp() override {
    start_pools();
    ASSERT_TRUE(create_in_pool("model", 1).ok());
    disconnect_from_etcd(kReplicaGroup);
  }

  ErrorCode publish_table(const std::string& staging_name) {
    return run_command(RenameTables{{{*create_in_pool(staging_name, 0), "model"}}, true}).get_status().code;
  }
};

TEST_F(NameOfAnotherPool, IsNotReplacedByARepetitionUntilThatPoolHasReleasedIt) {
  ASSERT_EQ(publish_table("model.1"), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(publish_table("model.2"), ErrorCode::kOutcomeUnknown);
  cluster_->world.links.heal_partitions();
  EXPECT_EQ(publish_table("model.3"), ErrorCode::kOk);
  cut_pool_power(1);
  EXPECT_EQ(publish_table("model.4"), ErrorCode::kOk);
}

TEST_F(NameOfAnotherPool, IsNotReplacedAfterManyOtherChanges) {
  ASSERT_EQ(publish_table("model.1"), ErrorCode::kOutcomeUnknown);
  for (size_t count = 0; count < kMaxRecentChangeCount; count += 2)
    ASSERT_TRUE(run_command(DropTable{*create_in_pool("other", 0)}).ok());
  EXPECT_EQ(publish_table("model.2"), ErrorCode::kOutcomeUnknown);
  cluster_->world.links.heal_partitions();
  EXPECT_EQ(publish_table("model.3"), ErrorCode::kOk);
}

TEST_F(NameOfAnotherPool, IsFreeForANewLeaderOnceTheFailedPoolHadReleasedIt) {
  cluster_->world.links.heal_partitions();
  ASSERT_EQ(publish_table("model.1"), ErrorCode::kOk);
  wait_until(
      [&] { return std::ranges::count(cluster_->get_catalog().pool_releases, 1U, &PoolRelease::pool) == 0; });
  cut_pool_power(1);
  for (size_t index = 0; index < cluster_->config.coordinators.size(); ++index) {
    if (cluster_->config.coordinators[index].group == 0)
      cluster_->coordinators[index].restart_with_config(cluster_->config);
  }
  EXPECT_EQ(publish_table("model.2"), ErrorCode::kOk);
}

TEST_F(NameOfAnotherPool, IsNotTakenByACreationAfterAnUnfinishedReplacement) {
  ASSERT_EQ(publish_table("model.1"), ErrorCode::kOutcomeUnknown);
  ASSERT_TRUE(run_command(DropTable{cluster_->get_catalog().tables.back()}).ok());
  EXPECT_EQ(create_in_pool("model", 0).get_status().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(NameOfAnotherPool, IsNotTakenByAnImportOrSnapshotAfterAnUnfinishedReplacement) {
  ASSERT_EQ(publish_table("model.1"), ErrorCode::kOutcomeUnknown);
  ASSERT_TRUE(run_command(DropTable{cluster_->get_catalog().tables.back()}).ok());
  EXPECT_EQ(run_command(CreateSnapshots{{{table_->spec, "model"}}}).get_status().code,
            ErrorCode::kOutcomeUnknown);
  ASSERT_TRUE(run_command(DropTable{cluster_->get_catalog().tables.back()}).ok());
  EXPECT_EQ(create_in_pool("model", 0, /*is_imported=*/true).get_status().code, ErrorCode::kOutcomeUnknown);
}

// The replicated pool has acknowledged changes that the coded one has missed, and is down when etcd goes back
// to before them. So the coded pool continues the earlier catalog.
class RollbackWhileAPoolIsDown : public Pools {
 protected:
  void SetUp() override {
    start_pools();
    const TableSpec renamed = *create_in_pool("renamed.old", 1);
    run_for(1s);
    const auto old_entry = cluster_->world.metadata.entries.at(kCatalogKey);
    for (const GroupId group : {0, 1}) disconnect_from_etcd(group);
    ASSERT_TRUE(run_command(RenameTables{{{renamed, "renamed"}}}).ok());
    table_ = &cluster_->add_table(*create_in_pool("acknowledged", 1));
    write_row(WriteKind::kPut, kRow);
    cut_pool_power(1);
    cluster_->world.metadata.entries[kCatalogKey] = old_entry;
    cluster_->world.links.heal_partitions();
  }

  void make_many_changes() {
    for (size_t count = 0; count <= kMaxRecentChangeCount + 2; count += 2)
      ASSERT_TRUE(run_command(DropTable{*create_in_pool("other", 0)}).ok());
  }

  void start_all_nodes() {
    std::ranges::for_each(cluster_->servers, &Node::start);
    std::ranges::for_each(cluster_->coordinators, &Node::start);
    run_for(3s);
  }

  void rebuild_and_check_tables(const std::vector<std::string>& expected_names) {
    ASSERT_EQ(rebuild_metadata(*cluster_), absl::OkStatus());
    std::vector<std::string> names;
    for (const TableSpec& table : cluster_->get_catalog().tables) names.push_back(table.name);
    ASSERT_EQ(names, expected_names);
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
    read_row(kRow);
  }
};

TEST_F(RollbackWhileAPoolIsDown, ARebuildDropsNeitherOfTwoTablesWithOneId) {
  const TableSpec later = *create_in_pool("later", 0);
  ASSERT_EQ(later.id, table_->spec.id);
  ASSERT_TRUE(create_in_pool("kept", 0).ok());
  start_all_nodes();
  ASSERT_THAT(rebuild_metadata(*cluster_).ToString(),
              testing::HasSubstr(R"(table "later" of pool 'default' and table "acknowledged" of pool)"));
  start_all_nodes();
  ASSERT_EQ(run_command(DropTable{later}).get_status().message, "");
  rebuild_and_check_tables({"rows", "renamed", "acknowledged", "kept"});
}

TEST_F(RollbackWhileAPoolIsDown, ThePoolKeepsItsTablesAfterManyChangesOfTheOther) {
  make_many_changes();
  start_all_nodes();
  rebuild_and_check_tables({"rows", "renamed", "acknowledged"});
}

TEST_F(RollbackWhileAPoolIsDown, ThePoolKeepsItsTablesIfTheOtherAlsoReplacesOne) {
  make_many_changes();
  const RenameTables replacement{{{*create_in_pool("successor", 0), "renamed.old"}}, true};
  ASSERT_EQ(run_command(replacement).get_status().code, ErrorCode::kOutcomeUnknown);
  start_all_nodes();
  EXPECT_FALSE(create_in_pool("refused", 1).ok());
  rebuild_and_check_tables({"rows", "renamed", "acknowledged", "renamed.old"});
}

TEST_F(Pools, LeadersLendRoundsOnlyWithinTheirPool) {
  start_pools();
  std::set<GroupId> groups;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    for (const NodeConfig& node : cluster_->config.coordinators) {
      if (get_message_type(info.frame) == MessageType::kGroupLoad && node.name == info.destination)
        groups.insert(node.group);
    }
    return FrameAction::kDeliver;
  });
  for (int count = 0; count < 5; ++count)
    EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 1000))), ErrorCode::kOk);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(groups, (std::set<GroupId>{0, 1}));
}

TEST_F(Pools, AnAddedPoolTakesTablesOnceItIsActiveAndReachesOldClients) {
  start_pools(/*gateway_count=*/0, /*is_added=*/true);
  EXPECT_NE(create_in_pool("early", 1).get_status().message.find("is still being added"), std::string::npos);
  ASSERT_TRUE(run_command(AddGroups{3}).ok());
  table_ = &cluster_->add_table(*create_in_pool("replicated", 1));
  ClusterConfig old_config = make_config({.layout_server_count = 14, .read_budget = 500});
  cluster_->clients[0].restart_with_config(old_config);
  write_row(WriteKind::kPut, kRow);
  EXPECT_EQ(wait_for_call(start_read(make_id_range(0, 100))), ErrorCode::kOk);
}

}  // namespace
}  // namespace batchstore::simulation
