#include "server/state/delta_chain.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "common/bytes.h"

namespace batchstore {
namespace {

// The row's record at `version`.
Buffer make_record(Version version) { return wire::encode(mix_bits(version)); }

class DeltaChainTest : public testing::Test {
 protected:
  Delta& insert_delta(Version base_version, Version version, bool is_image = false) {
    Buffer& bytes = bytes_.emplace_back(make_record(version));
    if (!is_image) xor_bytes(bytes, make_record(base_version));
    Delta& delta = deltas_.emplace_back();
    delta.is_image = is_image;
    delta.base_version = base_version;
    delta.version = version;
    delta.bytes = bytes;
    chain_.insert_delta(delta);
    return delta;
  }

  void expect_random_ranges() {
    std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
    for (int trial = 0; trial < 2000; ++trial) {
      const Version from = random() % 3;
      const Version to = from + 1 + random() % (40 - from);
      Buffer record = make_record(from);
      ASSERT_TRUE(chain_.apply_range(from, to, record));
      ASSERT_EQ(record, make_record(to)) << from << " to " << to;
    }
  }

  std::deque<Buffer> bytes_;
  std::deque<Delta> deltas_;
  DeltaChain chain_{0};
};

TEST_F(DeltaChainTest, AppliesAnyRangeInAnyOrder) {
  for (Version version = 1; version <= 40; ++version) insert_delta(version - 1, version);
  expect_random_ranges();
}

// A replica has both after an upgrade.
TEST_F(DeltaChainTest, AppliesAnyRangeOfImagesAndXorDeltas) {
  for (Version version = 1; version <= 40; ++version)
    insert_delta(version - 1, version, /*is_image=*/version % 13 == 0 || version > 30);
  expect_random_ranges();
}

TEST_F(DeltaChainTest, RefusesARangeWithAMissingDelta) {
  insert_delta(0, 5).bytes = {};
  insert_delta(5, 9);
  Buffer record = make_record(0);
  EXPECT_FALSE(chain_.apply_range(0, 9, record));
  EXPECT_EQ(record, make_record(0));
  insert_delta(0, 5);
  EXPECT_TRUE(chain_.apply_range(0, 9, record));
  EXPECT_EQ(chain_.get_pending_count(), 2);
}

TEST_F(DeltaChainTest, AnImageNeedsNoEarlierDelta) {
  insert_delta(5, 9, /*is_image=*/true);
  Buffer record = make_record(0);
  EXPECT_FALSE(chain_.apply_range(0, 5, record));
  EXPECT_TRUE(chain_.apply_range(0, 9, record));
  EXPECT_EQ(record, make_record(9));
}

}  // namespace
}  // namespace batchstore
