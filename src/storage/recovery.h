// Creates, recovers and erases a store's directory. Every call blocks.
#pragma once

#include "storage/symbol_files.h"
#include "storage/symbol_index.h"
#include "storage/write_ahead_log.h"

namespace batchstore::storage {

struct RecoveredStore {
  StoreIndex index;
  LogFiles log_files;
  uint64_t log_salt = 0;
  uint64_t record_bytes = 0;              // Of all replayed records.
  std::vector<std::string> orphan_files;  // Symbol files of no table.
};

// Replays the checkpoint and the log, or creates them. Writes all that it replayed to a new checkpoint, so
// that the result is durable and the log starts empty, with `new_salt`, which must be random.
absl::StatusOr<RecoveredStore> recover_store(FileSystem& files, SymbolFiles& symbol_files,
                                             StoreObserver& observer, uint64_t new_salt);

// Atomically empties the store: after a crash it is intact or empty.
absl::Status erase_store(FileSystem& files);

}  // namespace batchstore::storage
