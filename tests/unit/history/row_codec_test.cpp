#include "history/row_codec.h"

#include <gtest/gtest.h>

#include "common/bytes.h"
#include "protocol/row_values.h"

namespace batchstore::history {
namespace {

constexpr uint32_t kDimension = 16;

Buffer encode_value(const RowCodec& codec, const RowValue& value) {
  Buffer content(kDimension * sizeof(float));
  Buffer delta(content.size());
  codec.encode_put(value.put, content);
  for (const WriteNumber number : value.adds) {
    codec.encode_add(number, delta);
    add_row_content(DataType::kFloat32, content, delta);
  }
  return content;
}

TEST(RowCodecTest, DecodesThePutAndEachApplicationOfAnAdd) {
  const RowCodec codec(7, kDimension, false);
  const RowValue value{123456, {0, 9, 9, 10, codec.get_add_limit() - 1}};
  EXPECT_EQ(codec.decode_content(encode_value(codec, value)), value);
}

TEST(RowCodecTest, InitialContentIsZeroOnlyIfRequested) {
  EXPECT_TRUE(is_all_zero(encode_value(RowCodec(7, kDimension, true), {})));
  EXPECT_EQ(RowCodec(7, kDimension, false).decode_content(Buffer(kDimension * sizeof(float))), std::nullopt);
}

TEST(RowCodecTest, RejectsAnotherRowAndAMixOfTwoPuts) {
  const RowCodec codec(7, kDimension, true);
  Buffer content = encode_value(codec, {1});
  EXPECT_EQ(RowCodec(8, kDimension, true).decode_content(content), std::nullopt);
  std::copy_n(encode_value(codec, {2}).begin(), content.size() / 2, content.begin());
  EXPECT_EQ(codec.decode_content(content), std::nullopt);
}

}  // namespace
}  // namespace batchstore::history
