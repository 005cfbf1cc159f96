#include "config/config_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "config/config_validation.h"

namespace batchstore {
namespace {

using ::testing::HasSubstr;

constexpr const char* kConfigText = R"(format_version = 1
cluster_id = "abc"
code = "simplex3"
read_budget = 5000
layout_server_count = 3
group_count = 1
node_secret_file = "secrets/node"
client_secret_file = "/etc/client"
coordinators = [{name = "c0", address = "[::1]:10", group = 0}]
servers = [
  {name = "s0", address = "a:1", group = 0, data_directory = "it's \"s0\"", rack = "r 1"},
  {name = "s1", address = "a:2", group = 0, data_directory = "d1"},
  {name = "s2", address = "b:1", group = 0, data_directory = "d2", metrics_address = "b:2"},
]
[timing]
eviction_timeout_ms = 700
[etcd]
endpoints = ["http://e:1"]
)";

TEST(ConfigFile, ResolvesPathsAndKeepsDefaults) {
  const auto config = parse_cluster_config(kConfigText, "/base");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->node_secret_file, "/base/secrets/node");
  EXPECT_EQ(config->client_secret_file, "/etc/client");
  EXPECT_EQ(config->servers.at(0).data_directory, "/base/it's \"s0\"");
  EXPECT_EQ(config->timing.eviction_timeout, std::chrono::milliseconds(700));
  EXPECT_EQ(config->timing.lease_duration, Timing{}.lease_duration);
  EXPECT_TRUE(config->etcd.ca_file.empty());
}

TEST(ConfigFile, AcceptsByteOrderMarkAndCrlf) {
  const std::string text = "\xEF\xBB\xBF" + absl::StrReplaceAll(kConfigText, {{"\n", "\r\n"}});
  EXPECT_EQ(format_cluster_config(parse_cluster_config(text, "/base").value(), "/base"),
            format_cluster_config(parse_cluster_config(kConfigText, "/base").value(), "/base"));
}

TEST(ConfigFile, SavedDirectoryCanBeMoved) {
  const std::filesystem::path root = testing::TempDir() + "config_test_" + std::to_string(getpid());
  std::filesystem::create_directories(root / "old");
  ClusterConfig config = parse_cluster_config(kConfigText, root / "old").value();
  config.limits.token_burst = 3;
  ASSERT_TRUE(save_cluster_config(config, root / "old/cluster.toml").ok());
  std::filesystem::rename(root / "old", root / "new");
  const auto loaded = load_cluster_config(root / "new/cluster.toml");
  std::filesystem::remove_all(root);
  ASSERT_TRUE(loaded.ok()) << loaded.status();
  EXPECT_EQ(loaded->servers.at(0).data_directory, root / "new/it's \"s0\"");
  EXPECT_EQ(loaded->servers.at(0).rack, "r 1");
  EXPECT_EQ(loaded->client_secret_file, "/etc/client");
  EXPECT_EQ(loaded->limits.token_burst, 3);
}

TEST(ConfigFile, GatewaysAreOptionalAndHaveNoGroup) {
  EXPECT_TRUE(parse_cluster_config(kConfigText, "/").value().gateways.empty());
  const std::string text = std::string(kConfigText) + "[[gateways]]\nname = \"g0\"\naddress = \"g:1\"\n";
  const std::string saved_text = format_cluster_config(parse_cluster_config(text, "/").value(), "/");
  EXPECT_EQ(parse_cluster_config(saved_text, "/").value().gateways.at(0).address, "g:1");
  EXPECT_THAT(parse_cluster_config(text + "group = 0", "/").status().ToString(),
              HasSubstr("unknown key 'group'"));
}

TEST(ConfigFile, WritesOnlyTheValuesThatDifferFromTheirDefaults) {
  EXPECT_THAT(format_cluster_config(parse_cluster_config(kConfigText, "/").value(), "/"),
              HasSubstr("[timing]\neviction_timeout_ms = 700\n\n[limits]\n\n"));
}

TEST(ConfigFile, ReplacesTheDefaultsThatAnEarlierReleaseWrote) {
  const auto parse_timing = [](const char* keys) {
    const std::string text = absl::StrReplaceAll(kConfigText, {{"eviction_timeout_ms = 700", keys}});
    return parse_cluster_config(text, "/").value().timing;
  };
  const Timing timing = parse_timing(
      "heartbeat_interval_ms = 50\neviction_timeout_ms = 250\nlease_duration_ms = 900\n"
      "delta_retention_ms = 1000\nreplacement_delay_ms = 60000\nscrub_period_ms = 604800000");
  EXPECT_EQ(timing.eviction_timeout, Timing{}.eviction_timeout);
  EXPECT_EQ(timing.lease_duration, std::chrono::milliseconds(900));
  EXPECT_EQ(parse_timing("eviction_timeout_ms = 250").eviction_timeout, std::chrono::milliseconds(250));
}

TEST(ConfigFile, NamesTheCauseOfEachError) {
  const std::vector<std::array<const char*, 3>> cases = {
      {"format_version = 1", "format_version = 2", "format_version is 2"},
      {"read_budget", "read_buget", "line 4: unknown key 'read_buget'"},
      {"read_budget = 5000", "", "missing key 'read_budget'"},
      {"5000", "-1", "read_budget must be an integer from 0 to 10000000, not -1"},
      {"5000", "\"5000\"", "read_budget must be an integer"},
      {"5000", "", "line 4"},
      {"= 700", "= 60", "at least twice heartbeat_interval_ms"},
      {"\"s1\"", "\"s0\"", "name s0 is also used"},
      {"\"s1\"", "\"../s1\"", "the name must be"},
      {"a:2", "a:1", "address a:1 is also used by node 's0'"},
      {"a:2", "a:65536", "port from 1 to 65535"},
      {"a:2", "a", "must be host:port"},
      {"\"d1\"", "\"x/../it's \\\"s0\\\"/\"", "on a is also used by node 's0'"},
      {"10\", group = 0", "10\", group = 1", "group 1 is not below group_count 1"},
      {"layout_server_count = 3", "layout_server_count = 4", "only 3 servers"},
      {"{name = \"c0\", address = \"[::1]:10\", group = 0}", "", "group 0 has no coordinator"},
      {"http://e:1", "e:1", "must start with https://"},
      {"/etc/client", "secrets/node", "different files"},
  };
  for (const auto& [original, replacement, expected_message] : cases) {
    const auto config =
        parse_cluster_config(absl::StrReplaceAll(kConfigText, {{original, replacement}}), "/");
    EXPECT_THAT(config.status().ToString(), HasSubstr(expected_message));
  }
}

TEST(ConfigFile, ReportsUnreadableFiles) {
  EXPECT_THAT(load_cluster_config("/missing/cluster.toml").status().ToString(), HasSubstr("No such file"));
  EXPECT_THAT(load_cluster_config("/").status().ToString(), HasSubstr("Is a directory"));
  EXPECT_THAT(load_cluster_config("/dev/zero").status().ToString(), HasSubstr("larger than the limit"));
}

TEST(ConfigFile, AppliesOverrides) {
  ClusterConfig config;
  EXPECT_TRUE(apply_config_override("timing.lease_duration_ms=900", config).ok());
  EXPECT_EQ(config.timing.lease_duration, std::chrono::milliseconds(900));
  EXPECT_THAT(apply_config_override("limits.token_burst=32001", config).ToString(),
              HasSubstr("from 1 to 32000"));
  EXPECT_THAT(apply_config_override("code=1", config).ToString(), HasSubstr("unknown key 'code'"));
}

TEST(NodeAddress, RoundTripsIpv6) {
  EXPECT_EQ(parse_node_address("[::1]:80").value().host, "::1");
  EXPECT_EQ(format_node_address("::1", 80), "[::1]:80");
  EXPECT_FALSE(parse_node_address("::1:80").ok());
}

}  // namespace
}  // namespace batchstore
