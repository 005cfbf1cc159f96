// The catalog changes that create and restore snapshots. Pure. See docs/snapshots.md.
#pragma once

#include <fmt/core.h>

#include "protocol/catalog_messages.h"

namespace batchstore {

template <typename... Arguments>
CatalogReply refuse_change(ReplyCode code, fmt::format_string<Arguments...> format,
                           Arguments&&... arguments) {
  return {.code = code, .cause = fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns nullptr if the table is gone.
TableSpec* find_referenced_table(Catalog& catalog, const TableReference& reference);
// Erases its optimizer states too.
void erase_table(Catalog& catalog, TableId id);

// After a refusal, the caller must discard `catalog`.
CatalogReply create_snapshots(Catalog& catalog, const CreateSnapshots& command);
CatalogReply restore_snapshots(Catalog& catalog, const RestoreSnapshots& command);

// Refuses a change from `previous` that removes a table with permanent snapshots, or a snapshot that is being
// restored. Otherwise removes the other snapshots and the optimizer states that have lost their table, and
// the unpublished snapshots whose operation has lost one.
CatalogReply check_snapshot_references(const Catalog& previous, Catalog& catalog);

}  // namespace batchstore
