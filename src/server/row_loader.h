// Fetches the committed record of a row for its primary.
#pragma once

#include "server/repairer.h"

namespace batchstore {

// Calls `on_record`, never inline, with the row's verified record, or with an empty buffer if it cannot be
// read now. Uses the server's own symbol if that is the plain row, and a coded read otherwise.
void load_row_record(const ServerContext& context, Repairer& repairer, const TableEntry& table, uint64_t row,
                     absl::AnyInvocable<void(Buffer)> on_record);

}  // namespace batchstore
