#include "metadata/snapshot_edit.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/row_values.h"

namespace batchstore {
namespace {

template <typename... Arguments>
CatalogReply refuse_change(ReplyCode code, fmt::format_string<Arguments...> format,
                           Arguments&&... arguments) {
  return {.code = code, .cause = fmt::format(format, std::forward<Arguments>(arguments)...)};
}

const TableSpec* find_spec(const Catalog& catalog, TableId id) {
  const auto table = std::ranges::find(catalog.tables, id, &TableSpec::id);
  return table == catalog.tables.end() ? nullptr : &*table;
}

CatalogReply refuse_during_restore(const Catalog& catalog, const TableSpec& table) {
  return refuse_change(
      ReplyCode::kInvalidArgument,
      "table \"{}\" is being restored from snapshot \"{}\"; if that was interrupted, repeat it first",
      table.name, find_spec(catalog, table.restore_source_id)->name);
}

// Gives the optimizer states of `table` their snapshots as restore sources. One that `snapshot` lacks is
// dropped.
void begin_state_restores(Catalog& catalog, const TableSpec& table, const TableSpec& snapshot) {
  for (TableSpec& state : catalog.tables) {
    if (state.parent_id != table.id) continue;
    const auto source = std::ranges::find_if(catalog.tables, [&](const TableSpec& other) {
      return other.parent_id == snapshot.id && other.source_id == state.id;
    });
    state.restore_source_id = source == catalog.tables.end() ? 0 : source->id;
    state.restore_generation = table.restore_generation;
  }
  std::erase_if(catalog.tables, [id = table.id](const TableSpec& state) {
    return state.parent_id == id && state.restore_source_id == 0;
  });
}

}  // namespace

CatalogReply create_snapshot(Catalog& catalog, const TableSpec& request) {
  const TableSpec* table = find_spec(catalog, request.id);
  if (table == nullptr || !is_same_table(*table, request) || !is_published(table->state)) {
    return refuse_change(ReplyCode::kUnknownTable, "the table of snapshot \"{}\" was dropped", request.name);
  }
  if (table->is_snapshot() || table->parent_id != 0) {
    return refuse_change(
        ReplyCode::kInvalidArgument, "cannot take snapshot \"{}\" of {}", request.name,
        table->is_snapshot() ? "a snapshot" : "an optimizer state; its table's snapshots include it");
  }
  if (const absl::Status status = validate_table(request.name, table->options); !status.ok()) {
    return refuse_change(ReplyCode::kInvalidArgument, "{}", std::string(status.message()));
  }
  if (table->restore_source_id != 0) return refuse_during_restore(catalog, *table);
  std::vector<TableSpec> snapshots;
  for (const TableSpec& other : catalog.tables) {
    if (other.name == request.name && (is_published(other.state) || !other.is_snapshot())) {
      return refuse_change(ReplyCode::kAlreadyExists, "table \"{}\" already exists", request.name);
    }
    if (other.id == request.id || other.parent_id == request.id) snapshots.push_back(other);
  }
  if (catalog.tables.size() + snapshots.size() > kMaxTableCount) {
    return refuse_change(ReplyCode::kInvalidArgument,
                         "the cluster has its maximum of {} tables and snapshots", kMaxTableCount);
  }
  std::erase_if(catalog.tables, [&](const TableSpec& other) { return other.name == request.name; });
  for (TableSpec& snapshot : snapshots) {  // The table precedes its optimizer states.
    snapshot.placement_id = snapshot.get_placement_id();
    snapshot.source_id = std::exchange(snapshot.id, catalog.next_table_id++);
    snapshot.creation_id =
        mix_bits(snapshot.creation_id + catalog.get_version().change_id + snapshot.id) | 1U;
    snapshot.state = TableState::kCutting;
    if (snapshot.parent_id == 0) {
      snapshot.name = request.name;
      snapshot.lease_milliseconds = request.lease_milliseconds;
      snapshot.lease_states = request.lease_states;
    } else {
      snapshot.parent_id = snapshots.front().id;
    }
    catalog.tables.push_back(snapshot);
  }
  ++catalog.generation;
  return {};
}

CatalogReply advance_snapshot(Catalog& catalog, const TableSpec& snapshot, CatalogAction action) {
  const bool is_seal = action == CatalogAction::kSeal;
  if (snapshot.state != (is_seal ? TableState::kCutting : TableState::kCut)) return {};
  for (TableSpec& other : catalog.tables) {
    if (other.id != snapshot.id && other.parent_id != snapshot.id) continue;
    other.state = is_seal ? TableState::kCut : find_spec(catalog, other.source_id)->state;
  }
  ++catalog.generation;
  return {};
}

CatalogReply begin_restore(Catalog& catalog, const TableSpec& request) {
  const auto table = std::ranges::find_if(
      catalog.tables, [&](const TableSpec& other) { return is_same_table(other, request); });
  const auto snapshot = std::ranges::find_if(catalog.tables, [&](const TableSpec& other) {
    return other.name == request.name && other.parent_id == 0 && is_published(other.state);
  });
  if (table == catalog.tables.end()) return refuse_change(ReplyCode::kUnknownTable, "the table was dropped");
  if (snapshot == catalog.tables.end()) {
    return refuse_change(ReplyCode::kUnknownTable, "snapshot \"{}\" does not exist", request.name);
  }
  if (snapshot->source_id != table->id || snapshot->is_temporary()) {
    return refuse_change(ReplyCode::kInvalidArgument, "\"{}\" is not a snapshot of table \"{}\"",
                         request.name, table->name);
  }
  for (const TableSpec& other : catalog.tables) {
    if (other.source_id != table->id || other.id <= snapshot->id) continue;
    if (other.is_temporary()) {
      return refuse_change(ReplyCode::kInvalidArgument,
                           "table \"{}\" is being exported; wait for that, or drop \"{}\" to cancel it",
                           table->name, other.name);
    }
    return refuse_change(ReplyCode::kInvalidArgument,
                         "only the newest snapshot of table \"{}\" can be restored; drop \"{}\" first",
                         table->name, other.name);
  }
  table->restore_source_id = snapshot->id;
  table->restore_generation = ++catalog.generation;
  begin_state_restores(catalog, *table, *snapshot);
  return {};
}

CatalogReply finish_restore(Catalog& catalog, const TableSpec& request) {
  for (TableSpec& table : catalog.tables) {
    if (table.restore_source_id == 0 || table.restore_generation != request.restore_generation) continue;
    table.restore_source_id = 0;
    ++catalog.generation;
  }
  return {};
}

CatalogReply update_lease(Catalog& catalog, const TableSpec& request) {
  const auto snapshot = std::ranges::find_if(
      catalog.tables, [&](const TableSpec& other) { return is_same_table(other, request); });
  if (snapshot == catalog.tables.end()) return {};
  if (!snapshot->is_temporary() || snapshot->lease_states.size() != request.lease_states.size()) {
    return refuse_change(ReplyCode::kInvalidArgument, "\"{}\" is not a temporary snapshot with {} parts",
                         snapshot->name, request.lease_states.size());
  }
  std::vector<LeaseState> states = request.lease_states;
  std::ranges::transform(states, snapshot->lease_states, states.begin(), std::ranges::max);
  // Of the parts that renew one generation, only the first changes the catalog.
  if (states == snapshot->lease_states && request.generation != snapshot->generation) return {};
  snapshot->lease_states = states;
  snapshot->generation = ++catalog.generation;
  if (std::ranges::count(states, LeaseState::kHeld) == 0) catalog.tables.erase(snapshot);
  return {};
}

CatalogReply check_snapshot_references(const Catalog& previous, Catalog& catalog) {
  const auto is_removed = [&](TableId id) { return id != 0 && find_spec(catalog, id) == nullptr; };
  std::vector<TableId> orphan_ids;
  for (const TableSpec& table : catalog.tables) {
    const TableId named_id = table.parent_id != 0 ? table.parent_id : table.id;
    if (is_removed(table.restore_source_id))
      return refuse_during_restore(previous, *find_spec(previous, named_id));
    if (!is_removed(table.source_id) && !is_removed(table.parent_id)) continue;
    if (is_published(table.state) && !is_removed(table.parent_id) &&
        !find_spec(previous, named_id)->is_temporary()) {
      const TableSpec& snapshot = *find_spec(previous, named_id);
      return refuse_change(ReplyCode::kInvalidArgument,
                           "snapshot \"{}\" shares the rows{} of table \"{}\"; drop the snapshot first",
                           snapshot.name, table.parent_id != 0 ? " and the optimizer state" : "",
                           find_spec(previous, snapshot.source_id)->name);
    }
    orphan_ids.push_back(named_id);
  }
  for (const TableId id : orphan_ids) {
    std::erase_if(catalog.tables,
                  [id](const TableSpec& table) { return table.id == id || table.parent_id == id; });
  }
  return {};
}

}  // namespace batchstore
