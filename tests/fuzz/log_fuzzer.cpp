// Parses arbitrary entries, writes them as a log with one batch each, and damages one byte. The parser must
// return a prefix of the entries, and report DataLoss if it omits any but the last.
#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "storage/log_format.h"

namespace batchstore {
namespace {

constexpr uint64_t kSalt = 1;
constexpr size_t kAlignment = 512;
constexpr size_t kMaxBatchCount = 4;

// Appends a batch that holds only `entry`.
void append_batch(std::vector<Buffer>& batches, const storage::LogEntry& entry) {
  storage::Batch batch;
  batch.append_entry(entry);
  const Bytes encoded = batch.encode({kSalt, batches.size()}, 0, batch.get_encoded_bytes(kAlignment));
  batches.emplace_back(encoded.begin(), encoded.end());
}

absl::Status parse_into_batches(Bytes log, std::vector<Buffer>& batches) {
  return storage::parse_log(log, {.salt = kSalt}, kAlignment, [&](const storage::LogEntry& entry) {
    append_batch(batches, entry);
    return absl::OkStatus();
  });
}

}  // namespace

void check_input(Bytes input) {
  uint16_t damage_offset = 0;
  std::byte damage_mask{};
  if (!wire::consume_value(input, damage_offset) || !wire::consume_value(input, damage_mask)) return;
  std::vector<Buffer> expected;
  storage::parse_entries(input, [&](const storage::LogEntry& entry) {
    if (expected.size() < kMaxBatchCount) append_batch(expected, entry);
    return absl::OkStatus();
  }).IgnoreError();
  if (expected.empty()) return;

  Buffer log;
  for (const Buffer& batch : expected) log.insert(log.end(), batch.begin(), batch.end());
  log[damage_offset % log.size()] ^= damage_mask;
  log.insert(log.end(), input.begin(), input.end());  // Stale content after the end of the log.
  log.resize(storage::round_up(log.size(), kAlignment));

  std::vector<Buffer> actual;
  const absl::Status status = parse_into_batches(log, actual);
  BATCHSTORE_CHECK(actual.size() <= expected.size());
  BATCHSTORE_CHECK(std::equal(actual.begin(), actual.end(), expected.begin()));
  BATCHSTORE_CHECK(actual.size() + 1 >= expected.size() ? status.ok() : absl::IsDataLoss(status));
  BATCHSTORE_CHECK(damage_mask != std::byte{0} || actual.size() == expected.size());
}

}  // namespace batchstore
