#include "coordinator/lease_registry.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

class SnapshotLeases : public testing::Test {
 protected:
  LeaseStatus renew_lease(TableId snapshot, uint32_t index, bool has_all_parts = false,
                          bool is_released = false) {
    return leases_.renew_lease(catalog_, {1, snapshot, {index, 2}, has_all_parts, is_released});
  }
  size_t count_drops_after(int seconds) {
    return leases_.advance_time(catalog_, std::chrono::seconds(seconds)).size();
  }

  Catalog catalog_{.tables = {{.id = 1}, {.id = 2, .source_id = 1, .lease_milliseconds = 10'000}}};
  LeaseRegistry leases_{/*pool=*/0};
};

TEST_F(SnapshotLeases, LastWhileAnyPartRenewsThem) {
  for (const uint32_t index : {0, 1, 1}) {
    EXPECT_EQ(count_drops_after(9), 0);
    EXPECT_EQ(renew_lease(2, index, true).snapshot, 2);
  }
  EXPECT_EQ(count_drops_after(10), 1);
  EXPECT_EQ(renew_lease(2, 1, true).snapshot, 0);
}

TEST_F(SnapshotLeases, EndWithTheLastReleaseDespiteALateRenewal) {
  EXPECT_EQ(renew_lease(2, 0, true, true).snapshot, 2);  // After a takeover, part 1 may still hold it.
  EXPECT_EQ(renew_lease(2, 0, true).snapshot, 2);
  EXPECT_EQ(renew_lease(2, 1, true, true).snapshot, 0);
  EXPECT_EQ(count_drops_after(1), 1);
}

TEST_F(SnapshotLeases, AreJoinedOnlyWhileTheNewestPartZeroAwaitsTheOthers) {
  EXPECT_EQ(renew_lease(0, 1).snapshot, 0);
  EXPECT_EQ(renew_lease(2, 0).missing_part, 1);
  EXPECT_EQ(renew_lease(0, 1).snapshot, 2);
  catalog_.tables.push_back({.id = 3, .source_id = 1, .lease_milliseconds = 10'000});
  renew_lease(3, 0);
  EXPECT_EQ(renew_lease(2, 1).snapshot, 0);
  EXPECT_EQ(renew_lease(0, 1).snapshot, 3);
  EXPECT_FALSE(renew_lease(3, 1).has_all_parts);
  EXPECT_EQ(renew_lease(3, 0).missing_part, 2);
  EXPECT_TRUE(renew_lease(3, 0, true).has_all_parts);
  EXPECT_EQ(renew_lease(0, 1).snapshot, 0);
}

}  // namespace
}  // namespace batchstore
