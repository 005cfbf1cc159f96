// Tells a defective block from a transient read error.
#pragma once

#include "storage/store_directory.h"

namespace batchstore::storage {

// Like File::read, but fails with DataLoss only if a block keeps failing while the checkpoint or a log file
// is readable. Any other device error may be transient, and is Unavailable.
absl::Status read_and_confirm_errors(const StoreDirectory& directory, File& file, uint64_t offset,
                                     MutableBytes output);

}  // namespace batchstore::storage
