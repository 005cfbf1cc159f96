#include "placement/key_layout.h"

#include <gtest/gtest.h>

#include <set>

#include "placement/placement.h"

namespace batchstore {
namespace {

TableSpec make_keyed_table(uint64_t key_count, uint32_t dimension, uint64_t imported_key_count = 0) {
  TableSpec table{.id = 7,
                  .options = {.row_count = key_count, .dimension = dimension, .key_type = KeyType::kUint64},
                  .shard_groups = assign_shards(7, 2)};
  create_index(table, imported_key_count);
  return table;
}

TEST(KeyLayoutTest, EachPageAndEntryHasItsOwnRowAlsoAfterAResize) {
  TableSpec table = make_keyed_table(100, 1, 30);
  const KeyLayout earlier(table);
  extend_index(table, 101);
  EXPECT_EQ(KeyLayout(table).get_row_count(), earlier.get_row_count());
  extend_index(table, 1000);
  const KeyLayout layout(table);
  ASSERT_EQ(layout.get_levels().size(), 6);
  std::set<uint64_t> rows;
  for (uint32_t level = 0; level < 6; ++level) {
    for (uint64_t page = 0; page < layout.get_levels()[level].page_count; ++page) {
      const uint64_t page_row = layout.get_levels()[level].first_page_row + page;
      EXPECT_TRUE(layout.is_page_row(page_row) && rows.insert(page_row).second);
      for (uint32_t entry = 0; entry < layout.get_page_capacity(); ++entry) {
        const uint64_t row = layout.get_data_row(level, page_row, {}, entry);
        EXPECT_TRUE(!layout.is_page_row(row) && rows.insert(row).second);
        EXPECT_TRUE(level >= 4 || row == earlier.get_data_row(level, page_row, {}, entry));
      }
    }
  }
  EXPECT_EQ(rows.size() + 30, layout.get_row_count());
  EXPECT_EQ(*rows.rbegin() + 1, layout.get_row_count());
}

TEST(KeyLayoutTest, TheLargestImportFitsTheRowIds) {
  for (uint32_t dimension = 1; dimension < 200; ++dimension)
    EXPECT_LE(make_keyed_table(kMaxKeyCount, dimension, kMaxKeyCount).options.row_count, kMaxRowCount)
        << dimension;
}

TEST(KeyLayoutTest, APageReusesItsLowestFreeEntry) {
  IndexPage page;
  for (uint64_t key = 0; key < kMaxPageCapacity; ++key) ASSERT_TRUE(page.insert_key(key, kMaxPageCapacity));
  EXPECT_FALSE(page.insert_key(100, kMaxPageCapacity));
  page.free_entry(63);
  page.free_entry(0);
  Buffer bytes(get_page_bytes(kMaxPageCapacity));
  page.encode(bytes);
  page = IndexPage::decode(bytes);
  EXPECT_EQ(page.find_entry(0), std::nullopt);
  EXPECT_TRUE(page.insert_key(100, kMaxPageCapacity) && page.insert_key(101, kMaxPageCapacity));
  EXPECT_EQ(page.find_entry(100), 0);
  EXPECT_EQ(page.find_entry(101), 63);
}

TEST(KeyLayoutTest, TheLowRowsFillFewStripes) {
  const Placement placement(make_keyed_table(1'000'000, 64),
                            make_layout("simplex15,simplex15", 480).value()->get_parameters());
  std::set<StripeId> stripes;
  for (uint64_t row = 0; row < uint64_t{2} * 225 * 16 * 10; ++row) {
    const RowLocation location = placement.locate_row(row);
    EXPECT_EQ(placement.find_row(location.stripe, location.slot), row);
    stripes.insert(location.stripe);
  }
  EXPECT_EQ(stripes.size(), 2 * 225 * 10);
}

// A change to these values makes existing data unreadable.
TEST(KeyLayoutTest, MatchesDiskFormat) {
  const TableSpec table = make_keyed_table(1'000'000, 64, 500'000);
  EXPECT_EQ(get_stored_row_bytes(table), 288);
  EXPECT_EQ(table.index_page_counts, (std::vector<uint64_t>{49020, 98040}));
  const KeyLayout layout(table);
  EXPECT_EQ(layout.get_imported_row_count(), 555'151);
  const auto [page_row, key_class] = layout.locate_key(UINT64_MAX, 2);
  EXPECT_EQ(std::pair(page_row, key_class), std::pair(uint64_t{2479470}, 6U));
  const IndexPage page(std::array<uint64_t, 2>{5, 6}, 0x123456789, 0x8001);
  EXPECT_EQ(layout.get_data_row(0, 10, page, 1), 0x12345678a);
  EXPECT_EQ(layout.get_data_row(0, 10, page, 3), 555'151 + 49020 + 10);
  std::array<uint64_t, 5> words{};
  page.encode(std::as_writable_bytes(std::span(words)));
  EXPECT_EQ(words, (std::array<uint64_t, 5>{0b11, 0x8001'02'0123456789, 5, 6, 0}));
}

}  // namespace
}  // namespace batchstore
