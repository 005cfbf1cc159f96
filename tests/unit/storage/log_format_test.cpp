#include "storage/log_format.h"

#include <gtest/gtest.h>

namespace batchstore::storage {
namespace {

constexpr size_t kAlignment = 512;

Buffer encode_log(uint64_t salt, uint64_t batch_count) {
  Buffer log;
  for (uint64_t sequence = 0; sequence < batch_count; ++sequence) {
    Batch batch;
    batch.append_entry(DropTableEntry{7});
    std::ranges::copy(batch.encode({salt, sequence}, 0, batch.get_encoded_bytes(kAlignment)),
                      std::back_inserter(log));
  }
  return log;
}

absl::StatusOr<size_t> count_entries(Bytes log, uint64_t salt) {
  size_t entry_count = 0;
  const absl::Status status = parse_log(log, {.salt = salt}, kAlignment, [&](const LogEntry& entry) {
    EXPECT_EQ(std::get<DropTableEntry>(entry).table, 7U);
    ++entry_count;
    return absl::OkStatus();
  });
  return status.ok() ? absl::StatusOr<size_t>(entry_count) : status;
}

TEST(LogFormatTest, IgnoresBatchesWithAnotherSalt) {
  EXPECT_EQ(count_entries(encode_log(1, 3), 1).value(), 3U);
  EXPECT_EQ(count_entries(encode_log(1, 3), 2).value(), 0U);
}

TEST(LogFormatTest, DetectsEveryFlippedBitOfABatch) {
  constexpr size_t kUsedBytes = 40 + 5;
  for (size_t bit = 0; bit < 8 * kUsedBytes; ++bit) {
    Buffer log = encode_log(1, 2);
    log[kAlignment + bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_EQ(count_entries(log, 1).value(), 1U);
    log = encode_log(1, 2);
    log[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_TRUE(absl::IsDataLoss(count_entries(log, 1).status()));
  }
}

TEST(LogFormatTest, RejectsUnknownAndTruncatedEntries) {
  for (const Buffer& payload : {wire::encode(uint8_t{99}), wire::encode(uint8_t{0}, UINT32_MAX)}) {
    EXPECT_TRUE(
        absl::IsFailedPrecondition(parse_entries(payload, [](const LogEntry&) { return absl::OkStatus(); })));
  }
}

}  // namespace
}  // namespace batchstore::storage
