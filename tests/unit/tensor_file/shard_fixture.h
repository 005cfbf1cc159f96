// Writes shards of a matrix of int32 to a temporary directory, and reads them as an import does.
#pragma once

#include <fstream>

#include "tensor_file/shard_set.h"
#include "unit/tensor_file/sample_files.h"

namespace batchstore {

class ShardFixture : public testing::Test {
 protected:
  using Elements = std::vector<int32_t>;

  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    std::filesystem::current_path(directory_);
  }

  void TearDown() override {
    std::filesystem::current_path(original_directory_);
    std::filesystem::remove_all(directory_);
  }

  // Each element is 1000 * row + column.
  static Elements make_elements(const ShardRegion& region) {
    Elements elements;
    for (uint64_t row = region.first_row; row < region.get_end_row(); ++row) {
      for (uint64_t column = region.first_column; column < region.get_end_column(); ++column)
        elements.push_back(static_cast<int32_t>(1000 * row + column));
    }
    return elements;
  }

  static void write_file(const std::filesystem::path& path, const std::string& content) {
    std::filesystem::create_directories(std::filesystem::absolute(path).parent_path());
    std::ofstream(path, std::ios::binary) << content;
  }

  static absl::StatusOr<Elements> read_matrix(const Paths& arguments, const ShardOptions& options = {}) {
    BATCHSTORE_ASSIGN_OR_RETURN(const InputFiles input, expand_templates(arguments));
    ShardSet shards;
    BATCHSTORE_RETURN_IF_ERROR(shards.open_shards(input, options));
    shards.limit_open_files(2);
    BATCHSTORE_RETURN_IF_ERROR(shards.compare_replicas([] { return true; }));
    const TableOptions table = shards.get_table_options();
    Elements elements(table.row_count * table.dimension);
    for (uint64_t id = 0; id < table.row_count; ++id) {
      const auto row = std::span(elements).subspan(id * table.dimension, table.dimension);
      BATCHSTORE_RETURN_IF_ERROR(shards.read_row(id, std::as_writable_bytes(row)));
    }
    return elements;
  }

  static void expect_matrix(const Paths& arguments, const ShardOptions& options, MatrixShape shape) {
    const absl::StatusOr<Elements> elements = read_matrix(arguments, options);
    ASSERT_EQ(elements.status(), absl::OkStatus()) << arguments.front();
    EXPECT_EQ(*elements, make_elements({.shape = shape})) << arguments.front();
  }

 private:
  std::filesystem::path original_directory_ = std::filesystem::current_path();
  std::string directory_ = testing::TempDir() + "batchstore-shards-XXXXXX";
};

}  // namespace batchstore
