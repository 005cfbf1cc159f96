#include <gtest/gtest-spi.h>
#include <sys/inotify.h>

#include <nlohmann/json.hpp>
#include <random>

#include "io/file_descriptor.h"
#include "unit/tensor_file/shard_fixture.h"

namespace batchstore {
namespace {

using Regions = std::vector<ShardRegion>;

constexpr MatrixShape kTensorShape{8, 4};

class RankShardsTest : public ShardFixture {
 protected:
  static std::string get_rank_path(size_t rank) {
    return fmt::format("shard-{:05}-model-00001-of-00001.safetensors", rank + 1);
  }

  static ShardOptions declare_shape(MatrixShape shape) {
    return {.selection = {.dimension = static_cast<uint32_t>(shape.column_count)},
            .expected_row_count = shape.row_count};
  }

  static void write_tensor(const std::string& path, const std::string& name, const ShardRegion& region,
                           const nlohmann::json& metadata, int32_t last_element_change = 0) {
    Elements elements = make_elements(region);
    if (!elements.empty()) elements.back() += last_element_change;
    const nlohmann::json header = {{"__metadata__", metadata},
                                   {name,
                                    {{"dtype", "I32"},
                                     {"shape", {region.shape.row_count, region.shape.column_count}},
                                     {"data_offsets", {0, 4 * elements.size()}}}}};
    write_file(path, make_safetensors_file(header.dump(), encode_elements(elements)));
  }

  static void write_shard(const std::string& path, const ShardRegion& region,
                          const std::string& name = "weight", int32_t last_element_change = 0) {
    const nlohmann::json sharding = {{name, {{"saved_offsets", {region.first_row, region.first_column}}}}};
    write_tensor(path, name, region, {{"DCP_SHARDING_INFO", sharding.dump()}}, last_element_change);
  }

  // Replaces all files.
  static Paths write_ranks(const Regions& regions) {
    for (const auto& entry : std::filesystem::directory_iterator(".")) std::filesystem::remove(entry);
    Paths paths;
    for (const ShardRegion& region : regions)
      write_shard(paths.emplace_back(get_rank_path(paths.size())), region);
    return paths;
  }

  // Reads a matrix with one file per column, and returns how often that opens a file.
  static size_t count_column_shard_opens(MatrixShape shape, size_t max_open_count) {
    Regions regions;
    for (uint64_t column = 0; column < shape.column_count; ++column)
      regions.push_back({0, column, {shape.row_count, 1}});
    ShardSet shards;
    EXPECT_EQ(shards.open_shards({write_ranks(regions)}, declare_shape(shape)), absl::OkStatus());
    shards.limit_open_files(max_open_count);
    const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    EXPECT_GE(inotify_add_watch(events.get(), ".", IN_OPEN), 0);
    Elements row(shape.column_count);
    for (uint64_t id = 0; id < shape.row_count; ++id) {
      EXPECT_EQ(shards.read_row(id, std::as_writable_bytes(std::span(row))), absl::OkStatus());
      EXPECT_EQ(row, make_elements({id, 0, {1, shape.column_count}}));
    }
    size_t open_count = 0;
    // An event with the name of a rank's file fills more than half of the buffer, so each read returns one.
    std::array<char, 2 * (sizeof(inotify_event) + 40)> event{};
    while (read(events.get(), event.data(), event.size()) > 0) ++open_count;
    return open_count;
  }
};

TEST_F(RankShardsTest, EachShardingGivesTheWholeTensorIfTheListIsDeclared) {
  const std::vector<Regions> cases = {
      {{0, 0, {4, 4}}, {4, 0, {4, 4}}},                                  // Rows.
      {{0, 0, {8, 2}}, {0, 2, {8, 2}}},                                  // Columns.
      {{4, 2, {4, 2}}, {0, 2, {4, 2}}, {4, 0, {4, 2}}, {0, 0, {4, 2}}},  // A grid, not in rank order.
      {{0, 0, {3, 4}}, {3, 0, {3, 4}}, {6, 0, {2, 4}}, {8, 0, {0, 4}}},  // Uneven, with an empty rank.
      {{0, 0, {8, 3}}, {0, 3, {8, 1}}, {0, 4, {8, 0}}, {0, 0, {0, 0}}},
      {{0, 0, {4, 4}}, {4, 0, {4, 4}}, {0, 0, {4, 4}}, {4, 0, {4, 4}}},                   // Replicas.
      {{0, 0, {2, 3}}, {0, 3, {6, 1}}, {6, 1, {2, 3}}, {2, 0, {6, 1}}, {2, 1, {4, 2}}}};  // No grid.
  for (const Regions& regions : cases) {
    const Paths paths = write_ranks(regions);
    const std::string rank_template =
        fmt::format("shard-{{00001..{:05}}}-model-00001-of-00001.safetensors", paths.size());
    EXPECT_ERROR(read_matrix(paths).status(), "pass --shape 8,4");
    EXPECT_ERROR(read_matrix(paths).status(), "'" + rank_template + "'");
    expect_matrix({rank_template}, {}, kTensorShape);
    for (const ShardOptions& options :
         {declare_shape(kTensorShape), ShardOptions{.order = ShardOrder::kGiven},
          ShardOptions{.order = ShardOrder::kNumeric}}) {
      expect_matrix({paths.rbegin(), paths.rend()}, options, kTensorShape);
    }
  }
}

TEST_F(RankShardsTest, EachMissingShardOfARandomTilingIsNamed) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp,bugprone-random-generator-seed)
  constexpr MatrixShape kShape{13, 7};
  for (int trial = 0; trial < 50; ++trial) {
    Regions regions = {{.shape = kShape}};
    for (int split = 0; split < trial % 10; ++split) {
      ShardRegion& first = regions[random() % regions.size()];
      ShardRegion second = first;
      if (random() % 2 == 0) {
        first.shape.row_count = random() % (first.shape.row_count + 1);
        second.first_row = first.get_end_row();
        second.shape.row_count -= first.shape.row_count;
      } else {
        first.shape.column_count = random() % (first.shape.column_count + 1);
        second.first_column = first.get_end_column();
        second.shape.column_count -= first.shape.column_count;
      }
      regions.push_back(second);
    }
    expect_matrix(write_ranks(regions), declare_shape(kShape), kShape);
    for (size_t rank = 0; rank < regions.size() && regions.size() > 1; ++rank) {
      if (regions[rank].is_empty()) continue;
      Paths paths = write_ranks(regions);
      std::erase(paths, get_rank_path(rank));
      for (const ShardOptions& options :
           {ShardOptions{}, {.order = ShardOrder::kGiven}, declare_shape(kShape)})
        EXPECT_ERROR(read_matrix(paths, options).status(), get_rank_path(rank) + " is missing");
      std::filesystem::remove(get_rank_path(rank));
      EXPECT_ERROR(read_matrix(paths).status(), "missing");
      EXPECT_ERROR(read_matrix(paths, declare_shape(kShape)).status(),
                   fmt::format("the shard with rows {} to ", regions[rank].first_row));
    }
  }
}

TEST_F(RankShardsTest, OneRankIsNoTableWhateverItsName) {
  write_shard("model-00001-of-00001.safetensors", {4, 0, {4, 4}});
  write_shard("right.safetensors", {0, 2, {8, 2}});
  for (const ShardOptions& options : {ShardOptions{}, {.order = ShardOrder::kGiven}}) {
    EXPECT_ERROR(read_matrix({"model-00001-of-00001.safetensors"}, options).status(),
                 "the shard with rows 0 to 3 and columns 0 to 3 is missing");
    EXPECT_ERROR(read_matrix({"right.safetensors"}, options).status(),
                 "rows 0 to 7 and columns 0 to 1 is missing");
  }
  for (const std::string& path : {get_rank_path(0), std::string("first.safetensors")}) {
    write_shard(path, {0, 0, {4, 4}});
    EXPECT_ERROR(read_matrix({path}).status(), "a shard from row 4 or column 4 on may be missing");
    expect_matrix({path}, declare_shape({4, 4}), {4, 4});
  }
}

TEST_F(RankShardsTest, AnUndistributedCheckpointNeedsNoShape) {
  const Paths paths = {"model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"};
  write_shard(paths[0], {.shape = kTensorShape});
  write_shard(paths[1], {0, 0, {1, 1}}, "bias");
  write_file("model.safetensors.index.json", nlohmann::json{{"weight_map", {{"weight", paths[0]}}}}.dump());
  for (const Paths& arguments : {paths, {paths[0]}, {"model.safetensors.index.json"}})
    expect_matrix(arguments, {.selection = {"weight"}}, kTensorShape);
}

TEST_F(RankShardsTest, TheIndexShowsThatRanksHaveOverwrittenEachOthersFile) {
  const std::string path = "model-00001-of-00001.safetensors";
  const std::string index_path = "model.safetensors.index.json";
  write_file(index_path,
             nlohmann::json{{"metadata", {{"total_size", 128}}}, {"weight_map", {{"weight", path}}}}.dump());
  for (const std::string& argument : {path, index_path}) {
    write_shard(path, {0, 0, {4, 4}});
    EXPECT_ERROR(read_matrix({argument}).status(), "total_size of 128 bytes, but its files have 64");
    expect_matrix({argument}, declare_shape({4, 4}), {4, 4});
    write_shard(path, {.shape = kTensorShape});
    expect_matrix({argument}, {}, kTensorShape);
  }
}

TEST_F(RankShardsTest, RanksMayLackTheTensor) {
  Paths paths = write_ranks({{0, 0, {4, 4}}, {}, {4, 0, {4, 4}}});
  write_shard(paths[1], {0, 0, {1, 1}}, "other");
  ShardOptions options = declare_shape(kTensorShape);
  EXPECT_ERROR(read_matrix(paths, options).status(), "choose one with --tensor");
  options.selection.tensor_name = "weight";
  expect_matrix(paths, options, kTensorShape);
  expect_matrix({paths[0], paths[2]}, {.order = ShardOrder::kGiven}, kTensorShape);
}

TEST_F(RankShardsTest, InconsistentShardsAreRefused) {
  const ShardOptions options = declare_shape(kTensorShape);
  EXPECT_ERROR(read_matrix(write_ranks({{0, 0, {5, 4}}, {4, 0, {4, 4}}}), options).status(),
               "overlap at row 4, column 0");
  EXPECT_ERROR(read_matrix(write_ranks({{0, 0, {8, 3}}, {0, 2, {8, 2}}}), options).status(),
               "overlap at row 0, column 2");
  EXPECT_ERROR(read_matrix(write_ranks({{0, 0, {9, 4}}}), options).status(), "outside the shape (8, 4)");
  EXPECT_ERROR(read_matrix(write_ranks({{0, 0, {8, 5}}}), options).status(), "outside the shape (8, 4)");

  const Paths paths = write_ranks({{0, 0, {4, 4}}, {4, 0, {4, 4}}, {4, 0, {4, 4}}});
  write_shard(paths[2], {4, 0, {4, 4}}, "weight", 1);
  EXPECT_ERROR(read_matrix(paths, options).status(), "have the same shard, but differ in row 7");
  write_tensor(paths[2], "weight", {4, 0, {4, 4}}, {{"format", "pt"}});
  EXPECT_ERROR(read_matrix(paths, options).status(), "records its offsets");
}

TEST_F(RankShardsTest, AnOmittedFileThatOverlapsTheInputIsFromAnotherSave) {
  const std::string rank_template = "shard-{00001..00002}-model-00001-of-00001.safetensors";
  // Two ranks have overwritten the first files of four.
  for (const Regions& regions : {Regions{{0, 0, {4, 4}}, {4, 0, {4, 4}}, {4, 0, {2, 4}}, {6, 0, {2, 4}}},
                                 Regions{{0, 0, {8, 2}}, {0, 2, {8, 2}}, {0, 2, {8, 1}}, {0, 3, {8, 1}}}}) {
    const Paths paths = write_ranks(regions);
    const absl::Status status = read_matrix({rank_template}).status();
    EXPECT_ERROR(status, get_rank_path(2) + " is not in the input and overlaps " + get_rank_path(1));
    EXPECT_ERROR(status, "remove the stale files");
    EXPECT_EQ(status.message().find("missing"), std::string_view::npos);
    expect_matrix({rank_template}, declare_shape(kTensorShape), kTensorShape);
    std::filesystem::remove(paths[2]);
    std::filesystem::remove(paths[3]);
    expect_matrix({rank_template}, {}, kTensorShape);
  }
}

TEST_F(RankShardsTest, AnOmittedFileBeyondTheInputIsMissingOrStale) {
  write_ranks({{0, 0, {4, 4}}, {4, 0, {4, 4}}, {8, 0, {4, 4}}});
  const absl::Status status = read_matrix({"shard-{00001..00002}-model-00001-of-00001.safetensors"}).status();
  EXPECT_ERROR(status, get_rank_path(2) + " is missing from the input");
  EXPECT_ERROR(status, "remove it if it is a stale file of an earlier save");
}

TEST_F(RankShardsTest, EachOfManyColumnShardsIsOpenedOnce) {
  EXPECT_EQ(count_column_shard_opens({10, 300}, /*max_open_count=*/SIZE_MAX), 300);
}

// Expected to fail: ShardSet reads one row at a time, so each row reopens every file.
TEST_F(RankShardsTest, ColumnShardsBeyondTheDescriptorLimitAreNotReopenedForEachRow) {
  const size_t open_count = count_column_shard_opens({100, 5}, /*max_open_count=*/4);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(open_count, 100), "open_count");
}

TEST_F(RankShardsTest, MalformedOffsetsAreRefused) {
  for (const nlohmann::json sharding :
       {"", "[]", "{", "{}", R"({"weight": 1})", R"({"weight": {"saved_offsets": [0]}})",
        R"({"weight": {"saved_offsets": [-4, 0]}})", R"({"weight": {"saved_offsets": [0.5, 0]}})",
        R"({"weight": {"saved_offsets": [18446744073709551615, 0]}})"}) {
    write_tensor("a.safetensors", "weight", {.shape = kTensorShape}, {{"DCP_SHARDING_INFO", sharding}});
    EXPECT_ERROR(read_matrix({"a.safetensors"}, {.order = ShardOrder::kGiven}).status(), "DCP_SHARDING_INFO");
  }
}

TEST_F(RankShardsTest, AShapeAlsoChecksAFileWithoutOffsets) {
  write_tensor("a.safetensors", "weight", {.shape = kTensorShape}, {{"format", "pt"}});
  expect_matrix({"a.safetensors"}, declare_shape(kTensorShape), kTensorShape);
  EXPECT_ERROR(read_matrix({"a.safetensors"}, declare_shape({16, 2})).status(),
               "the dimension 2, but the input has 4");
}

}  // namespace
}  // namespace batchstore
