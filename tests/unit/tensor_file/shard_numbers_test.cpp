#include "tensor_file/shard_numbers.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <ranges>

namespace batchstore {
namespace {

// Each shard has 100 rows.
absl::Status check_paths(const std::vector<std::string>& paths) {
  std::vector<ShardExtent> shards;
  shards.reserve(paths.size());
  for (const std::string& path : paths) shards.push_back({path, 100 * shards.size(), 100});
  return check_shard_numbers(shards);
}

TEST(ShardNumbers, AcceptsCompleteSets) {
  const std::vector<std::vector<std::string>> cases = {
      {"/run7/items768.npy"},
      {"0", "1"},
      {"/run7/part-0.npy", "/run7/part-1.npy"},
      {"part-1.npy"},
      {"host1/p0.npy", "host1/p1.npy", "host2/p2.npy"},
      {"a/p0.npy", "b/p1.npy", "c/p2.npy"},
      {"a/rows-0-99.npy", "b/rows-100-199.npy"},
      {"d0/items768.npy", "d1/items768.npy"},
      {"part-0-4711.npy", "part-1-815.npy"},
      {"users64.npy", "items128.npy"},
      {"p-00000-of-00002.npy", "p-00001-of-00002.npy"},
      {"p-1-of-2.npy", "p-2-of-2.npy"},
      {"rows-0-99.npy", "rows-100-199.npy"},
      {"rank0-node0", "rank1-node0", "rank2-node1", "rank3-node1"},
      {"p-0-pid4711", "p-1-pid4712", "p-2-pid4713"},
      {"rank0/emb-120001", "rank1/emb-120007"},
      {"d0/p-0-fa", "d0/p-1-eb", "d1/p-2-dc", "d1/p-3-cd"},
      {"d0/p0.npy", "d0/p1.npy", "d1/p0.npy", "d1/p1.npy"},
      {"d0/p0.npy", "d0/p1.npy", "d1/p2.npy", "d1/p3.npy"},
      {"d0/a.npy", "d0/b.npy", "d1/a.npy"},
      {"rank0-p0.npy", "rank0-p1.npy", "rank1-p0.npy"},
      {"part-0-9f3a.npy", "part-1-27bc.npy"},
      {"3fa.npy", "7c1.npy"},
      {"east-p-0", "north-p-1", "west-p-2"},
      {"east-p-0-of-2", "west-p-1-of-2"},
      {"east-rows-0", "north-rows-100", "west-rows-200"},
      {"items-v1", "users-v1"},
      {"8tgjhpart0", "t2cxzpart1", "mrgzcpart2"},
      {"a/p0", "a/p1", "b/p0", "b/p1", "c/p0"},
      {"a/p0", "b/p1", "b/p2"},
      {"a/v0-p0", "b/v0-p1", "b/v0-p2"},
      {"a/x-0-of-2", "a/x-1-of-2", "b/y-0-of-3", "b/y-1-of-3", "b/y-2-of-3"},
      {"a/p0-0", "b/p0-1", "b/p1-0", "b/p1-1"},
      {"3fa5/p0", "3fa5/p1", "7ca9/p2"},
      {"3fa5/p0", "3fa5/p1", "71a9/p2"},
      {"3fa5/p0", "3fa5/p1", "71a9/p0", "71a9/p1"},
      {"3fa85f64-5717-4562-b3fc-2c963f66afa6/p0", "7f9e6679-742d-40de-944b-e07fc1f9afa9/p1"},
      {"a/p-0-of-3", "a/p-1-of-3", "b/p-2-of-3"},
      {"d0/p-1-of-2", "d1/p-2-of-2"},
      {"a/p-0-of-2", "a/p-1-of-2", "b/p-0-of-2", "b/p-1-of-2"},
      {"fold-1-of-5/a.npy", "fold-1-of-5/b.npy"},
      {"users64.npy", "items64.npy"}};
  for (const auto& paths : cases) EXPECT_EQ(check_paths(paths), absl::OkStatus());
  const std::vector<ShardExtent> end_rows = {{"until-100.npy", 0, 100}, {"until-150.npy", 100, 50}};
  EXPECT_EQ(check_shard_numbers(end_rows), absl::OkStatus());
  const std::vector<ShardExtent> unequal_ranks = {{"r0/p0", 0, 70}, {"r1/p0", 70, 100}, {"r1/p1", 170, 20}};
  EXPECT_EQ(check_shard_numbers(unequal_ranks), absl::OkStatus());
}

TEST(ShardNumbers, NamesTheGapOrTheRepeat) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{"p-0.npy", "p-1.npy", "p-3.npy"}, "shard 2 is missing between p-1.npy and p-3.npy"},
      {{"p-2.npy", "p-3.npy"}, "shard 1 is missing before p-2.npy"},
      {{"rows-100-200", "rows-200-300"}, "row 0 is missing before rows-100-200"},
      {{"p-1.npy", "p-2.npy"}, "shard 0 is missing before p-1.npy"},
      {{"rank1-node0", "rank2-node1"}, "shard 0 is missing before rank1-node0"},
      {{"rank1-node0", "rank2-node1", "rank3-node1"}, "shard 0 is missing before rank1-node0"},
      {{"3fa/p0", "3fa/p2", "7c1/p3"}, "shard 1 is missing between 3fa/p0 and 3fa/p2"},
      {{"3fa/p0", "3fa/p1", "7c1/p3"}, "shard 2 is missing before 7c1/p3"},
      {{"3fa-p0", "7c1-p2"}, "shard 1 is missing between 3fa-p0 and 7c1-p2"},
      {{"a/p-0-3fa", "b/p-2-7c1"}, "shard 1 is missing before b/p-2-7c1"},
      {{"3xk/p0", "7qz/p2"}, "is missing"},
      {{"8tgjhpart0", "t2cxzpart1", "mrgzcpart3"}, "shard 2 is missing"},
      {{"8tgjhpart1", "t2cxzpart2", "mrgzcpart3"}, "shard 0 is missing"},
      {{"8tgjh/p0", "8tgjh/p1", "t2cxz/p0", "mrgzc/p0", "mrgzc/p1"}, "a shard is missing after t2cxz/p0"},
      {{"eu/p-0-a", "eu/p-1-b", "us-1/p-0-c5", "us-1/p-1-d", "us-1/p-2-e7f8"},
       "a shard is missing after eu/p-1-b"},
      {{"eu/p0/32d41caf", "eu/p1/5a4e1521", "us-1/p0/350276ab", "us-1/p1/8e537251", "us-1/p2/742d97c2"},
       "a shard is missing after eu/p1"},
      {{"r-0-of-2-p0", "r-0-of-2-p1", "r-1-of-2-p0", "r-1-of-2-p1", "r-1-of-2-p2"},
       "a shard is missing after r-0-of-2-p1"},
      {{"a/p0", "b/p0", "b/p1"}, "a shard is missing after a/p0"},
      {{"a/p0/x", "a/p1/x", "b/p0/x", "b/p1/x", "b/p2/x"}, "a shard is missing after a/p1/x"},
      {{"part0t2cxz", "part1mrg7c", "part3vvwjn"}, "is missing"},
      {{"8tgjhp0", "t2cxzp1", "mrgzcp3"}, "is missing"},
      {{"gpu-a100x-p-0", "cpu-p-2"}, "shard 1 is missing before cpu-p-2"},
      {{"p-0-gpu-a100x", "p-2-cpu"}, "shard 1 is missing between"},
      {{"b2kmn-p-0", "b2kmn-p-1", "d5xj2-p-1"}, "are the same shard"},
      {{"p-0-3fa", "p-1-27b", "p-1-9ce"}, "p-1-27b and p-1-9ce are the same shard"},
      {{"a/p-0-of-4", "a/p-1-of-4", "b/p-2-of-4"}, "declares 4 shards, but the input has 3"},
      {{"a/p-0-of-3", "a/p-1-of-3", "b/p-2-of-4"}, "declares 3 shards, but the input has 2"},
      {{"east-p-0", "north-p-1", "west-p-3"}, "shard 2 is missing before west-p-3"},
      {{"north-1", "west-2"}, "shard 0 is missing before north-1"},
      {{"east-rows-0", "north-rows-100", "west-rows-400"}, "is missing before west-rows-400"},
      {{"east-rows-0", "north-rows-100", "west-rows-300"}, "is missing before west-rows-300"},
      {{"a/p-0-east", "b/p-2-west"}, "shard 1 is missing before b/p-2-west"},
      {{"items-0", "users-1", "users-2"}, "shard 0 is missing before users-1"},
      {{"p-08a", "p-10a"}, "shard 9 is missing between"},
      {{"node0/gpu0", "node1/gpu0", "node1/gpu1"}, "a shard is missing after node0/gpu0"},
      {{"d1/p0", "d2/p0"}, "shard 0 is missing before d1/p0"},
      {{"d0/p0", "d0/p1", "d1/p3", "d1/p4"}, "shard 2 is missing before d1/p3"},
      {{"d0/p0", "d0/p1", "d0/p2", "d1/p1", "d1/p2"}, "shard 0 is missing before d1/p1"},
      {{"d0/p0", "d0/p1", "d1/p1"}, "shard 0 is missing before d1/p1"},
      {{"a/p0", "b/p2"}, "shard 1 is missing before b/p2"},
      {{"a/p1", "b/p0"}, "shard 0 is missing before a/p1"},
      {{"a/p0", "b/p1", "c/p1"}, "shard 0 is missing before c/p1"},
      {{"a/s0/x.npy", "b/s2/x.npy"}, "shard 1 is missing before b/s2/x.npy"},
      {{"a/rows-0.npy", "b/rows-200.npy"}, "is missing before b/rows-200.npy"},
      {{"rank0-p0", "rank0-p1", "rank1-p3"}, "shard 2 is missing before rank1-p3"},
      {{"d0/p.npy", "d2/p.npy"}, "shard 1 is missing between d0/p.npy and d2/p.npy"},
      {{"d0/p0", "d0/p1", "d1/p0", "d1/p2"}, "shard 1 is missing between d1/p0 and d1/p2"},
      {{"extra.npy", "p0.npy", "p2.npy"}, "shard 1 is missing"},
      {{"rows-0.npy", "rows-200.npy"}, "missing between rows-0.npy and rows-200.npy"},
      {{"p-1-of-3.npy", "p-2-of-3.npy"}, "declares 3 shards, but the input has 2"},
      {{"p-0-of-2.npy"}, "declares 2 shards, but the input has 1"},
      {{"p-0-of-2.npy", "p-1-of-4.npy"}, "declare different shard counts"},
      {{"p-0.npy", "p-1 (1).npy", "p-1.npy"}, "p-1 (1).npy and p-1.npy are the same shard"},
      {{"p-0-of-2.npy", "p-1-of-2 copy.npy", "p-1-of-2.npy"}, "are the same shard"},
      {{"p-0.npy", "p-1.npy", "p-1b.npy"}, "are the same shard"},
      {{"p-0.npy", "p-01.npy", "p-1.npy"}, "p-01.npy and p-1.npy are the same shard"},
      {{"a.npy", "a.npy", "b.npy"}, "a.npy and a.npy are the same shard"}};
  for (const auto& [paths, expected_message] : cases)
    EXPECT_THAT(check_paths(paths).ToString(), testing::HasSubstr(expected_message));
}

// Expected to fail: 3fa5 and 7ca9 have the form of names with counters, like 08a and 10a.
TEST(ShardNumbers, AcceptsHashesOfOneForm) {
  const absl::Status status = check_paths({"3fa5/p0", "3fa5/p1", "7ca9/p0", "7ca9/p1"});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status.ok()");
}

// Expected to fail: the counter cannot be told from the first digit of a hash.
TEST(ShardNumbers, FindsAGapInACounterThatIsJoinedToAHash) {
  const absl::Status status = check_paths({"part_099674ce2", "part_199674ce2", "part_34543263f"});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()), "status.ok()");
}

// Replaces each # with a hexadecimal digit, and each ? with a character of a Kubernetes pod's suffix.
std::string make_random_name(std::string name, std::mt19937& generator) {
  for (char& character : name) {
    const std::string_view alphabet = character == '#' ? "0123456789abcdef" : "bcdfghjklmnpqrstvwxz2456789";
    if (character == '#' || character == '?') character = alphabet[generator() % alphabet.size()];
  }
  return name;
}

TEST(ShardNumbers, FindsEachGapAmongRandomNames) {
  constexpr size_t kShardCount = 4;
  int refusal_count = 0;
  for (const uint32_t seed : std::views::iota(0U, 200U)) {
    std::mt19937 generator(seed);
    for (const char* name :
         {"trainer-?????", "tmp????????", "########", "########-####-4###-a###-############"}) {
      for (const char* pattern : {"{0}/part-{1}", "{0}-part-{1}", "part-{1}-{0}", "rank{1}/{0}", "{0}_{1}"}) {
        std::vector<std::string> paths(kShardCount);
        for (size_t index = 0; index < kShardCount; ++index)
          paths[index] =
              fmt::format(fmt::runtime(pattern), make_random_name(name, generator), index) + ".npy";
        refusal_count += check_paths(paths).ok() ? 0 : 1;
        for (size_t missing_index = 0; missing_index + 1 < kShardCount; ++missing_index) {
          std::vector<std::string> remaining_paths = paths;
          std::erase(remaining_paths, paths[missing_index]);
          EXPECT_FALSE(check_paths(remaining_paths).ok()) << testing::PrintToString(remaining_paths);
        }
      }
    }
  }
  // Of 4,000 complete lists. One part of a UUID can be a decimal number in all shards.
  EXPECT_LT(refusal_count, 20);
}

TEST(ShardNumbers, FindsTheMissingLastShardOfADirectoryWhateverFollowsTheCounter) {
  for (const uint32_t seed : std::views::iota(0U, 50U)) {
    std::mt19937 generator(seed);
    for (const char* pattern :
         {"rank{0}/part-{1}-{2}", "rank{0}/part-{1}-{3}", "{4}/part-{1}-{2}", "rank{0}/rank{0}-part-{1}",
          "{4}/{4}-part-{1}", "{4}/rank{0}-part-{1}", "{4}/v1-part-{1}-{2}", "{4}/fp32-part-{1}-{3}"}) {
      std::vector<std::string> paths(6);
      for (size_t index = 0; index < paths.size(); ++index) {
        paths[index] = fmt::format(fmt::runtime(pattern), index / 3, index % 3,
                                   make_random_name("########-####-4###-a###-############", generator),
                                   1'700'000'000 + 37 * index, index < 3 ? "east" : "west");
      }
      EXPECT_EQ(check_paths(paths), absl::OkStatus());
      paths.erase(paths.begin() + 2);
      EXPECT_FALSE(check_paths(paths).ok()) << testing::PrintToString(paths);
    }
  }
}

}  // namespace
}  // namespace batchstore
