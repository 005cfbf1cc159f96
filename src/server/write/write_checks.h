// Whether this server can accept a write. Each check returns kOk or the code of the refusal.
#pragma once

#include "server/server_context.h"

namespace batchstore {

RowKey get_row_key(const TableEntry& table, uint64_t row);

// Is repeated when a queued write is applied, since a restore or a rename may have come between.
ReplyCode check_table_version(const TableSpec& table, const WriteOperation& operation);
ReplyCode check_operation(const ServerContext& context, const WriteOperation& operation);
// Requires that `operation` has passed. Includes check_row.
ReplyCode check_write(const ServerContext& context, const WriteOperation& operation, const RowWrite& write);
// The conditions that can change while a write is queued.
ReplyCode check_row(const ServerContext& context, const RowKey& key);

}  // namespace batchstore
