// The catalog changes of a migration. Pure. See docs/migration.md.
#pragma once

#include "protocol/catalog_messages.h"

namespace batchstore {

struct MigrationTarget {
  uint32_t pool = 0;
  std::string pool_name;        // As in TableSpec.
  std::vector<GroupId> groups;  // Ascending, and not empty.
};

// After a refusal, the caller must discard `catalog`. `table` is a published table, and no element of
// `catalog`.
CatalogReply begin_migration(Catalog& catalog, const TableSpec& table, const MigrationTarget& target,
                             uint64_t creation_id);
// Refuses the snapshots of a round unless their migration is still copying.
CatalogReply check_migration_round(const Catalog& catalog, const CreateSnapshots& command);
CatalogReply continue_migration(Catalog& catalog, const ContinueMigration& command);
CatalogReply seal_migration(Catalog& catalog, const SealMigration& command);
// Takes the next step of the migration whose entries have the get_pending_generation() `generation`, if any.
// Returns whether there was one.
bool advance_migration(Catalog& catalog, uint64_t generation);

// Drops the destinations that the change from `previous` has made useless, and the snapshots of their rounds.
void abandon_broken_migrations(const Catalog& previous, Catalog& catalog);

}  // namespace batchstore
