#include "node/paused_tables.h"

namespace batchstore {

absl::flat_hash_set<TableId> list_paused_tables(const Catalog& catalog, const GroupView& view,
                                                uint32_t pool) {
  absl::flat_hash_set<TableId> tables;
  for (const TableSpec& table : catalog.tables) {
    // The destination of a migration takes no write while a group of the source may still serve lookups.
    if (table.migration_role == MigrationRole::kSwitching) tables.insert(table.migration_peer);
    if (table.pool != pool) continue;
    if (table.migration_role == MigrationRole::kDestination && table.state == TableState::kSealed)
      tables.insert(table.id);
    if (table.migration_role == MigrationRole::kPausingSnapshot) tables.insert(table.source_id);
    if (table.is_snapshot() &&
        (table.state == TableState::kCutting || view.find_snapshot_cut(table.id) == nullptr)) {
      tables.insert(table.source_id);
    }
    // No group resumes before all have switched, so no restore keeps a write and discards a later one.
    if (table.restore_source_id != 0 || view.has_pending_restore(table.id)) tables.insert(table.id);
  }
  return tables;
}

}  // namespace batchstore
