#include "server/write/write_history.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

void add_write(WriteHistory& history, uint64_t request_id, Version version, CommitIndex index) {
  const AppliedWrite write{request_id, version};
  history.add_delta({{.stripe = request_id % 3}, version}, {&write, 1}, index);
}

TEST(WriteHistory, HoldsExactlyTheNewestEntries) {
  for (const uint64_t capacity : {1, 5, 64}) {
    WriteHistory history(capacity);
    for (uint64_t newest = 1; newest <= 300; ++newest) {
      add_write(history, newest, newest + 1000, newest);
      const uint64_t evicted_count = newest - std::min(newest, capacity);
      ASSERT_EQ(history.get_truncated_index(), evicted_count);
      ASSERT_EQ(history.get_entries().list_entries().front().index, evicted_count + 1);
      ASSERT_EQ(history.get_entries().list_entries().back().index, newest);
      if (newest % 100 > 20) continue;  // The next search then indexes more entries than fit.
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

TEST(WriteHistory, TheRowsOfARequestShareEntries) {
  constexpr uint64_t kRowCount = 6400;
  WriteHistory history(1600);
  CommitIndex index = 0;
  for (uint64_t row_class = 0; row_class < 15; ++row_class) {
    for (uint64_t id = row_class; id < kRowCount; id += 16) add_write(history, id, 7, ++index);
  }
  EXPECT_EQ(history.get_entries().size(), kRowCount / WriteHistory::kIdsPerEntry);
  for (uint64_t id = 0; id <= kRowCount; ++id) {
    ASSERT_EQ(history.find_version(id),
              id % 16 == 15 || id == kRowCount ? std::nullopt : std::optional<Version>(7));
  }
}

TEST(WriteHistory, IsTruncatedThroughTheLastWriteOfAnEvictedEntry) {
  WriteHistory history(1);
  add_write(history, 1, 7, /*index=*/9);
  add_write(history, 2, 7, /*index=*/5);
  EXPECT_EQ(history.get_truncated_index(), 0);
  add_write(history, 3, 8, /*index=*/10);
  EXPECT_EQ(history.get_truncated_index(), 9);
}

TEST(WriteHistory, ListsEachEntryInExactlyOnePart) {
  WriteHistory history(600);
  for (uint64_t id = 1; id <= 700; ++id) add_write(history, id, id, id);
  uint64_t expected_index = 101;
  for (size_t offset = 0; offset < 1024; offset += 256) {
    for (const WriteHistory::Entry& entry : history.get_entries().list_entries(offset, 256))
      ASSERT_EQ(entry.index, expected_index++);
  }
  EXPECT_EQ(expected_index, 701);
}

TEST(WriteHistory, ACopyOfTheRingKeepsItsEntries) {
  WriteHistory history(600);
  for (uint64_t id = 1; id <= 700; ++id) add_write(history, id, id, id);
  const EntryRing<WriteHistory::Entry> copy = history.get_entries();
  for (uint64_t id = 701; id <= 1400; ++id) add_write(history, id, id, id);
  const std::vector<WriteHistory::Entry> entries = copy.list_entries();
  ASSERT_EQ(entries.size(), 600);
  for (uint64_t index = 0; index < entries.size(); ++index) ASSERT_EQ(entries[index].index, index + 101);
  EXPECT_EQ(history.find_version(1400), 1400);
  EXPECT_EQ(history.find_version(700), std::nullopt);
}

}  // namespace
}  // namespace batchstore
