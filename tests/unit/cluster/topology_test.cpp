#include <gmock/gmock.h>

#include <map>
#include <set>

#include "cluster/local/port_reservation.h"
#include "cluster/node.h"
#include "cluster/plan/cluster_creation.h"
#include "config/config_file.h"

namespace batchstore {
namespace {

TEST(Topology, CoordinatorGetsIoThreadsForTheFreeCoresOfItsHost) {
  const auto choose_count = [](const std::vector<Host>& hosts, uint32_t core_count) {
    const ClusterConfig config =
        make_cluster_config("/", hosts, {.code = "simplex7"}, {.etcd_member_count = 1}).value();
    return choose_io_thread_count(config, config.coordinators[0], core_count);
  };
  const std::vector<Host> dedicated_hosts = {{"storage", 7}, {"first", 0}, {"second", 0}, {"third", 0}};
  EXPECT_EQ(choose_count(dedicated_hosts, 32), 4);
  EXPECT_EQ(choose_count(dedicated_hosts, 4), 3);
  EXPECT_EQ(choose_count(dedicated_hosts, 2), 0);
  EXPECT_EQ(choose_count({{"first", 7}, {"second", 7}}, 8), 0);
  EXPECT_EQ(choose_count({{"only", 7}}, 32), 0);
}

TEST(Topology, CoordinatorBehindGatewaysGetsIoThreadsOnlyForManyTokens) {
  const std::vector<Host> hosts = {{"storage", 7}, {"first", 0}, {"second", 0}, {"third", 0}};
  ClusterConfig config =
      make_cluster_config("/", hosts, {.code = "simplex7"}, {.etcd_member_count = 1}).value();
  config.gateways = {{.name = "gateway", .address = "storage:1"}};
  config.read_budget = 1'000'000;
  EXPECT_EQ(choose_io_thread_count(config, config.coordinators[0], 32), 0);
  config.read_budget = 2'000'000;
  EXPECT_EQ(choose_io_thread_count(config, config.coordinators[0], 32), 4);
}

TEST(Topology, InfersTheDataRootOnlyFromPlannedDirectories) {
  ClusterConfig config =
      make_cluster_config("/", {{"only", 3}}, {}, {.etcd_member_count = 1, .data_root = "/srv/rows"}).value();
  config.servers[0].data_directory = "/mnt/disk0";
  EXPECT_EQ(infer_topology_options(config).data_root, "/srv/rows");
  for (NodeConfig& server : config.servers) server.data_directory = "/mnt/" + server.name;
  config.etcd.members.clear();
  EXPECT_EQ(infer_topology_options(config).data_root, "/var/lib/batchstore");
}

TEST(Topology, SpreadsEachGroupOverHostsAndRacks) {
  std::vector<Host> hosts(240);
  for (size_t i = 0; i < hosts.size(); ++i)
    hosts[i] = {"h" + std::to_string(i), 8, "r" + std::to_string(i % 10)};
  const ClusterConfig config =
      make_cluster_config("/", hosts, {.code = "simplex15,simplex15"}, {.etcd_member_count = 3}).value();
  ASSERT_TRUE(parse_cluster_config(format_cluster_config(config, "/"), "/").ok());
  ASSERT_EQ(config.group_count, 8);
  for (GroupId group = 0; group < config.group_count; ++group) {
    std::set<std::string> member_hosts;
    std::map<std::string, int> rack_loads;
    for (const ServerId id : list_initial_members(config, group, 225)) {
      member_hosts.insert(get_host(config.servers[id]));
      ++rack_loads[config.servers[id].rack];
    }
    EXPECT_EQ(member_hosts.size(), 225);
    for (const auto& [rack, load] : rack_loads) EXPECT_LE(load, 23) << rack;
    EXPECT_NE(config.coordinators[size_t{2} * group].rack, config.coordinators[size_t{2} * group + 1].rack);
  }
  const std::vector<NodeConfig>& etcd = config.etcd.members;
  EXPECT_EQ(std::set({etcd[0].rack, etcd[1].rack, etcd[2].rack}).size(), 3);
}

TEST(Topology, OnlyLargeClustersGetGatewaysAndTheyAvoidTheCoordinators) {
  EXPECT_TRUE(make_cluster_config("/", {{"a", 105}}, {}, {}).value().gateways.empty());
  std::vector<Host> hosts(66);
  for (size_t i = 0; i < hosts.size(); ++i) hosts[i] = {"h" + std::to_string(i), i < 60 ? 8U : 0U};
  const ClusterConfig config = make_cluster_config("/", hosts, {}, {}).value();
  std::set<std::string> used_hosts;
  for (const NodeConfig& node : config.coordinators) used_hosts.insert(get_host(node));
  for (const NodeConfig& node : config.gateways) used_hosts.insert(get_host(node));
  EXPECT_EQ(config.gateways.size(), 8);
  EXPECT_EQ(used_hosts.size(), 12);
  EXPECT_TRUE(used_hosts.contains("h64") && used_hosts.contains("h65"));
}

TEST(Topology, AListOfGatewayHostsKeepsTheGatewaysThatItNames) {
  ClusterConfig config = make_cluster_config("/", {{"a", 7}}, {.gateways = {.hosts = {{"t0"}, {"t1"}}}},
                                             {.etcd_member_count = 1})
                             .value();
  const NodeConfig kept = config.gateways[1];
  ASSERT_TRUE(place_shared_nodes({{"a", 0}}, {.gateways = {.hosts = {{"a"}, {"t1"}}}}, config).ok());
  ASSERT_EQ(config.gateways.size(), 2);
  EXPECT_EQ(config.gateways[0].name + config.gateways[0].address, kept.name + kept.address);
  EXPECT_EQ(get_host(config.gateways[1]), "a");
  EXPECT_EQ(parse_cluster_config(format_cluster_config(config, "/"), "/").status(), absl::OkStatus());
}

TEST(Topology, LeavesTheSparesOnTheLargestHost) {
  const ClusterConfig config =
      make_cluster_config("/", {{"large", 6}, {"a", 2}, {"b", 2}}, {.code = "simplex7"}, {}).value();
  for (ServerId id = 7; id < 10; ++id) EXPECT_EQ(get_host(config.servers[id]), "large");
}

TEST(Topology, AGroupWithTooFewServersIsInvalid) {
  ClusterConfig config =
      make_cluster_config("/", {{"a", 14}}, {.code = "simplex7"}, {.etcd_member_count = 1}).value();
  config.servers[0].group = 1;
  EXPECT_THAT(parse_cluster_config(format_cluster_config(config, "/"), "/").status().ToString(),
              testing::HasSubstr("group 0 has 6 servers, but code simplex7 needs 7"));
}

TEST(PortReservation, ExcludesOtherReservations) {
  PortReservation first;
  const uint16_t port = first.reserve_port_range(3).value();
  EXPECT_FALSE(PortReservation().reserve_port(port));
  EXPECT_FALSE(PortReservation().reserve_port(port + 2));
  EXPECT_LT(port + 2, 32768);
}

}  // namespace
}  // namespace batchstore
