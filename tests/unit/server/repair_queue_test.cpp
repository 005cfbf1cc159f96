#include "server/repair/repair_queue.h"

#include <gmock/gmock.h>

namespace batchstore {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(RepairQueue, RetriesAFailedStripeAfterTheOthers) {
  RepairQueue queue;
  for (const StripeId stripe : {1, 2, 3}) queue.request_repair({7, stripe});
  EXPECT_THAT(queue.activate_stripes(7, 1), ElementsAre(1));
  queue.deactivate_stripe({7, 1}, /*is_repaired=*/false);
  EXPECT_THAT(queue.activate_stripes(7, 5), ElementsAre(2, 3, 1));
}

TEST(RepairQueue, KeepsARequestThatArrivesDuringTheDecode) {
  RepairQueue queue;
  queue.request_repair({7, 1});
  ASSERT_THAT(queue.activate_stripes(7, 1), ElementsAre(1));
  queue.request_repair({7, 1});
  EXPECT_THAT(queue.activate_stripes(7, 1), IsEmpty());
  queue.deactivate_stripe({7, 1}, /*is_repaired=*/true);
  EXPECT_THAT(queue.activate_stripes(7, 1), ElementsAre(1));
}

TEST(RepairQueue, ReportsAStalledTableButGivesItOneBatch) {
  RepairQueue queue;
  for (const StripeKey stripe : {StripeKey{7, 1}, {7, 2}, {8, 1}}) queue.request_repair(stripe);
  queue.set_stalled(7, true);
  EXPECT_EQ(queue.count_pending_repairs(), 3);
  EXPECT_EQ(queue.count_blocking_repairs(), 1);
  EXPECT_THAT(queue.activate_stripes(queue.select_next_table(), 1), ElementsAre(1));
  EXPECT_THAT(queue.activate_stripes(7, 1), IsEmpty());
  EXPECT_EQ(queue.select_next_table(), 8);
}

}  // namespace
}  // namespace batchstore
