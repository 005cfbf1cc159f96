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

}  // namespace
}  // namespace batchstore
