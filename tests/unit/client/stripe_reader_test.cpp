#include "client/import/stripe_reader.h"

#include <gtest/gtest.h>

#include <latch>

namespace batchstore::client {
namespace {

constexpr uint64_t kRowCount = 100'003;
constexpr uint32_t kGroupCount = 2;

// The parameter is the reader's thread count.
class StripeReaderTest : public testing::TestWithParam<size_t> {
 protected:
  std::vector<StripeId> list_stripes(GroupId group) const {
    std::vector<StripeId> stripes;
    for (StripeId stripe = 0; stripe < table_.placement.get_stripe_count(); ++stripe) {
      if (table_.placement.get_group(stripe) == group) stripes.push_back(stripe);
    }
    return stripes;
  }

  // The content of each row is its id.
  Buffer make_expected_records(StripeId stripe) const {
    const size_t record_bytes = get_record_bytes(table_.row_bytes);
    Buffer records(layout_.slot_count * record_bytes);
    for (Slot slot = 0; slot < layout_.slot_count; ++slot) {
      const std::optional<uint64_t> row = table_.placement.find_row(stripe, slot);
      if (!row) continue;
      const MutableBytes record = MutableBytes(records).subspan(slot * record_bytes, record_bytes);
      std::memcpy(record.data(), &*row, sizeof *row);
      write_trailer(record, make_trailer(table_.spec.id, *row, kImportedVersion, record.first(sizeof *row)));
    }
    return records;
  }

  const LayoutParameters layout_ = make_layout("simplex7", 0).value()->get_parameters();
  const TableContext table_{
      {.id = 5, .options = {kRowCount, 1, DataType::kInt64}, .shard_groups = assign_shards(5, kGroupCount)},
      make_layout("simplex7", 0).value()};
};

INSTANTIATE_TEST_SUITE_P(ThreadCounts, StripeReaderTest, testing::Values(0, 3));

TEST_P(StripeReaderTest, RangesYieldTheirStripesInOrderAndReadEachRowOnce) {
  std::atomic<uint64_t> call_count = 0;
  const RowSource source{[&, caller = std::this_thread::get_id()](uint64_t id, MutableBytes row) {
    EXPECT_EQ(std::this_thread::get_id() == caller, GetParam() == 0);
    ++call_count;
    std::memcpy(row.data(), &id, sizeof id);
    return Status{};
  }};
  constexpr size_t kRangeCount = 3;
  for (GroupId group = 0; group < kGroupCount; ++group) {
    const std::vector<StripeId> expected_stripes = list_stripes(group);
    std::vector<StripeId> stripes;
    for (size_t range = 1; range <= kRangeCount; ++range) {
      StripeReader reader(table_, layout_.slot_count, source, group, GetParam());
      reader.start_reading(stripes.size(), expected_stripes.size() * range / kRangeCount);
      while (reader.has_next_stripe()) {
        const Result<StripeRecords> next = reader.read_next_stripe();
        ASSERT_TRUE(next.ok());
        ASSERT_EQ(Buffer(next->records.begin(), next->records.end()), make_expected_records(next->stripe));
        stripes.push_back(next->stripe);
      }
    }
    EXPECT_EQ(stripes, expected_stripes);
  }
  EXPECT_EQ(call_count, kRowCount);
}

TEST_P(StripeReaderTest, CallsTheSourceConcurrentlyAndReturnsItsError) {
  const auto expected_call_count = static_cast<ptrdiff_t>(std::max<size_t>(GetParam(), 1));
  std::latch first_calls(expected_call_count);
  std::atomic<ptrdiff_t> call_count = 0;
  const RowSource source{[&](uint64_t /*id*/, MutableBytes /*row*/) {
    if (++call_count <= expected_call_count) first_calls.arrive_and_wait();
    return Status{ErrorCode::kInvalidArgument, "truncated file"};
  }};
  StripeReader reader(table_, layout_.slot_count, source, 0, GetParam());
  reader.start_reading(0, list_stripes(0).size());
  EXPECT_EQ(reader.read_next_stripe().get_status().message, "truncated file");
}

}  // namespace
}  // namespace batchstore::client
