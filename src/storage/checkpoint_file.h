// Writes and reads the checkpoint, which replaces all log entries before a position. Every call blocks.
// See docs/formats/checkpoint.md.
#pragma once

#include "storage/deferred_writes.h"
#include "storage/log_format.h"
#include "storage/store_directory.h"
#include "storage/store_index.h"

namespace batchstore::storage {

// Covers the checkpoint, the log and the symbol files.
inline constexpr uint32_t kStoreFormatVersion = 3;

struct CheckpointInfo {
  uint32_t format_version = 0;
  LogStart log_start;
};

// The content of a checkpoint.
struct CapturedState {
  RecordSource emit_records;
  StoreIndex index;
  uint64_t pending_bytes = 0;  // From StoreObserver::get_pending_bytes.
};

struct CheckpointSize {
  uint64_t total_bytes = 0;
  uint64_t pending_bytes = 0;  // The part of them that CapturedState::pending_bytes covers.
};

// Opens `temporary_name` as `file`, writes it and syncs it. Holds one batch in memory at a time. Empties
// `state` after the last step that needs space.
absl::StatusOr<CheckpointSize> write_checkpoint(const StoreDirectory& directory,
                                                const std::string& temporary_name, CapturedState& state,
                                                const DeferredWrites& deferred_writes,
                                                const LogStart& log_start, std::shared_ptr<File>& file);

// Makes the directory durable, and then replaces the checkpoint by `file`, atomically and durably. If
// `temporary_name` was deleted, replaces both the checkpoint and `file` by a copy of `file`.
absl::Status install_checkpoint(const StoreDirectory& directory, const std::string& temporary_name,
                                std::shared_ptr<File>& file);

// Changes the LogStart::batch_alignment of the checkpoint `file` from 0, atomically and durably.
absl::Status enable_log(const StoreDirectory& directory, File& file, const LogStart& log_start);

// Visits all batches of the checkpoint. Fails with NotFound if there is none, with DataLoss on any damage,
// and with FailedPrecondition if the format version is unknown.
absl::StatusOr<CheckpointInfo> read_checkpoint(const StoreDirectory& directory, BatchVisitor visit_batch);

}  // namespace batchstore::storage
