#include "common/wire.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace batchstore {
namespace {

enum class Color : uint8_t { kRed = 7 };

struct Point {
  uint16_t x = 0;
  uint16_t y = 0;
};

struct Label {
  std::string text;
  bool is_visible = false;
  BATCHSTORE_FIELDS(text, is_visible)
};

struct Shape {
  Color color = Color::kRed;
  int32_t offset = 0;
  float scale = 0;
  std::vector<Point> points;
  std::vector<Label> labels;
  Bytes payload;
  BATCHSTORE_FIELDS(color, offset, scale, points, labels, payload)
};

constexpr std::array kPayload = {std::byte{0xaa}, std::byte{0xbb}};

Buffer encode_sample() {
  return wire::encode(Shape{Color::kRed, -2, 1.0F, {{1, 0x203}}, {{"hi", true}}, kPayload});
}

TEST(WireTest, EncodingIsAsDocumented) {
  const Buffer encoded = encode_sample();
  EXPECT_EQ(absl::BytesToHexString({reinterpret_cast<const char*>(encoded.data()), encoded.size()}),
            "07"
            "feffffff"
            "0000803f"
            "0100000001000302"
            "0100000002000000686901"
            "02000000aabb");
}

TEST(WireTest, DecodingReplacesOldContentAndAliasesBytes) {
  const Buffer encoded = encode_sample();
  Shape shape{.points = {{}, {}}, .labels = {{"old"}, {"older"}}};
  ASSERT_TRUE(wire::decode(encoded, shape));
  EXPECT_EQ(wire::encode(shape), encoded);
  EXPECT_EQ(shape.payload.data(), &encoded[encoded.size() - kPayload.size()]);
}

TEST(WireTest, TruncatedOrExtendedInputIsRefused) {
  Buffer encoded = encode_sample();
  Shape shape;
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(wire::decode(Bytes(encoded).first(size), shape)) << size;
  }
  encoded.emplace_back();
  EXPECT_FALSE(wire::decode(encoded, shape));
}

TEST(WireTest, FalseCountAllocatesAlmostNothing) {
  const Buffer encoded = wire::encode(UINT32_MAX);
  std::vector<uint64_t> numbers;
  std::vector<Label> labels;
  EXPECT_FALSE(wire::decode(encoded, numbers));
  EXPECT_FALSE(wire::decode(encoded, labels));
  EXPECT_EQ(numbers.capacity(), 0);
  EXPECT_LE(labels.capacity(), 1);
}

TEST(WireTest, BooleanMustBeZeroOrOne) {
  bool value = false;
  EXPECT_TRUE(wire::decode(wire::encode(uint8_t{1}), value) && value);
  EXPECT_FALSE(wire::decode(wire::encode(uint8_t{2}), value));
}

}  // namespace
}  // namespace batchstore
