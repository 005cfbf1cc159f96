#include "metadata/snapshot_edit.h"

#include <algorithm>
#include <set>

#include "protocol/row_values.h"

namespace batchstore {
namespace {

// The cluster completes the restore by itself, so the client tries again.
CatalogReply refuse_during_restore(const Catalog& catalog, const TableSpec& table) {
  return refuse_change(ReplyCode::kVersionMismatch, R"(table "{}" is being restored from snapshot "{}")",
                       table.name, catalog.find_table(table.restore_source_id)->name);
}

CatalogReply check_distinct(std::span<const NamedSnapshot> snapshots) {
  std::set<TableId> table_ids;
  std::set<std::string> names;
  for (const NamedSnapshot& snapshot : snapshots) {
    if (!table_ids.insert(snapshot.table.id).second)
      return refuse_change(ReplyCode::kInvalidArgument, "table \"{}\" is given twice", snapshot.table.name);
    if (!names.insert(snapshot.name).second)
      return refuse_change(ReplyCode::kInvalidArgument, "snapshot \"{}\" is given twice", snapshot.name);
  }
  return {};
}

CatalogReply check_new_snapshot(const Catalog& catalog, const TableSpec& table, const std::string& name,
                                bool is_temporary) {
  if (table.is_snapshot() || table.parent_id != 0) {
    return refuse_change(
        ReplyCode::kInvalidArgument, "cannot take snapshot \"{}\" of {}", name,
        table.is_snapshot() ? "a snapshot" : "an optimizer state; its table's snapshots include it");
  }
  if (const absl::Status status = validate_table(name, table.options); !status.ok())
    return refuse_change(ReplyCode::kInvalidArgument, "{}", std::string(status.message()));
  for (const TableSpec& other : catalog.tables) {
    if (other.name == name && (is_published(other.state) || !other.is_snapshot()))
      return refuse_change(ReplyCode::kAlreadyExists, "table \"{}\" already exists", name);
    if (other.name == table.name && other.id != table.id && !is_temporary) {
      return refuse_change(ReplyCode::kInvalidArgument,
                           R"(cannot take snapshot "{}", because an import is replacing table "{}")", name,
                           table.name);
    }
  }
  return table.restore_source_id == 0 ? CatalogReply{} : refuse_during_restore(catalog, table);
}

CatalogReply create_snapshot(Catalog& catalog, const NamedSnapshot& request, const CreateSnapshots& command) {
  const TableSpec* table = find_referenced_table(catalog, request.table);
  if (table == nullptr || !is_published(table->state))
    return refuse_change(ReplyCode::kUnknownTable, "the table of snapshot \"{}\" was dropped", request.name);
  if (CatalogReply reply = check_new_snapshot(catalog, *table, request.name, command.lease_milliseconds != 0);
      reply.code != ReplyCode::kOk)
    return reply;
  std::vector<TableSpec> snapshots;
  std::ranges::copy_if(catalog.tables, std::back_inserter(snapshots), [&](const TableSpec& other) {
    return other.id == request.table.id || other.parent_id == request.table.id;
  });
  if (catalog.tables.size() + snapshots.size() > kMaxTableCount) {
    return refuse_change(ReplyCode::kInvalidArgument,
                         "the cluster has its maximum of {} tables and snapshots", kMaxTableCount);
  }
  std::erase_if(catalog.tables, [&](const TableSpec& other) { return other.name == request.name; });
  for (TableSpec& snapshot : snapshots) {  // The table precedes its optimizer states.
    snapshot.placement_id = snapshot.get_placement_id();
    snapshot.source_id = std::exchange(snapshot.id, catalog.next_table_id++);
    snapshot.state = TableState::kCutting;
    snapshot.origin_id = 0;
    snapshot.migration_peer = command.migration_destination;
    if (command.migration_destination != 0)
      snapshot.migration_role =
          command.pauses_writes ? MigrationRole::kPausingSnapshot : MigrationRole::kSnapshot;
    if (snapshot.parent_id == 0) {
      snapshot.name = request.name;
      snapshot.creation_id = request.creation_id;
      snapshot.lease_milliseconds = command.lease_milliseconds;
    } else {
      snapshot.parent_id = snapshots.front().id;
      snapshot.creation_id = mix_bits(request.creation_id + snapshot.id) | 1U;
    }
    catalog.tables.push_back(snapshot);
  }
  return {};
}

void begin_restore(const Catalog& catalog, TableSpec& table, TableId source_id) {
  if (table.restore_source_id != 0 && table.superseded_incarnation == 0)
    table.superseded_incarnation = table.incarnation;
  table.restore_source_id = source_id;
  table.incarnation = catalog.generation + 1;
}

// Gives the optimizer states of the table their snapshots as restore sources. One that the snapshot lacks is
// dropped, as is a newer snapshot that is not published.
void begin_state_restores(Catalog& catalog, TableId table_id, TableId snapshot_id) {
  for (TableSpec& state : catalog.tables) {
    if (state.parent_id != table_id) continue;
    const auto source = std::ranges::find_if(catalog.tables, [&](const TableSpec& other) {
      return other.parent_id == snapshot_id && other.source_id == state.id;
    });
    begin_restore(catalog, state, source == catalog.tables.end() ? 0 : source->id);
  }
  std::erase_if(catalog.tables, [&](const TableSpec& other) {
    return (other.parent_id == table_id && other.restore_source_id == 0) ||
           (other.source_id == table_id && other.id > snapshot_id);
  });
}

CatalogReply restore_snapshot(Catalog& catalog, const NamedSnapshot& request) {
  TableSpec* table = find_referenced_table(catalog, request.table);
  if (table == nullptr)
    return refuse_change(ReplyCode::kUnknownTable, "table \"{}\" was dropped", request.table.name);
  const auto snapshot = std::ranges::find_if(catalog.tables, [&](const TableSpec& other) {
    return other.name == request.name && other.parent_id == 0 && is_published(other.state);
  });
  if (snapshot == catalog.tables.end())
    return refuse_change(ReplyCode::kUnknownTable, "snapshot \"{}\" does not exist", request.name);
  if (snapshot->source_id != table->id || snapshot->is_temporary()) {
    return refuse_change(ReplyCode::kInvalidArgument, R"("{}" is not a snapshot of table "{}")", request.name,
                         table->name);
  }
  for (const TableSpec& other : catalog.tables) {
    if (other.source_id != table->id || other.id <= snapshot->id || !is_published(other.state)) continue;
    if (other.is_temporary()) {
      return refuse_change(ReplyCode::kInvalidArgument,
                           R"(table "{}" is being exported; wait for that, or drop "{}" to cancel it)",
                           table->name, other.name);
    }
    return refuse_change(ReplyCode::kInvalidArgument,
                         R"(only the newest snapshot of table "{}" can be restored; drop "{}" first)",
                         table->name, other.name);
  }
  begin_restore(catalog, *table, snapshot->id);
  begin_state_restores(catalog, table->id, snapshot->id);
  return {};
}

void abandon_incomplete_operations(const Catalog& previous, Catalog& catalog) {
  for (const TableSpec& removed : previous.tables) {
    if (is_published(removed.state) || !removed.is_snapshot() || catalog.find_table(removed.id) != nullptr)
      continue;
    std::erase_if(catalog.tables, [&](const TableSpec& table) {
      return table.id < previous.next_table_id && table.get_pending_generation() == removed.generation;
    });
  }
}

}  // namespace

TableSpec* find_referenced_table(Catalog& catalog, const TableReference& reference) {
  const auto table = std::ranges::find(catalog.tables, reference.id, &TableSpec::id);
  if (table == catalog.tables.end() || table->creation_id != reference.creation_id) return nullptr;
  // An entry that has moved outlives a drop of its successor. Only the end of its lease refers to it as such.
  return table->has_moved() && reference.origin_id != 0 ? nullptr : &*table;
}

void erase_table(Catalog& catalog, TableId id) {
  std::erase_if(catalog.tables,
                [&](const TableSpec& table) { return table.id == id || table.parent_id == id; });
}

CatalogReply create_snapshots(Catalog& catalog, const CreateSnapshots& command) {
  CatalogReply reply = check_distinct(command.snapshots);
  for (const NamedSnapshot& snapshot : command.snapshots) {
    if (reply.code == ReplyCode::kOk) reply = create_snapshot(catalog, snapshot, command);
  }
  return reply;
}

CatalogReply restore_snapshots(Catalog& catalog, const RestoreSnapshots& command) {
  CatalogReply reply = check_distinct(command.snapshots);
  for (const NamedSnapshot& snapshot : command.snapshots) {
    if (reply.code == ReplyCode::kOk) reply = restore_snapshot(catalog, snapshot);
  }
  return reply;
}

CatalogReply check_snapshot_references(const Catalog& previous, Catalog& catalog) {
  const auto is_removed = [&](TableId id) { return id != 0 && catalog.find_table(id) == nullptr; };
  std::vector<TableId> orphan_ids;
  for (const TableSpec& table : catalog.tables) {
    const TableId named_id = table.parent_id != 0 ? table.parent_id : table.id;
    if (is_removed(table.restore_source_id))
      return refuse_during_restore(previous, *previous.find_table(named_id));
    if (!is_removed(table.source_id) && !is_removed(table.parent_id)) continue;
    if (is_published(table.state) && !is_removed(table.parent_id) &&
        !previous.find_table(named_id)->is_temporary()) {
      const TableSpec& snapshot = *previous.find_table(named_id);
      return refuse_change(ReplyCode::kInvalidArgument,
                           R"(snapshot "{}" shares the rows{} of table "{}"; drop the snapshot first)",
                           snapshot.name, table.parent_id != 0 ? " and the optimizer state" : "",
                           previous.find_table(snapshot.source_id)->name);
    }
    orphan_ids.push_back(named_id);
  }
  for (const TableId id : orphan_ids) erase_table(catalog, id);
  abandon_incomplete_operations(previous, catalog);
  return {};
}

}  // namespace batchstore
