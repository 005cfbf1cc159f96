#include "tensor_file/tensor_reader.h"

#include <fstream>

#include "unit/tensor_file/sample_files.h"

namespace batchstore {
namespace {

using testing::ElementsAre;

class TensorReaderTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  const std::filesystem::path& write_file(const std::string& content) {
    std::ofstream(path_, std::ios::binary) << content;
    return path_;
  }

  const std::filesystem::path& write_npy(const std::string& dtype, const std::string& shape,
                                         const std::string& data) {
    return write_file(make_npy_file(make_dictionary(dtype, shape), data));
  }

  std::filesystem::path path_ = testing::TempDir() + "tensor-reader-" + std::to_string(getpid());
};

TEST_F(TensorReaderTest, ConvertsBigEndianFortranOrderAcrossBlocks) {
  constexpr uint32_t kRowCount = 1'500'000;  // 18 MB: more than one block.
  std::vector<uint32_t> elements(3 * size_t{kRowCount});
  for (uint32_t index = 0; index < elements.size(); ++index) elements[index] = __builtin_bswap32(index);
  write_file(make_npy_file(make_dictionary("'>i4'", "(1500000, 3)", "True"), encode_elements(elements)));
  auto reader = TensorReader::open_matrix(path_, {});
  ASSERT_TRUE(reader.ok()) << reader.status();
  std::shared_ptr<std::FILE> copy;
  EXPECT_TRUE(absl::IsCancelled(reader->convert_to_c_order(copy, [] { return false; })));
  ASSERT_TRUE(reader->convert_to_c_order(copy, [] { return true; }).ok());
  for (const uint32_t row : {0U, 1U, 1'398'100U, 1'398'101U, kRowCount - 1}) {
    std::vector<uint32_t> values(3);
    ASSERT_TRUE(reader->read_rows(row, std::as_writable_bytes(std::span(values))).ok());
    EXPECT_THAT(values, ElementsAre(row, kRowCount + row, 2 * kRowCount + row));
  }
}

TEST_F(TensorReaderTest, RequiresAnExplicitTypeForBfloat16) {
  for (const char* dtype : {"'|V2'", "'<u2'"}) {
    write_npy(dtype, "(1, 2)", "abcd");
    EXPECT_FALSE(TensorReader::open_matrix(path_, {}).ok());
    const auto reader = TensorReader::open_matrix(path_, {.data_type = DataType::kBfloat16});
    ASSERT_TRUE(reader.ok()) << reader.status();
    EXPECT_EQ(reader->get_layout().element.name, "bfloat16");
  }
  write_npy("'<f2'", "(1, 2)", "abcd");
  EXPECT_ERROR(TensorReader::open_matrix(path_, {.data_type = DataType::kBfloat16}).status(), "not convert");
}

TEST_F(TensorReaderTest, ChecksShapes) {
  EXPECT_ERROR(TensorReader::open_matrix(write_npy("'<f4'", "(1,)", "abcd"), {}).status(), "shape (1,)");
  EXPECT_ERROR(TensorReader::open_matrix(write_npy("'<f4'", "(4, 0)", ""), {}).status(), "shape (4, 0)");
  write_file(std::string(24, 'x'));
  EXPECT_ERROR(TensorReader::open_matrix(path_, {}).status(), "--shape");
  EXPECT_ERROR(TensorReader::open_matrix(path_, {"", DataType::kFloat32, 4}).status(), "no multiple");
  EXPECT_EQ(TensorReader::open_matrix(path_, {"", DataType::kFloat32, 2})->get_row_count(), 3);
}

TEST_F(TensorReaderTest, ReportsAFileThatShrinks) {
  const auto reader = TensorReader::open_matrix(write_npy("'<f4'", "(1, 1)", "abcd"), {});
  std::filesystem::resize_file(path_, 10);
  Buffer row(4);
  EXPECT_ERROR(reader->read_rows(0, row), "truncated while it was read");
}

TEST_F(TensorReaderTest, ChecksIds) {
  const std::string data = encode_elements<int16_t>({7, 300, -2});
  const auto reader = TensorReader::open_ids(write_npy("'<i2'", "(3, 1)", data));
  std::vector<int64_t> ids(2);
  ASSERT_TRUE(reader->read_ids(0, ids, 301).ok());
  EXPECT_THAT(ids, ElementsAre(7, 300));
  EXPECT_ERROR(reader->read_ids(0, ids, 300), "id 300 at index 1 is out of range");
  EXPECT_ERROR(reader->read_ids(1, ids, 100'000), "id -2 at index 2 is negative");
  ASSERT_TRUE(TensorReader::open_ids(write_npy("'<u2'", "(3,)", data))->read_ids(1, ids, 100'000).ok());
  EXPECT_THAT(ids, ElementsAre(300, 65534));
  EXPECT_ERROR(TensorReader::open_ids(write_npy("'<f2'", "(3,)", data)).status(), "must be integers");
  EXPECT_ERROR(TensorReader::open_ids(write_npy("'|i1'", "(3, 2)", data)).status(), "must be 1-D");
}

}  // namespace
}  // namespace batchstore
