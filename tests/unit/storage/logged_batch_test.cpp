#include "storage/logged_batch.h"

#include <gtest/gtest.h>

namespace batchstore::storage {
namespace {

class LoggedBatchTest : public testing::Test {
 protected:
  static constexpr CreateTableEntry kDefinition{{.id = 1, .symbol_bytes = 1000, .bucket_stripes = 256}, 9};
  static constexpr InstanceKey kBucketKey{kDefinition.instance, 0};

  // The slot's index entry is the one byte `tag`, at offset `stripe` of its page.
  void add_slot(StripeId stripe, uint8_t tag, FileLocation page_location = {}) {
    const Buffer symbol(kDefinition.shape.symbol_bytes, std::byte{tag});
    batch_.add_slot({kDefinition, stripe, page_location, stripe, {std::byte{tag}}}, {tag, symbol});
  }

  Buffer overlay_zero_page(FileLocation location) const {
    Buffer page(2);
    batch_.overlay_page(kBucketKey, location, page);
    return page;
  }

  LoggedBatch batch_;
};

TEST_F(LoggedBatchTest, ARewriteReplacesItsSlotWithoutMoreMemory) {
  for (StripeId stripe = 0; stripe < 200; ++stripe) add_slot(stripe, 1);
  const uint64_t memory_bytes = batch_.get_memory_bytes();
  for (StripeId stripe = 0; stripe < 200; stripe += 2) add_slot(stripe, 2);
  EXPECT_EQ(batch_.get_memory_bytes(), memory_bytes);
  EXPECT_EQ(batch_.get_slots().size(), 200);
  for (StripeId stripe = 0; stripe < 200; ++stripe)
    ASSERT_EQ(verify_slot({kDefinition.instance, stripe}, batch_.find_slot(kBucketKey, stripe)->content),
              2 - stripe % 2);
  EXPECT_EQ(batch_.find_slot(kBucketKey, 200), nullptr);
}

TEST_F(LoggedBatchTest, OverlaysOnlyTheWritesToThePageAtTheLocation) {
  constexpr FileLocation kOldLocation{.offset = 100};
  constexpr FileLocation kNewLocation{.offset = 200};
  add_slot(0, 1, kOldLocation);
  EXPECT_FALSE(batch_.has_page(kBucketKey));
  batch_.add_page({kBucketKey, kNewLocation, Buffer(2, std::byte{7})});
  add_slot(1, 2, kNewLocation);
  EXPECT_TRUE(batch_.has_page(kBucketKey));
  EXPECT_EQ(overlay_zero_page(kNewLocation), (Buffer{std::byte{7}, std::byte{2}}));
  EXPECT_EQ(overlay_zero_page({.offset = 300}), Buffer(2));
}

}  // namespace
}  // namespace batchstore::storage
