// Encodes and parses batches, the unit of the log and of checkpoints. Does no I/O of its own. See
// docs/formats/log.md.
#pragma once

#include "storage/aligned_buffer.h"
#include "storage/log_entry.h"

namespace batchstore::storage {

// A writer starts a new batch once it has this many bytes.
inline constexpr size_t kFullBatchBytes = size_t{1} << 20U;

// A log file starts with a LogHeader of this size, from format version 2 on.
inline constexpr size_t kLogHeaderBytes = kBlockBytes;
// Covers the header of the first batch, so that no truncation looks like an empty log.
inline constexpr size_t kEmptyLogBytes = kLogHeaderBytes + kBlockBytes;

constexpr uint64_t round_up(uint64_t size, uint64_t alignment) {
  return (size + alignment - 1) / alignment * alignment;
}

// Returns the space that a batch takes in its file.
size_t get_batch_bytes(size_t payload_bytes, size_t alignment);

// Identifies the next batch of a sequence. `salt` invalidates the batches of every other sequence.
struct BatchCursor {
  uint64_t salt = 0;
  uint64_t sequence = 0;
};

struct LogPosition {
  BatchCursor cursor;
  uint64_t generation = 0;  // The batch is in the file generation % 2.
};

// Where the log continues after a checkpoint.
struct LogStart {
  LogPosition position;          // Of the first batch of a generation.
  uint64_t batch_alignment = 0;  // 0 if no log follows the checkpoint yet.
};

// Ties a log file to its checkpoint. Without it, a file that holds anything else would be an empty log.
struct LogHeader {
  uint64_t salt = 0;
  uint64_t file_index = 0;
  uint64_t min_generation = 0;  // The batches of earlier generations have been discarded.
};

// Returns the kEmptyLogBytes of a log file without batches.
Buffer encode_empty_log(const LogHeader& header);
// Fails with DataLoss unless `encoded` is the header of the file `file_index` of a log that includes `start`.
absl::StatusOr<LogHeader> check_log_header(Bytes encoded, uint64_t file_index, const LogPosition& start);

// Its memory is aligned for direct I/O, and can be reused.
class Batch {
 public:
  void append_entry(const LogEntry& entry);
  // Appends a RecordEntry, and returns the memory for the record, which is valid until the next call.
  std::byte* append_record(size_t record_bytes);
  size_t get_payload_bytes() const { return payload_bytes_; }
  bool is_full() const { return get_payload_bytes() >= kFullBatchBytes; }
  size_t get_encoded_bytes(size_t alignment) const { return get_batch_bytes(get_payload_bytes(), alignment); }
  // Returns the checksummed encoding, padded with zeros to `size` bytes. It is valid until the next call.
  // `min_file_bytes` is a multiple of kBlockBytes that the file has durably.
  Bytes encode(BatchCursor cursor, uint64_t min_file_bytes, size_t size);
  void clear() { payload_bytes_ = 0; }

 private:
  void reserve_memory(size_t size);
  std::byte* extend_payload(size_t byte_count);

  AlignedBuffer memory_;  // Space for the header, followed by the payload.
  size_t payload_bytes_ = 0;
};

// The arguments are a batch's file offset and its payload, which is valid during the call.
using BatchVisitor = absl::FunctionRef<absl::Status(uint64_t, Bytes)>;
// Fills the buffer from the given file offset.
using FileReader = absl::FunctionRef<absl::Status(uint64_t, MutableBytes)>;

// The part of a file that holds batches.
struct BatchRange {
  uint64_t first_offset = 0;
  uint64_t file_bytes = 0;
  uint64_t alignment = 0;
  bool was_erased = false;  // The batches were written over zeros, so a torn one has further zero sectors.
};

// Visits the consecutive intact batches of `range`, and advances `cursor` past them. Ignores a torn
// last batch. Fails with DataLoss on damage that no torn write can cause.
absl::Status parse_batches(FileReader read_file, const BatchRange& range, BatchCursor& cursor,
                           BatchVisitor visit_batch);

// Visits the entries of a batch's payload. Fails with FailedPrecondition if one is malformed: the payload's
// checksum is valid, so another build wrote it.
absl::Status parse_entries(Bytes payload, absl::FunctionRef<absl::Status(const LogEntry&)> visit_entry);

// Visits the entries of batches that are held in memory. `content` may be arbitrary bytes.
absl::Status parse_log(Bytes content, BatchCursor cursor, size_t alignment,
                       absl::FunctionRef<absl::Status(const LogEntry&)> visit_entry);

}  // namespace batchstore::storage
