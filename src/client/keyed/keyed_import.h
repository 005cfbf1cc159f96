// Turns the keys and rows of an import into a keyed table's stored rows.
#pragma once

#include "batchstore/client.h"
#include "placement/table_spec.h"

namespace batchstore::client {

// Builds the index in memory, with about 9 bytes per key. Replaces source.read_row by the reader of the
// stored rows, and may raise options.row_count. `time` is the default write time. Changes nothing for other
// tables.
Status prepare_keyed_import(TableOptions& options, RowSource& source, ImportPart part, int64_t time);

}  // namespace batchstore::client
