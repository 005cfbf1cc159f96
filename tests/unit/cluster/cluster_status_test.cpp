#include "cluster/status/cluster_status.h"

#include <gmock/gmock.h>

#include "cluster/plan/cluster_creation.h"
#include "cluster/status/status_format.h"
#include "config/cluster_layout.h"

namespace batchstore {
namespace {

// One group of simplex15 (t = 8, f = 3) and one spare, each on its own host. The first coordinator leads.
class ClusterStatusTest : public testing::Test {
 public:
  ClusterStatusTest() {
    std::vector<Host> hosts(16);
    for (size_t index = 0; index < hosts.size(); ++index) hosts[index] = {"h" + std::to_string(index), 1};
    config = make_cluster_config("/", hosts, {.code = "simplex15", .read_budget = 5000}, {}).value();
    servers.assign(16, {.is_serving = true});
    leader.view.epoch = 5;
    for (ServerId id = 0; id < 15; ++id) {
      leader.view.members.push_back({.server = id});
      leader.readable.insert(id);
    }
  }

  ClusterStatus derive_status() const {
    std::vector<NodeReply> replies(servers.begin(), servers.end());
    for (const ServerId id : down_servers) replies[id] = failure;
    replies.insert(replies.end(), {leader, standby});
    replies.insert(replies.end(), config.witnesses.size(), WitnessStatus{});
    return derive_cluster_status(config, make_pool_layouts(config).value(), replies);
  }

  ClusterConfig config;
  std::vector<ServerStatus> servers;
  std::vector<ServerId> down_servers;
  absl::Status failure = absl::UnavailableError("refused");
  CoordinatorStatus leader{.is_leader = true, .accepts_reads = true, .accepts_writes = true};
  CoordinatorStatus standby;
};

TEST_F(ClusterStatusTest, AServerIsInSyncOnlyIfItAndTheLeaderAgree) {
  leader.view.members[0].state = MemberState::kOut;
  leader.view.members[1].state = MemberState::kCatchingUp;
  servers[2].is_serving = false;
  servers[3].pending_repairs = 1;
  down_servers = {4};
  const ClusterStatus status = derive_status();
  for (ServerId id = 0; id < 4; ++id) EXPECT_EQ(status.nodes[id].state, NodeState::kCatchingUp) << id;
  EXPECT_EQ(status.nodes[4].state, NodeState::kDown);
  EXPECT_EQ(status.nodes[5].state, NodeState::kInSync);
  EXPECT_EQ(status.nodes[15].state, NodeState::kSpare);
  EXPECT_EQ(status.groups[0].current_batch_size, 3);
}

TEST_F(ClusterStatusTest, MissingSymbolsFailItOnlyIfARowIsUndecodable) {
  const PositionSet holders = make_cluster_layout(config).value()->get_holders(0, 0);
  for (const Position position : holders) servers[position].missing_symbols = {{"items", position, 0}};
  EXPECT_EQ(check_cluster_serving(derive_status()), absl::OkStatus());

  const Position first_holder = *holders.begin();
  for (const Position position : holders) servers[position].missing_symbols = {{"items", 7, 0}};
  servers[first_holder].missing_symbols = {{"users", 7, 0}};
  EXPECT_EQ(check_cluster_serving(derive_status()), absl::OkStatus());

  leader.view.members[first_holder].state = MemberState::kCatchingUp;
  leader.readable.erase(first_holder);
  EXPECT_EQ(derive_status().groups[0].unreadable_table, "items");
  EXPECT_TRUE(absl::IsUnavailable(check_cluster_serving(derive_status())));
}

TEST_F(ClusterStatusTest, TheReadBudgetIsTheOneThatAServerEnforces) {
  config.read_budget = 5000;
  const auto get_read_budget = [&] {
    return convert_status_to_json(config, make_pool_layouts(config).value(), derive_status())["read_budget"]
        .get<uint32_t>();
  };
  for (ServerStatus& server : servers) server.read_budget = 5000;
  EXPECT_EQ(get_read_budget(), 5000);
  servers[1].read_budget = 0;
  EXPECT_EQ(get_read_budget(), 0);
}

TEST_F(ClusterStatusTest, EtcdIsDownOnlyIfNoCoordinatorReachesIt) {
  leader.etcd = standby.etcd = {.endpoint_count = 1};
  standby.etcd.failed_endpoints = {"https://etcd"};
  EXPECT_EQ(check_cluster_serving(derive_status()), absl::OkStatus());
  leader.etcd = standby.etcd;
  EXPECT_THAT(std::string(check_cluster_serving(derive_status()).message()),
              testing::HasSubstr("etcd is down"));
}

TEST_F(ClusterStatusTest, ASlowServerLowersTheBatchSizeOnce) {
  for (const Position position : {0, 1}) leader.slow.insert(position);
  down_servers = {1};
  const ClusterStatus status = derive_status();
  EXPECT_EQ(status.groups[0].in_sync_count, 14);
  EXPECT_EQ(status.groups[0].current_batch_size, 6);
}

TEST_F(ClusterStatusTest, TheErrorNamesTheServersWhoseBacklogPausesWrites) {
  const auto get_error = [&] { return std::string(check_cluster_serving(derive_status()).message()); };
  leader.accepts_writes = false;
  leader.view.members[2].server = 15;
  leader.backlogged.insert(2);
  EXPECT_THAT(get_error(), testing::EndsWith("unfolded deltas on server-15"));
  for (const Position position : {4, 5, 6, 7}) leader.backlogged.insert(position);
  EXPECT_THAT(get_error(), testing::EndsWith("on server-15, server-4, server-5 and 2 more"));
}

TEST_F(ClusterStatusTest, WritesAreBlockedUntilAViewReplacesASilentPrimary) {
  EXPECT_TRUE(check_cluster_serving(derive_status()).ok());
  leader.readable.erase(3);
  EXPECT_THAT(check_cluster_serving(derive_status()).ToString(), testing::HasSubstr("accepts no writes"));
  leader.view.members[3].is_lagging = true;
  EXPECT_TRUE(check_cluster_serving(derive_status()).ok());
}

TEST_F(ClusterStatusTest, AServerAtItsClientLimitHasTheStateThatItsLeaderReports) {
  down_servers = {4};
  failure = absl::ResourceExhaustedError("the node has reached its limit of 16 client connections");
  EXPECT_EQ(derive_status().nodes[4].state, NodeState::kInSync);
}

TEST_F(ClusterStatusTest, TheHighestEpochDecidesBetweenTwoLeaders) {
  standby = leader;
  standby.view.epoch = 6;
  standby.view.members[0].server = 15;
  const ClusterStatus status = derive_status();
  EXPECT_EQ(status.nodes[16].state, NodeState::kStandby);
  EXPECT_EQ(status.nodes[17].state, NodeState::kLeader);
  EXPECT_EQ(status.nodes[0].state, NodeState::kSpare);
  EXPECT_EQ(status.nodes[15].position, 0);
}

TEST_F(ClusterStatusTest, ReportsAViewThatNamesAnUnknownServer) {
  leader.view.members[0].server = 99;
  EXPECT_THAT(derive_status().nodes[16].reply.status().ToString(),
              testing::HasSubstr("not in this cluster.toml"));
}

TEST_F(ClusterStatusTest, ServersThatAreDownLowerTheTolerance) {
  EXPECT_EQ(derive_status().groups[0].tolerance.hosts.servers, 3);
  down_servers = {0, 1};
  const LossTolerance tolerance = derive_status().groups[0].tolerance.hosts;
  EXPECT_EQ(tolerance.servers, 1);
  EXPECT_EQ(tolerance.data, 4);
  EXPECT_EQ(tolerance.coordinators, 1);
}

TEST_F(ClusterStatusTest, TheLoadMapShowsTenthsOfTheBudget) {
  const ClusterStatus previous = derive_status();
  servers[0].symbols_served = 10000;
  servers[1].maintenance_tokens = 5000;
  servers[2].symbols_served = 1;
  servers[3].is_serving = false;
  down_servers = {4};
  EXPECT_THAT(format_load_map(config, previous, derive_status(), std::chrono::seconds(2)),
              testing::HasSubstr(" 950+X..........\n"));
}

}  // namespace
}  // namespace batchstore
