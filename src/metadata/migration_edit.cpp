#include "metadata/migration_edit.h"

#include <algorithm>

#include "common/check.h"
#include "metadata/snapshot_edit.h"
#include "placement/placement.h"

namespace batchstore {
namespace {

bool is_round_snapshot(const TableSpec& table) {
  return table.migration_role == MigrationRole::kSnapshot ||
         table.migration_role == MigrationRole::kPausingSnapshot;
}

bool is_in_family(const TableSpec& table, TableId id) { return table.id == id || table.parent_id == id; }

bool is_copying(const Catalog& catalog, TableId destination_id, TableId source_id) {
  const TableSpec* destination = catalog.find_table(destination_id);
  return destination != nullptr && destination->migration_role == MigrationRole::kDestination &&
         destination->migration_peer == source_id && destination->state == TableState::kImporting;
}

CatalogReply refuse_ended_migration() {
  return refuse_change(ReplyCode::kUnknownTable, "the migration or its pause has ended");
}

// The pause began with a final cut, and has lasted since.
bool is_complete_pause(const TableSpec& snapshot, TableId destination_id) {
  return snapshot.migration_role == MigrationRole::kPausingSnapshot &&
         snapshot.migration_peer == destination_id && is_published(snapshot.state);
}

bool is_destination_valid(const Catalog& previous, const Catalog& catalog, const TableSpec& destination) {
  const TableId source_id = destination.migration_peer;
  const auto has_changed = [&](const Catalog& other) {
    return [&](const TableSpec& table) {
      if (!is_in_family(table, source_id)) return false;
      const TableSpec* entry = other.find_table(table.id);
      return entry == nullptr || *entry != table;
    };
  };
  const auto is_pause = [&](const TableSpec& table) { return is_complete_pause(table, destination.id); };
  return std::ranges::none_of(previous.tables, has_changed(catalog)) &&
         std::ranges::none_of(catalog.tables, has_changed(previous)) &&
         find_named_snapshot(catalog.tables, source_id) == nullptr &&
         (destination.state == TableState::kImporting || std::ranges::any_of(catalog.tables, is_pause));
}

// The destination takes the source's name and identity. The source stays, to answer the retries of its
// writes, and so do its snapshots: without their final cuts, a recovery could commit a write that the copy
// lacks.
void switch_tables(Catalog& catalog, TableId destination_id) {
  BATCHSTORE_PROBE("migration.switched");
  for (TableSpec& table : catalog.tables) {
    if (is_round_snapshot(table) && table.migration_peer == destination_id)
      table.migration_role = MigrationRole::kSnapshot;
    if (!is_in_family(table, destination_id)) continue;
    TableSpec& source = *std::ranges::find(catalog.tables, table.migration_peer, &TableSpec::id);
    table.state = TableState::kImported;
    table.name = std::exchange(source.name, {});
    table.origin_id = source.get_origin_id();
    table.migration_role = MigrationRole::kNone;
    table.migration_peer = 0;
    source.migration_role = MigrationRole::kSwitching;
    source.migration_peer = table.id;
    source.lease_milliseconds = kOperationLeaseDuration / std::chrono::milliseconds(1);
  }
}

}  // namespace

CatalogReply begin_migration(Catalog& catalog, const TableSpec& table, const MigrationTarget& target,
                             uint64_t creation_id) {
  if (table.is_snapshot())
    return refuse_change(ReplyCode::kInvalidArgument, "a snapshot stays with its table");
  // Its new destination would take writes while the groups that it has left may still serve lookups.
  const auto is_switching = [&](const TableSpec& other) {
    return other.migration_role == MigrationRole::kSwitching && other.migration_peer == table.id;
  };
  if (std::ranges::any_of(catalog.tables, is_switching))
    return refuse_change(ReplyCode::kVersionMismatch, "its last migration has not ended");
  const auto uses_target = [&](const TableExtent& extent) { return extent.lane_groups == target.groups; };
  TableSpec base = table;
  base.extents.clear();
  if (base.list_groups() == target.groups && std::ranges::all_of(table.extents, uses_target))
    return refuse_change(ReplyCode::kAlreadyExists, "the table is on all groups of that pool");
  if (const TableSpec* snapshot = find_named_snapshot(catalog.tables, table.id)) {
    return refuse_change(ReplyCode::kInvalidArgument,
                         "snapshot \"{}\" shares its rows, and cannot move; drop the snapshot first",
                         snapshot->name);
  }
  std::vector<TableSpec> sources;
  std::ranges::copy_if(catalog.tables, std::back_inserter(sources),
                       [&](const TableSpec& other) { return is_in_family(other, table.id); });
  std::erase_if(catalog.tables, [&](const TableSpec& other) {
    return other.migration_role == MigrationRole::kDestination &&
           std::ranges::count(sources, other.migration_peer, &TableSpec::id) != 0;
  });
  // A destination, and the snapshots of two rounds.
  if (catalog.tables.size() + 3 * sources.size() > kMaxTableCount) {
    return refuse_change(ReplyCode::kInvalidArgument,
                         "it needs {} of the cluster's {} tables and snapshots, but {} are in use",
                         3 * sources.size(), kMaxTableCount, catalog.tables.size());
  }
  const TableId destination_id = catalog.next_table_id;
  std::vector<GroupId> shard_groups = assign_shards(destination_id, target.groups.size());
  for (GroupId& group : shard_groups) group = target.groups[group];
  for (const TableSpec& source : sources) {  // The table precedes its optimizer states.
    const bool is_state = source.parent_id != 0;
    catalog.tables.push_back({.id = catalog.next_table_id++,
                              .state = TableState::kImporting,
                              .options = source.options,
                              .shard_groups = shard_groups,
                              .creation_id = is_state ? mix_bits(creation_id + source.id) | 1U : creation_id,
                              .placement_id = destination_id,
                              .parent_id = is_state ? destination_id : 0,
                              .optimizer = source.optimizer,
                              .incarnation = source.incarnation,
                              .pool = target.pool,
                              .pool_name = target.pool_name,
                              .migration_role = MigrationRole::kDestination,
                              .migration_peer = source.id,
                              .imported_row_count = source.count_imported_rows(),
                              .expected_key_count = source.expected_key_count,
                              .imported_key_count = source.imported_key_count,
                              .index_page_counts = source.index_page_counts});
  }
  return {};
}

CatalogReply check_migration_round(const Catalog& catalog, const CreateSnapshots& command) {
  if (command.migration_destination == 0) return {};
  return command.snapshots.size() == 1 && command.lease_milliseconds != 0 &&
                 is_copying(catalog, command.migration_destination, command.snapshots.front().table.id)
             ? CatalogReply{}
             : refuse_ended_migration();
}

CatalogReply continue_migration(Catalog& catalog, const ContinueMigration& command) {
  if (!is_copying(catalog, command.destination, command.table.id)) return refuse_ended_migration();
  const bool has_snapshot = catalog.find_table(command.snapshot) != nullptr;
  const auto is_own = [&](const TableSpec& table) {
    return is_round_snapshot(table) && table.migration_peer == command.destination;
  };
  std::erase_if(catalog.tables, [&](const TableSpec& table) {
    return is_own(table) && (has_snapshot ? !is_in_family(table, command.snapshot)
                                          : table.migration_role == MigrationRole::kPausingSnapshot);
  });
  for (TableSpec& table : catalog.tables) {
    if (is_own(table)) table.migration_role = MigrationRole::kSnapshot;
  }
  return {};
}

CatalogReply seal_migration(Catalog& catalog, const SealMigration& command) {
  const TableSpec* destination = find_referenced_table(catalog, command.table);
  if (destination == nullptr) return refuse_ended_migration();
  if (destination->state != TableState::kImporting) return {};
  const TableSpec* snapshot = catalog.find_table(command.snapshot);
  if (snapshot == nullptr || !is_complete_pause(*snapshot, destination->id) || command.min_epoch == 0)
    return refuse_ended_migration();
  for (TableSpec& table : catalog.tables) {
    if (!is_in_family(table, command.table.id)) continue;
    table.state = TableState::kSealed;
    table.min_epoch = command.min_epoch;
  }
  return {};
}

bool advance_migration(Catalog& catalog, uint64_t generation) {
  bool has_advanced = false;
  for (TableSpec& table : catalog.tables) {
    if (table.get_pending_generation() != generation) continue;
    if (table.migration_role == MigrationRole::kDestination) {
      switch_tables(catalog, table.id);
      return true;
    }
    if (table.migration_role != MigrationRole::kSwitching) continue;
    table.migration_role = MigrationRole::kMoved;
    has_advanced = true;
  }
  return has_advanced;
}

void abandon_broken_migrations(const Catalog& previous, Catalog& catalog) {
  std::vector<TableId> ids;
  for (const TableSpec& table : catalog.tables) {
    if (table.migration_role == MigrationRole::kDestination && table.parent_id == 0 &&
        !is_destination_valid(previous, catalog, table))
      ids.push_back(table.id);
  }
  for (const TableId id : std::exchange(ids, {})) erase_table(catalog, id);
  for (const TableSpec& table : catalog.tables) {
    if (is_round_snapshot(table) && catalog.find_table(table.migration_peer) == nullptr &&
        !catalog.find_table(table.source_id)->has_moved())
      ids.push_back(table.id);
  }
  for (const TableId id : ids) erase_table(catalog, id);
}

}  // namespace batchstore
