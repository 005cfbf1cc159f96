// Creates a table from the files of a backup.
#pragma once

#include "tensor_file/table_transfer.h"

namespace batchstore {

// The part of import_files that handles backups.
Result<Table> restore_backup(const Client& client, const std::string& name,
                             std::span<const std::filesystem::path> paths, const ImportOptions& options);

}  // namespace batchstore
