#include "tensor_file/npy_format.h"
#include "tensor_file/safetensors_format.h"
#include "unit/tensor_file/sample_files.h"

namespace batchstore {
namespace {

using testing::ElementsAre;

absl::Status get_npy_error(const std::string& header, size_t data_bytes = 24, char version = 1) {
  return parse_npy(view_bytes(make_npy_file(header, std::string(data_bytes, 0), version))).status();
}

TEST(NpyFormat, ParsesVersionsOneToThree) {
  for (const char version : {1, 2, 3}) {
    const auto file = make_npy_file(make_dictionary("'>f4'", "(2, 3)", "True"), std::string(24, 0), version);
    const auto layout = parse_npy(view_bytes(file));
    ASSERT_TRUE(layout.ok()) << layout.status();
    EXPECT_THAT(layout->shape, ElementsAre(2, 3));
    EXPECT_EQ(layout->element.data_type, DataType::kFloat32);
    EXPECT_EQ(layout->data_offset, file.size() - 24);
    EXPECT_TRUE(layout->is_big_endian && layout->is_fortran_order);
  }
}

TEST(NpyFormat, AcceptsOtherWritersSyntax) {
  EXPECT_TRUE(get_npy_error(R"({"shape":(2L,3L),"descr":"<f4","fortran_order":False})").ok());
}

TEST(NpyFormat, NamesTheCauseOfEachError) {
  EXPECT_ERROR(get_npy_error(make_dictionary("'<f4'", "(2, 3)"), 23), "truncated");
  EXPECT_ERROR(get_npy_error(make_dictionary("'<f4'", "(2, 3)"), 25), "longer than its shape");
  EXPECT_ERROR(get_npy_error(make_dictionary("'<f4'", "(2, 3)"), 24, 4), "version 4.0");
  EXPECT_ERROR(get_npy_error(make_dictionary("'|O'", "(2, 3)")), "dtype object");
  EXPECT_ERROR(get_npy_error(make_dictionary("'<c8'", "(1, 3)")), "<c8");
  EXPECT_ERROR(get_npy_error(make_dictionary("[('a', '<f4')]", "(6,)")), "structured");
  EXPECT_ERROR(get_npy_error(make_dictionary("'<f4'", "(-2, 3)")), "non-negative");
  EXPECT_ERROR(get_npy_error(make_dictionary("'<f4'", "(4611686018427387906, 3)")), "exceeds 2^63");
  EXPECT_ERROR(get_npy_error("{'descr': '<f4', 'shape': (2, 3)}"), "lacks");
  EXPECT_ERROR(parse_npy(view_bytes("1,2,3")).status(), "not a .npy file");
}

TEST(NpyFormat, RejectsEveryPrefixOfAValidFile) {
  const std::string file = make_npy_header(DataType::kFloat16, 3, 2) + std::string(12, 0);
  ASSERT_TRUE(parse_npy(view_bytes(file)).ok());
  EXPECT_EQ(parse_npy(view_bytes(file))->data_offset % 64, 0);
  for (size_t size = 0; size < file.size(); ++size)
    EXPECT_FALSE(parse_npy(view_bytes(file).first(size)).ok());
}

TEST(SafetensorsFormat, SelectsATensorByName) {
  const std::string file =
      make_safetensors_file(R"({"__metadata__":{},"bias":{"dtype":"F32","shape":[2],"data_offsets":[0,8]},)"
                            R"("weight":{"dtype":"BF16","shape":[2,3],"data_offsets":[8,20]}})",
                            std::string(20, 0));
  const auto layout = parse_safetensors(view_bytes(file), "weight");
  ASSERT_TRUE(layout.ok()) << layout.status();
  EXPECT_EQ(layout->element.data_type, DataType::kBfloat16);
  EXPECT_EQ(layout->data_offset, file.size() - 12);
  EXPECT_ERROR(parse_safetensors(view_bytes(file)).status(), R"(choose one of ["bias", "weight"])");
  EXPECT_ERROR(parse_safetensors(view_bytes(file), "other").status(), R"(no tensor is named "other")");
}

TEST(SafetensorsFormat, NamesTheCauseOfEachError) {
  const auto get_error = [](const std::string& entry) {
    return parse_safetensors(view_bytes(make_safetensors_file("{\"x\":" + entry + "}", "12345678"))).status();
  };
  EXPECT_ERROR(get_error(R"({"dtype":"F32","shape":[3],"data_offsets":[0,12]})"), "truncated");
  EXPECT_ERROR(get_error(R"({"dtype":"F32","shape":[1],"data_offsets":[0,8]})"), "do not match shape (1,)");
  EXPECT_ERROR(get_error(R"({"dtype":"F8_E4M3","shape":[8],"data_offsets":[0,8]})"), "F8_E4M3");
  EXPECT_ERROR(get_error(R"({"dtype":"F32","shape":[-2],"data_offsets":[0,8]})"), "valid dtype, shape");
  EXPECT_ERROR(get_error("7"), "valid dtype, shape");
  EXPECT_ERROR(get_error("{"), "no JSON object");
}

TEST(SafetensorsFormat, BoundsTheDepthAndSizeOfTheHeader) {
  const auto get_error = [](const std::string& entry) {
    return parse_safetensors(view_bytes(make_safetensors_file("{\"x\":" + entry + "}", ""))).status();
  };
  EXPECT_ERROR(get_error(std::string(16, '[') + std::string(16, ']')), "nested deeper than the limit of 16");
  std::string list = "[0";
  for (size_t index = 0; index < size_t{1} << 20U; ++index) list += ",0";
  EXPECT_ERROR(get_error(list + "]"), "limit of 1048576 JSON values");
}

TEST(SafetensorsFormat, FindsATensorInACheckpointIndex) {
  const std::string index = R"({"weight_map":{"a":"1.safetensors","b":"../2.safetensors","c":3}})";
  EXPECT_EQ(parse_safetensors_index(index, "a")->file_name, "1.safetensors");
  EXPECT_ERROR(parse_safetensors_index(index, "").status(), R"(choose one of ["a", "b", "c"])");
  EXPECT_ERROR(parse_safetensors_index(index, "b").status(), "not a file name");
  EXPECT_ERROR(parse_safetensors_index(index, "c").status(), "not a file name");
  EXPECT_ERROR(parse_safetensors_index("{}", "a").status(), "weight_map");
}

TEST(SafetensorsFormat, RejectsEveryPrefixOfAValidFile) {
  const std::string file = *make_safetensors_header("a \"b\"", DataType::kInt8, 3, 4) + std::string(12, 0);
  EXPECT_THAT(parse_safetensors(view_bytes(file), "a \"b\"")->shape, ElementsAre(3, 4));
  for (size_t size = 0; size < file.size(); ++size) {
    EXPECT_FALSE(parse_safetensors(view_bytes(file).first(size)).ok());
  }
}

}  // namespace
}  // namespace batchstore
