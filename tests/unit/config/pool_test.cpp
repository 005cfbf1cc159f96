#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/cluster_layout.h"
#include "config/config_file.h"

namespace batchstore {
namespace {

constexpr const char* kPoolsText = R"(format_version = 1
cluster_id = "abc"
code = "replica1"
read_budget = 5000
layout_server_count = 1
group_count = 3
initial_group_count = 2
group_pools = [0, 1]
node_secret_file = "node"
client_secret_file = "client"
pools = [{name = "training", code = "replica2", read_budget = 100, layout_server_count = 2}]
coordinators = [
  {name = "c0", address = "c:1", group = 0},
  {name = "c1", address = "c:2", group = 1},
  {name = "c2", address = "c:3", group = 2},
]
servers = [
  {name = "s0", address = "a:1", group = 0, data_directory = "d0"},
  {name = "s1", address = "a:2", group = 1, data_directory = "d1"},
  {name = "s2", address = "a:3", group = 1, data_directory = "d2"},
  {name = "s3", address = "a:4", group = 2, data_directory = "d3"},
]
[etcd]
endpoints = ["http://e:1"]
)";

TEST(PoolConfig, SurvivesSavingAndNarrowing) {
  const std::string saved = format_cluster_config(parse_cluster_config(kPoolsText, "/").value(), "/");
  const ClusterConfig config = narrow_config(parse_cluster_config(saved, "/").value(), /*group=*/1);
  EXPECT_EQ(config.code, "replica2");
  EXPECT_EQ(config.get_round_duration(), std::chrono::milliseconds(10));
  EXPECT_EQ(config.get_group_round_duration(2), std::chrono::microseconds(200));
  EXPECT_THAT(config.list_groups(0), testing::ElementsAre(0, 2));
  EXPECT_EQ(find_pool(config, "").value(), 0U);
  EXPECT_EQ(find_pool(config, "training").value(), 1U);
  EXPECT_EQ(format_cluster_config(narrow_config(config, /*group=*/2), "/"), saved);
}

TEST(PoolConfig, NamesTheCauseOfEachError) {
  const std::vector<std::array<const char*, 3>> cases = {
      {"[0, 1]", "[0, 2]", "each below the pool count 2"},
      {"[0, 1]", "[0, 1, 0, 0]", "at most group_count = 3 entries"},
      {"[0, 1]", "[0, \"training\"]", "group_pools must be an array of integers"},
      {"[0, 1]", "[0, 0]", "pool 'training': layout_server_count is 2, but only 0 servers"},
      {"[0, 1]", "[0, 1, 1]", "group 2 has 1 servers, but code replica2 needs 2"},
      {"\"training\"", "\"default\"", "two pools have this name"},
      {"initial_group_count = 2", "", "initial_group_count is 0"},
      {"read_budget = 100, ", "", "missing key 'read_budget'"},
  };
  for (const auto& [original, replacement, expected_message] : cases) {
    const auto config = parse_cluster_config(absl::StrReplaceAll(kPoolsText, {{original, replacement}}), "/");
    EXPECT_THAT(config.status().ToString(), testing::HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace batchstore
