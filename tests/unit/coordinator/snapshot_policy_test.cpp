#include "coordinator/snapshot_policy.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

TEST(SnapshotPolicy, ATakeoverBeforeTheSealAbandonsTheSnapshot) {
  for (const TableState state : {TableState::kCutting, TableState::kCut}) {
    const Catalog catalog{.tables = {{.id = 2, .state = state, .source_id = 1}}};
    GroupView view{.epoch = 4, .term = 1, .snapshot_cuts = {{.snapshot = 2, .table = 1, .epoch = 3}}};
    update_cuts(catalog, {.epoch = 4, .stable_epoch = 3}, view);
    view.term = ++view.epoch;
    EXPECT_EQ(SnapshotReaper().list_abandoned_snapshots(catalog, view, {}).empty(),
              state == TableState::kCut);
  }
}

}  // namespace
}  // namespace batchstore
