#include "common/bit_set.h"

#include <gmock/gmock.h>

#include <bitset>
#include <random>

namespace batchstore {
namespace {

using Reference = std::bitset<kMaxPositions>;

void expect_equal_sets(const PositionSet& actual, const Reference& expected) {
  std::vector<size_t> expected_members;
  for (size_t i = 0; i < kMaxPositions; ++i) {
    EXPECT_EQ(actual.contains(i), expected[i]);
    if (expected[i]) expected_members.push_back(i);
  }
  std::vector<size_t> actual_members;
  for (const Position member : actual) actual_members.push_back(member);
  EXPECT_EQ(actual_members, expected_members);
  actual_members.clear();
  actual.visit_members([&](Position member) { actual_members.push_back(member); });
  EXPECT_EQ(actual_members, expected_members);
  EXPECT_EQ(actual.size(), expected.count());
  EXPECT_EQ(actual.empty(), expected.none());
}

TEST(BitSetTest, MatchesStdBitsetAtAllDensities) {
  std::mt19937_64 random(1);
  for (size_t operation_count = 0; operation_count < 2000; operation_count += 1 + operation_count / 8) {
    std::array<PositionSet, 2> sets;
    std::array<Reference, 2> references;
    for (size_t i = 0; i < operation_count; ++i) {
      const size_t index = random() % kMaxPositions;
      const bool is_member = random() % 4 != 0;
      is_member ? sets[i % 2].insert(index) : sets[i % 2].erase(index);
      references[i % 2][index] = is_member;
    }
    expect_equal_sets(sets[0] | sets[1], references[0] | references[1]);
    expect_equal_sets(sets[0] & sets[1], references[0] & references[1]);
    expect_equal_sets(sets[0] ^ sets[1], references[0] ^ references[1]);
    expect_equal_sets(sets[0] - sets[1], references[0] & ~references[1]);
    EXPECT_EQ(sets[0].intersects(sets[1]), (references[0] & references[1]).any());
  }
}

TEST(BitSetTest, FindNextCrossesWordBoundaries) {
  PositionSet set;
  for (const size_t member : {63, 64, 511}) set.insert(member);
  EXPECT_EQ(set.find_next(0), 63);
  EXPECT_EQ(set.find_next(64), 64);
  EXPECT_EQ(set.find_next(65), 511);
  EXPECT_EQ(set.find_next(512), kMaxPositions);
}

}  // namespace
}  // namespace batchstore
