#include "server/state/delta_chain.h"

#include <gtest/gtest.h>

#include <random>

#include "common/bytes.h"

namespace batchstore {
namespace {

// The row's record at `version`.
Buffer make_record(Version version) { return wire::encode(mix_bits(version)); }

void prepare_delta(DeltaChain& chain, Version base_version, Version version) {
  Buffer delta = make_record(base_version);
  xor_bytes(delta, make_record(version));
  chain.add_prepared({.base_version = base_version, .version = version, .bytes = SharedBytes(delta)});
}

TEST(DeltaChain, AppliesAnyRangeInAnyOrder) {
  DeltaChain chain;
  for (Version version = 1; version <= 40; ++version) prepare_delta(chain, version - 1, version);
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  for (int trial = 0; trial < 2000; ++trial) {
    const Version from = random() % 3;
    const Version to = from + 1 + random() % (40 - from);
    Buffer record = make_record(from);
    ASSERT_TRUE(chain.apply_range(from, to, record));
    ASSERT_EQ(record, make_record(to)) << from << " to " << to;
  }
}

TEST(DeltaChain, KeepsAllPendingDeltasUntilOneCommits) {
  DeltaChain chain;
  prepare_delta(chain, 0, 5);
  prepare_delta(chain, 0, 9);
  prepare_delta(chain, 7, 8);  // The chain has not received version 7.
  ASSERT_EQ(chain.deltas.size(), 3U);
  Buffer record = make_record(0);
  EXPECT_TRUE(chain.apply_range(0, 9, record));
  EXPECT_EQ(record, make_record(9));
  EXPECT_EQ(chain.find_version_at(100), 0U);

  chain.mark_committed({.base_version = 0, .version = 5, .index = 1});
  prepare_delta(chain, 0, 9);
  EXPECT_EQ(chain.find_delta(9), nullptr);
  EXPECT_NE(chain.find_delta(8), nullptr);
}

TEST(DeltaChain, RefusesARangeWithAMissingDelta) {
  DeltaChain chain;
  chain.mark_committed({.base_version = 0, .version = 5, .index = 1});
  prepare_delta(chain, 5, 9);
  Buffer record = make_record(0);
  EXPECT_FALSE(chain.apply_range(0, 9, record));
  EXPECT_EQ(record, make_record(0));
  prepare_delta(chain, 0, 5);
  EXPECT_TRUE(chain.apply_range(0, 9, record));
}

}  // namespace
}  // namespace batchstore
