// Replays a store's checkpoint and log.
#pragma once

#include "storage/store_index.h"
#include "storage/symbol_files.h"

namespace batchstore::storage {

// Passes the caller's records to `replay_record`, and changes no file. Blocks. Fails with DataLoss if a file
// is missing, or the checkpoint or log is damaged or unreadable.
absl::Status replay_records(const StoreDirectory& directory, absl::FunctionRef<void(Bytes)> replay_record);

// Rebuilds `index`, writes the logged symbols to their files, and returns those that found no space. Blocks,
// and can be repeated after any failure. Call it only after replay_records has succeeded: a part of the log
// would overwrite newer symbols.
absl::StatusOr<LoggedBatch> replay_store(const StoreDirectory& directory, SymbolFiles& symbol_files,
                                         StoreIndex& index);

}  // namespace batchstore::storage
