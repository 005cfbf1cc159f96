// Writes the backup of a keyed table. It has keys and rows, and nothing of the table's index.
#pragma once

#include "tensor_file/export_source.h"

namespace batchstore {

// `sources` are the table and then its optimizer states. The progress's total is an estimate until the end.
Status export_keyed_backup(const std::vector<SourceTable>& sources, const std::filesystem::path& path,
                           const ExportOptions& options);

}  // namespace batchstore
