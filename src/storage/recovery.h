// Finds, recovers or creates the store of a data directory. Every call blocks.
#pragma once

#include "storage/checkpointer.h"

namespace batchstore::storage {

struct RecoveredStore {
  StoreDirectory directory;
  std::unique_ptr<SymbolFiles> symbol_files;
  StoreIndex index;
  LogFiles log_files;
  LogStart log_start;
  // The steps of the open that found no disk space, in order. The log must not be written before they
  // succeed.
  std::deque<Job> remaining_steps;
  std::shared_ptr<LoggedBatch> unwritten_symbols = std::make_shared<LoggedBatch>();  // A step writes them.
  std::shared_ptr<CheckpointSize> checkpoint_size = std::make_shared<CheckpointSize>();  // A step sets it.
  std::vector<std::string> orphan_files;  // Symbol files of no table.
  bool has_other_stores = false;
  bool has_pending_replacement = false;
};

// Implements SymbolStore::open. Writes the state that it replayed to a new checkpoint, so that the result is
// durable and the log starts empty, with `new_salt`, which must be random.
absl::StatusOr<RecoveredStore> recover_store(FileSystem& files, SpaceReserve& reserve,
                                             StoreObserver& observer, const StoreOptions& options,
                                             uint64_t new_salt);

}  // namespace batchstore::storage
