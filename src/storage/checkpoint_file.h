// Writes and reads the checkpoint, which replaces all log entries before a position. Every call blocks.
// See docs/formats/checkpoint.md.
#pragma once

#include "storage/log_format.h"
#include "storage/store_directory.h"

namespace batchstore::storage {

// Covers the checkpoint, the log and the symbol files.
inline constexpr uint32_t kStoreFormatVersion = 2;

struct CheckpointInfo {
  uint32_t format_version = 0;
  LogStart log_start;
};

// Writes the file `temporary_name`, makes the directory durable, and then replaces the checkpoint atomically
// and durably.
absl::Status write_checkpoint(const StoreDirectory& directory, const std::string& temporary_name,
                              std::vector<Batch> batches, const LogStart& log_start);

// Changes the checkpoint's LogStart::batch_alignment from 0, atomically and durably.
absl::Status enable_log(const StoreDirectory& directory, const LogStart& log_start);

// Visits all batches of the checkpoint. Fails with NotFound if there is none, with DataLoss on any damage,
// and with FailedPrecondition if the format version is unknown.
absl::StatusOr<CheckpointInfo> read_checkpoint(const StoreDirectory& directory, BatchVisitor visit_batch);

}  // namespace batchstore::storage
