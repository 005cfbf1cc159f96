#include "server/delta_chain.h"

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
  chain.add_prepared({.base_version = base_version, .version = version, .delta = delta});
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

TEST(DeltaChain, ALaterPrepareReplacesThePendingDelta) {
  DeltaChain chain;
  prepare_delta(chain, 0, 5);
  prepare_delta(chain, 0, 9);
  ASSERT_EQ(chain.deltas.size(), 1U);
  EXPECT_EQ(chain.find_pending()->version, 9U);
}

TEST(DeltaChain, APrepareImpliesTheCommitOfItsBaseButDoesNotAnnounceIt) {
  DeltaChain chain;
  prepare_delta(chain, 0, 5);
  prepare_delta(chain, 5, 9);
  EXPECT_TRUE(chain.find_delta(5)->is_committed);
  EXPECT_EQ(chain.find_version_at(100), 0U);
}

TEST(DeltaChain, RefusesARangeWithAMissingDelta) {
  DeltaChain chain;
  prepare_delta(chain, 0, 4);
  EXPECT_TRUE(chain.mark_committed({.base_version = 0, .version = 5}).is_missing());
  EXPECT_EQ(chain.find_pending(), nullptr);
  prepare_delta(chain, 5, 9);
  Buffer record = make_record(0);
  EXPECT_FALSE(chain.apply_range(0, 9, record));
  EXPECT_EQ(record, make_record(0));
}

TEST(DeltaChain, KeepsAnAbsorbedDeltaUntilItIsStable) {
  DeltaChain chain;
  prepare_delta(chain, 0, 5);
  prepare_delta(chain, 5, 9);
  chain.find_delta(5)->is_stable = true;
  chain.absorb_through(9);
  ASSERT_EQ(chain.deltas.size(), 1U);
  EXPECT_TRUE(chain.deltas[0].is_absorbed && chain.deltas[0].is_committed);
}

}  // namespace
}  // namespace batchstore
