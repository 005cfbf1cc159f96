// Encodes and parses batches, the unit of the log and of checkpoints. Does no I/O of its own. See
// docs/formats/log.md.
#pragma once

#include "storage/file_system.h"
#include "storage/log_entry.h"

namespace batchstore::storage {

// A writer starts a new batch once it has this many bytes.
inline constexpr size_t kFullBatchBytes = size_t{1} << 20U;

constexpr uint64_t round_up_to_block(uint64_t size) {
  return (size + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

// Returns the space that a batch takes in its file.
size_t get_batch_bytes(size_t payload_bytes);

// Identifies the next batch of a sequence. `salt` invalidates the batches of every other sequence.
struct BatchCursor {
  uint64_t salt = 0;
  uint64_t sequence = 0;
};

class Batch {
 public:
  void append_entry(const LogEntry& entry);
  // Avoids reallocations in a batch that will probably fill up.
  void reserve_full_size() { bytes_.reserve(kFullBatchBytes + kFullBatchBytes / 8); }
  size_t get_payload_bytes() const;
  bool is_full() const { return get_payload_bytes() >= kFullBatchBytes; }
  size_t get_encoded_bytes() const { return get_batch_bytes(get_payload_bytes()); }
  // Returns the checksummed and padded encoding. `min_file_bytes` is a size that the file has durably.
  Buffer encode(BatchCursor cursor, uint64_t min_file_bytes) &&;

 private:
  Buffer bytes_;  // Empty, or space for the header followed by the payload.
};

// The arguments are a batch's file offset and its payload, which is valid during the call.
using BatchVisitor = absl::FunctionRef<absl::Status(uint64_t, Bytes)>;
// Fills the buffer from the given file offset.
using FileReader = absl::FunctionRef<absl::Status(uint64_t, MutableBytes)>;

// Visits the consecutive intact batches from `offset` on, and advances `cursor` past them. Ignores a torn
// last batch. Fails with DataLoss if a later batch follows the damage, or if the file was truncated.
absl::Status parse_batches(FileReader read_file, uint64_t file_bytes, uint64_t offset, BatchCursor& cursor,
                           BatchVisitor visit_batch);

// Visits the entries of a batch's payload. Fails with DataLoss if one is malformed.
absl::Status parse_entries(Bytes payload, absl::FunctionRef<absl::Status(const LogEntry&)> visit_entry);

// Visits the entries of a log file that is held in memory. `content` may be arbitrary bytes.
absl::Status parse_log(Bytes content, BatchCursor cursor,
                       absl::FunctionRef<absl::Status(const LogEntry&)> visit_entry);

}  // namespace batchstore::storage
