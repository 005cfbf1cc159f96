// Copies a deleted log or checkpoint file back from its descriptor.
#pragma once

#include "storage/store_directory.h"

namespace batchstore::storage {

// Copies `file` to `temporary_name`, renames the copy to `name` durably, and replaces `file` by it. Starts
// again if the copy is deleted meanwhile. Neither name may refer to `file`. Blocks.
absl::Status restore_file(const StoreDirectory& directory, const std::string& temporary_name,
                          const std::string& name, std::shared_ptr<File>& file);

}  // namespace batchstore::storage
