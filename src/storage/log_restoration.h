// Keeps an open log file in the directory, where the next start needs it.
#pragma once

#include "storage/store_directory.h"

namespace batchstore::storage {

// If `name` was deleted, copies `file` to a new file of that name, durably, and replaces `file` by it. Fails
// if `name` refers to another file, which it does not change. Blocks.
absl::Status restore_log_if_deleted(const StoreDirectory& directory, const std::string& name,
                                    std::shared_ptr<File>& file);

}  // namespace batchstore::storage
