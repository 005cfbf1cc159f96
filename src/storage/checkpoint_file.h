// Writes and reads the checkpoint, which replaces all log entries before a position. Every call blocks.
// See docs/formats/checkpoint.md.
#pragma once

#include "storage/write_ahead_log.h"

namespace batchstore::storage {

// Covers the checkpoint, the log and the symbol files.
inline constexpr uint32_t kStoreFormatVersion = 1;

class CheckpointWriter {
 public:
  // Creates or empties the file `temporary_name`.
  static absl::StatusOr<CheckpointWriter> create(FileSystem& files, const std::string& temporary_name,
                                                 const LogPosition& log_start);

  absl::Status write_batch(Batch batch);
  // Makes the directory durable, and then replaces the checkpoint atomically and durably.
  absl::Status commit();

 private:
  CheckpointWriter(FileSystem& files, std::string name, std::shared_ptr<File> file,
                   const LogPosition& log_start);

  FileSystem& files_;
  std::string name_;
  std::shared_ptr<File> file_;
  LogPosition log_start_;
  BatchCursor cursor_;
  uint64_t file_bytes_ = kBlockBytes;
};

// Visits all batches of a checkpoint and returns where the log continues. Fails with DataLoss on any
// damage, and with FailedPrecondition if the format version is unknown.
absl::StatusOr<LogPosition> read_checkpoint(File& file, BatchVisitor visit_batch);

}  // namespace batchstore::storage
