#include "server/write/write_history.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

TEST(WriteHistory, HoldsExactlyTheNewestEntries) {
  for (const uint64_t capacity : {1, 5, 64}) {
    WriteHistory history(capacity);
    for (uint64_t newest = 1; newest <= 300; ++newest) {
      history.add_entry({.write = {newest, newest + 1000}, .index = newest, .row = {.stripe = newest % 3}});
      const uint64_t evicted_count = newest - std::min(newest, capacity);
      ASSERT_EQ(history.get_truncated_index(), evicted_count);
      ASSERT_EQ(history.get_ring().list_entries().front().index, evicted_count + 1);
      ASSERT_EQ(history.get_ring().list_entries().back().index, newest);
      for (uint64_t id = 1; id <= newest + 1; ++id) {
        const bool is_held = id > evicted_count && id <= newest;
        ASSERT_EQ(history.find_version(id), is_held ? std::optional(id + 1000) : std::nullopt);
        ASSERT_EQ(history.contains_delta({{.stripe = id % 3}, id + 1000}), is_held);
        ASSERT_FALSE(history.contains_delta({{.stripe = id % 3, .slot = 1}, id + 1000}));
      }
    }
    history.clear_entries();
    EXPECT_EQ(history.find_version(300), std::nullopt);
  }
}

TEST(WriteHistory, ListsEachEntryInExactlyOnePart) {
  WriteHistory history(600);
  for (uint64_t id = 1; id <= 700; ++id) history.add_entry({.write = {id, id}, .index = id});
  uint64_t expected_index = 101;
  for (size_t offset = 0; offset < 1024; offset += 256) {
    for (const WriteHistory::Entry& entry : history.get_ring().list_entries(offset, 256))
      ASSERT_EQ(entry.index, expected_index++);
  }
  EXPECT_EQ(expected_index, 701);
}

TEST(WriteHistory, ACopyOfTheRingKeepsItsEntries) {
  WriteHistory history(600);
  for (uint64_t id = 1; id <= 700; ++id) history.add_entry({.write = {id, id}, .index = id});
  const WriteHistory::Ring copy = history.get_ring();
  for (uint64_t id = 701; id <= 1400; ++id) history.add_entry({.write = {id, id}, .index = id});
  const std::vector<WriteHistory::Entry> entries = copy.list_entries();
  ASSERT_EQ(entries.size(), 600);
  for (uint64_t index = 0; index < entries.size(); ++index) ASSERT_EQ(entries[index].index, index + 101);
  EXPECT_EQ(history.find_version(1400), 1400);
  EXPECT_EQ(history.find_version(700), std::nullopt);
}

}  // namespace
}  // namespace batchstore
