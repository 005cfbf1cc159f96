#include "io/datagram_format.h"

#include <gtest/gtest.h>

#include <random>

namespace batchstore {
namespace {

Buffer generate_body(size_t size) {
  std::mt19937_64 random(size);
  Buffer body(size);
  for (std::byte& byte : body) byte = static_cast<std::byte>(random());
  return body;
}

TEST(AesGcmTest, BothImplementationsOpenWhatTheOtherSeals) {
  const Secret key = generate_secret();
  const Buffer header = generate_body(20);
  const AesGcmParameters parameters{std::span(key.bytes).first<16>(), {1, 2, 3}, header};
  const auto check_pair = [&](auto&& sender, auto&& receiver, size_t size) {
    Buffer text = generate_body(size);
    AesGcmTag tag = sender.encrypt_text(parameters, text);
    Buffer ciphertext = text;
    EXPECT_TRUE(receiver.decrypt_text(parameters, text, tag));
    EXPECT_EQ(text, generate_body(size));
    tag.back() ^= 1U;
    EXPECT_FALSE(receiver.decrypt_text(parameters, ciphertext, tag));
  };
  for (const size_t size : {1, 15, 16, 17, 255, 769, 4130, 65000}) {
    check_pair(AesGcm(), OpensslAesGcm(), size);
    check_pair(OpensslAesGcm(), AesGcm(), size);
  }
}

class SegmentAssemblerTest : public testing::Test {
 protected:
  // Returns whether the segment completes the body.
  bool add_segment(uint64_t counter, uint8_t index) {
    const ChunkPointer chunk = assembler_.add_segment(
        {.counter = counter, .body_size = 100, .segment_count = 3, .segment_index = index},
        Bytes(body_).subspan(size_t{34} * index, index == 2 ? 32 : 34), pool_);
    EXPECT_TRUE(!chunk || std::ranges::equal(Bytes(chunk->get_data(), body_.size()), body_));
    return chunk != nullptr;
  }

  const Buffer body_ = generate_body(100);
  ChunkPool pool_;
  SegmentAssembler assembler_;
};

TEST_F(SegmentAssemblerTest, JoinsReorderedInterleavedAndDuplicatedSegments) {
  EXPECT_FALSE(add_segment(1, 2) || add_segment(2, 0) || add_segment(1, 2) || add_segment(1, 0));
  EXPECT_FALSE(add_segment(2, 1));
  EXPECT_TRUE(add_segment(1, 1));
  EXPECT_TRUE(add_segment(2, 2));
  EXPECT_FALSE(add_segment(2, 2));
}

TEST_F(SegmentAssemblerTest, ForgetsOnlyTheOldestIncompleteBody) {
  for (uint64_t counter = 0; counter <= SegmentAssembler::kMaxIncompleteCount; ++counter) {
    EXPECT_FALSE(add_segment(counter, 0) || add_segment(counter, 1));
  }
  EXPECT_TRUE(add_segment(1, 2));
  EXPECT_FALSE(add_segment(0, 2));
}

TEST_F(SegmentAssemblerTest, IgnoresSegmentsThatContradictTheirHeader) {
  for (const DatagramHeader& header : {DatagramHeader{.body_size = 99},
                                       {.body_size = 101},
                                       {.body_size = 0},
                                       {.body_size = 100, .segment_count = 0},
                                       {.body_size = 100, .segment_index = 1},
                                       {.body_size = 3, .segment_count = 9, .segment_index = 8},
                                       {.body_size = 25500, .segment_count = 255, .segment_index = 254}}) {
    EXPECT_EQ(assembler_.add_segment(header, body_, pool_), nullptr);
  }
}

}  // namespace
}  // namespace batchstore
