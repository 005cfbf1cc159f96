#include "common/bytes.h"

#include <gtest/gtest.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace batchstore {
namespace {

Buffer generate_bytes(size_t size, uint64_t seed) {
  Buffer buffer(size);
  for (size_t i = 0; i < size; ++i) buffer[i] = static_cast<std::byte>(mix_bits(seed << 32U | i));
  return buffer;
}

TEST(BytesTest, XorTouchesExactlyItsRangeAtAnySizeAndAlignment) {
  const Buffer source = generate_bytes(400, 1);
  for (size_t size = 0; size <= 300; ++size) {
    const size_t offset = size % 67;
    Buffer actual = generate_bytes(400, 2);
    Buffer expected = actual;
    for (size_t i = 0; i < size; ++i) expected[offset + i] ^= source[3 + i];
    xor_bytes(MutableBytes(actual).subspan(offset, size), Bytes(source).subspan(3, size));
    ASSERT_EQ(actual, expected) << size;
  }
}

TEST(BytesTest, NonTemporalCopyTouchesExactlyItsRangeAtAnySizeAndAlignment) {
  const Buffer source = generate_bytes(400, 1);
  for (size_t size = 0; size <= 200; ++size) {
    for (size_t offset = 0; offset < kCacheLineBytes; ++offset) {
      Buffer actual(400);
      Buffer expected = actual;
      std::copy_n(&source[3], size, &expected[offset]);
      copy_non_temporal(MutableBytes(actual).subspan(offset, size), Bytes(source).subspan(3, size));
      ASSERT_EQ(actual, expected) << size << " bytes at offset " << offset;
    }
  }
}

// Hashes are stored on disk and compared between machines, so they must not depend on the vector unit.
TEST(BytesTest, HashEqualsTheBaselineXxh3) {
  EXPECT_EQ(hash_bytes({}), 0x2d06800538d394c2ULL);
  for (const size_t size : {1, 16, 17, 240, 241, 4096, 65536}) {
    const Buffer data = generate_bytes(size, 3);
    EXPECT_EQ(hash_bytes(data), XXH3_64bits(data.data(), size)) << size;
  }
}

TEST(BytesTest, IsAllZeroSeesEveryByte) {
  EXPECT_TRUE(is_all_zero({}));
  EXPECT_TRUE(is_all_zero(Buffer(100)));
  EXPECT_FALSE(is_all_zero(Buffer(100, std::byte{1})));
  for (size_t index = 0; index < 100; ++index) {
    Buffer data(100);
    data[index] = std::byte{0x80};
    EXPECT_FALSE(is_all_zero(data)) << index;
  }
}

}  // namespace
}  // namespace batchstore
