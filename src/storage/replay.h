// Replays a store's checkpoint and log.
#pragma once

#include "storage/store_index.h"
#include "storage/symbol_files.h"

namespace batchstore::storage {

// Rebuilds `index`, passes the caller's records to `replay_record`, and makes the logged symbols durable in
// their files. Blocks. Fails with DataLoss if a file is missing, or the checkpoint or log is damaged. It can
// be repeated after any failure, for example once that file is restored.
absl::Status replay_store(const StoreDirectory& directory, SymbolFiles& symbol_files, StoreIndex& index,
                          absl::FunctionRef<void(Bytes)> replay_record);

}  // namespace batchstore::storage
