#include "placement/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace batchstore {
namespace {

Placement make_placement(const Layout& layout, uint64_t row_count, uint32_t group_count, TableId table = 1) {
  return {
      {.id = table, .options = {.row_count = row_count}, .shard_groups = assign_shards(table, group_count)},
      layout.get_parameters()};
}

void expect_round_trip(const Placement& placement, uint64_t row) {
  const RowLocation location = placement.locate_row(row);
  ASSERT_EQ(placement.find_row(location.stripe, location.slot), row);
  ASSERT_EQ(placement.get_group(location.stripe), location.group);
  ASSERT_EQ(placement.get_pattern(location.stripe), location.pattern);
  const StripeId first_stripe = location.stripe - location.stripe % placement.get_bucket_stripes();
  ASSERT_EQ(placement.get_group(first_stripe), location.group);
  ASSERT_EQ(placement.get_pattern(first_stripe), location.pattern);
}

TEST(PlacementTest, IsBijectionForSmallTables) {
  for (const char* spec : {"simplex7", "simplex15,simplex15", "replica3"}) {
    const auto layout = make_layout(spec, 480).value();
    for (const uint32_t group_count : {1, 2, 7}) {
      for (const uint64_t row_count : {1, 2, 17, 449, 451, 5000, 30011}) {
        const Placement placement = make_placement(*layout, row_count, group_count);
        for (uint64_t row = 0; row < row_count; ++row) expect_round_trip(placement, row);
        uint64_t used_slot_count = 0;
        for (StripeId stripe = 0; stripe < placement.get_stripe_count(); ++stripe) {
          for (Slot slot = 0; slot < layout->get_parameters().slot_count; ++slot) {
            used_slot_count += placement.find_row(stripe, slot).has_value() ? 1 : 0;
          }
        }
        ASSERT_EQ(used_slot_count, row_count);
      }
    }
  }
}

TEST(PlacementTest, LargeTablesRoundTripWithDenseStripes) {
  std::mt19937_64 random(1);
  for (const char* spec : {"simplex3", "simplex15,simplex15", "replica3"}) {
    const auto layout = make_layout(spec, 480).value();
    for (const uint64_t row_count : {uint64_t{2'000'000'000}, kMaxRowCount - 1, kMaxRowCount}) {
      const Placement placement = make_placement(*layout, row_count, 2);
      EXPECT_EQ(placement.get_bucket_stripes(), kMaxBucketStripes);
      EXPECT_LT(placement.get_stripe_count() * layout->get_parameters().slot_count, row_count * 1.004);
      expect_round_trip(placement, 0);
      expect_round_trip(placement, row_count - 1);
      for (int trial = 0; trial < 10000; ++trial) expect_round_trip(placement, random() % row_count);
    }
  }
}

TEST(PlacementTest, GrowingMovesNoRowAndFillsItsStripes) {
  for (const char* spec : {"simplex7", "simplex15,simplex15", "replica3"}) {
    const LayoutParameters parameters = make_layout(spec, 480).value()->get_parameters();
    TableSpec table{.id = 1, .options = {.row_count = 20'000}, .shard_groups = assign_shards(1, 2)};
    std::vector<RowLocation> locations;
    for (const auto& [added_count, group_count] :
         {std::pair(0, 2), {1, 2}, {1, 2}, {30'000, 2}, {7, 3}, {40'000, 3}}) {
      std::vector<GroupId> groups{0, 1, 2};
      groups.resize(group_count);
      if (added_count != 0) grow_table(table, table.options.row_count + added_count, groups);
      const Placement placement(table, parameters);
      while (locations.size() < table.options.row_count)
        locations.push_back(placement.locate_row(locations.size()));
      std::set<StripeId> stripes;
      for (uint64_t row = 0; row < locations.size(); ++row) {
        expect_round_trip(placement, row);
        const auto [stripe, group, pattern, slot] = locations[row];
        ASSERT_EQ(std::tuple(placement.find_row(stripe, slot), placement.get_group(stripe),
                             placement.get_pattern(stripe)),
                  std::tuple(row, group, pattern));
        stripes.insert(stripe);
      }
      // The base and each extent leave at most one stripe per group and pattern partly filled.
      EXPECT_LE(stripes.size(), locations.size() / parameters.slot_count + 7 * parameters.pattern_count);
      size_t used_slot_count = 0;
      for (uint64_t index = 0; index < placement.get_stripe_count() * parameters.slot_count; ++index) {
        if (placement.find_row(index / parameters.slot_count, index % parameters.slot_count))
          ++used_slot_count;
      }
      EXPECT_EQ(used_slot_count, locations.size());
    }
    EXPECT_EQ(table.extents.size(), 2U);
  }
}

TEST(PlacementTest, AnExtentMatchesDiskFormat) {
  TableSpec table{.id = 7, .options = {.row_count = 1'000'000}, .shard_groups = assign_shards(7, 2)};
  grow_table(table, 2'000'000'000, {0, 1, 2});
  const auto [stripe, group, pattern, slot] =
      Placement(table, make_layout("simplex15,simplex15", 480).value()->get_parameters())
          .locate_row(1'234'567'890);
  EXPECT_EQ(std::tuple(stripe, group, pattern, slot), std::tuple(77113686U, 0U, 78U, 3U));
}

// Returns, per server, how many of the rows 0, stride, 2 * stride, ... it stores in plain form.
std::vector<int> count_plain_rows(const Layout& layout, uint64_t row_count, uint64_t stride, uint64_t count) {
  const uint32_t position_count = layout.get_parameters().position_count;
  const Placement placement = make_placement(layout, row_count, 480 / position_count);
  std::vector<int> counts(size_t{480} / position_count * position_count);
  for (uint64_t index = 0; index < count; ++index) {
    const RowLocation location = placement.locate_row(index * stride);
    ++counts.at(location.group * position_count + layout.get_plain_position(location.pattern, location.slot));
  }
  return counts;
}

TEST(PlacementTest, LowestIdsUseEveryServerOnce) {
  for (const char* spec : {"simplex15,simplex15", "simplex7", "parity4,simplex7,simplex15", "lifted8"}) {
    const auto layout = make_layout(spec, 480).value();
    const uint64_t server_count = 480 - 480 % layout->get_parameters().position_count;
    for (const uint64_t row_count : {5000, 200'000, 2'000'000'000}) {
      EXPECT_EQ(count_plain_rows(*layout, row_count, 1, server_count), std::vector<int>(server_count, 1))
          << spec;
    }
  }
}

TEST(PlacementTest, SmallTablesLoadServersEvenly) {
  for (const char* spec : {"simplex15,simplex15", "replica3"}) {
    const auto layout = make_layout(spec, 480).value();
    for (const uint64_t row_count : {5000, 200'000}) {
      const auto [least, most] = std::ranges::minmax(count_plain_rows(*layout, row_count, 1, row_count));
      EXPECT_LE(most - least, layout->get_parameters().is_replicated ? 4 : 1) << spec << " " << row_count;
    }
  }
}

TEST(PlacementTest, StridedIdsSpreadOverServersAndStripes) {
  const auto layout = make_layout("simplex15,simplex15", 480).value();
  constexpr uint64_t kRowCount = 2'000'000'000;
  constexpr uint64_t kSampleCount = 450 * 64;
  const Placement placement = make_placement(*layout, kRowCount, 2);
  for (const uint64_t stride : {1, 2, 3, 15, 16, 225, 256, 450, 900, 1000, 4096, 57600, 65536}) {
    const auto [least, most] =
        std::ranges::minmax(count_plain_rows(*layout, kRowCount, stride, kSampleCount));
    EXPECT_GE(least, 64 - 40) << stride;  // Five standard deviations of a random assignment.
    EXPECT_LE(most, 64 + 40) << stride;
    std::set<StripeId> stripes;
    for (uint64_t index = 0; index < 1024; ++index)
      stripes.insert(placement.locate_row(index * stride).stripe);
    EXPECT_EQ(stripes.size(), 1024) << stride;
  }
}

TEST(PlacementTest, MovingShardChangesOnlyItsGroup) {
  const auto layout = make_layout("simplex7", 14).value();
  TableSpec table{.id = 2, .options = {.row_count = 10'000'000}, .shard_groups = assign_shards(2, 2)};
  const Placement before(table, layout->get_parameters());
  table.shard_groups[5] = 2;
  const Placement after(table, layout->get_parameters());
  int moved_count = 0;
  for (uint64_t row = 0; row < table.options.row_count; row += 1000) {
    ASSERT_EQ(after.locate_row(row).stripe, before.locate_row(row).stripe);
    ASSERT_EQ(after.locate_row(row).pattern, before.locate_row(row).pattern);
    moved_count += after.locate_row(row).group == 2 ? 1 : 0;
  }
  EXPECT_NEAR(moved_count, 10000.0 / table.shard_groups.size(), 50);
}

// A change to these values makes existing data unreadable.
TEST(PlacementTest, MatchesDiskFormat) {
  const auto layout = make_layout("simplex15,simplex15", 480).value();
  const std::pair<uint64_t, uint64_t> expected_digests[] = {
      {1, 0x80be6ecf3bc73738},       {200, 0xcecfb565208114b4},           {5000, 0xb6149d6017151454},
      {200'000, 0x9aa5907fd48c84f6}, {2'000'000'000, 0xbf1cdcdcbe9db982}, {kMaxRowCount, 0xd0688eb3c1a8c475}};
  for (const auto& [row_count, expected] : expected_digests) {
    const Placement placement = make_placement(*layout, row_count, 2, 7);
    uint64_t digest = mix_bits(placement.get_stripe_count()) + placement.get_bucket_stripes();
    for (uint64_t index = 0; index < 1000; ++index) {
      const auto [stripe, group, pattern, slot] = placement.locate_row(mix_bits(index) % row_count);
      for (const uint64_t field : std::array<uint64_t, 4>{stripe, group, pattern, slot})
        digest = mix_bits(digest + field);
    }
    EXPECT_EQ(digest, expected) << row_count;
  }
}

TEST(DivisorTest, MatchesHardwareDivision) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100000; ++trial) {
    const uint64_t value = std::max<uint64_t>(1, random() >> (1 + random() % 63));
    const uint64_t sample = random() >> (1 + random() % 63);
    for (const uint64_t dividend : {sample, sample / value * value, value - 1, uint64_t{INT64_MAX}}) {
      const auto [quotient, remainder] = Divisor(value).divide(dividend);
      ASSERT_EQ(quotient, dividend / value);
      ASSERT_EQ(remainder, dividend % value);
    }
  }
}

}  // namespace
}  // namespace batchstore
