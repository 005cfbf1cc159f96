#include "metadata/catalog_edit.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "metadata/snapshot_edit.h"
#include "placement/placement.h"
#include "placement/state_table.h"
#include "protocol/row_update.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

CatalogReply make_reply(ReplyCode code, std::string cause = {}) { return {0, code, std::move(cause)}; }

CatalogReply make_name_conflict(const std::string& name) {
  return make_reply(ReplyCode::kAlreadyExists, fmt::format("table \"{}\" already exists", name));
}

void erase_table(Catalog& catalog, TableId id) {
  std::erase_if(catalog.tables,
                [&](const TableSpec& table) { return table.id == id || table.parent_id == id; });
}

// Invalidates `owner`, which is an element of `catalog`.
void erase_tables_of_same_name(Catalog& catalog, const TableSpec& owner) {
  std::vector<TableId> ids;
  for (const TableSpec& table : catalog.tables) {
    if (table.name == owner.name && table.id != owner.id) ids.push_back(table.id);
  }
  for (const TableId id : ids) erase_table(catalog, id);
}

CatalogReply add_table(Catalog& catalog, TableSpec table) {
  if (catalog.tables.size() >= kMaxTableCount) {
    return make_reply(ReplyCode::kInvalidArgument,
                      fmt::format("the cluster has its maximum of {} tables", kMaxTableCount));
  }
  table.id = catalog.next_table_id++;
  catalog.tables.push_back(std::move(table));
  ++catalog.generation;
  return make_reply(ReplyCode::kOk);
}

CatalogReply create_table(Catalog& catalog, TableSpec table, uint32_t group_count) {
  if (const absl::Status status = validate_table(table.name, table.options); !status.ok()) {
    return make_reply(ReplyCode::kInvalidArgument, std::string(status.message()));
  }
  if (table.state != TableState::kCreated && table.state != TableState::kImporting) {
    return make_reply(ReplyCode::kInvalidArgument, "a new table must be empty or importing");
  }
  auto& tables = catalog.tables;
  const auto has_name = [&](const TableSpec& other) { return other.name == table.name; };
  for (const TableSpec& existing : tables | std::views::filter(has_name)) {
    if (existing.creation_id == table.creation_id) return make_reply(ReplyCode::kOk);
    if (is_published(existing.state) && (!table.replaces_existing || is_published(table.state)))
      return make_name_conflict(table.name);
  }
  std::erase_if(tables,
                [&](const TableSpec& other) { return has_name(other) && !is_published(other.state); });
  table.shard_groups = assign_shards(catalog.next_table_id, group_count);
  table.placement_id = table.parent_id = 0;
  table.source_id = table.restore_source_id = 0;
  table.lease_milliseconds = 0;
  table.extents.clear();
  return add_table(catalog, std::move(table));
}

CatalogReply create_state_table(Catalog& catalog, const TableSpec& request) {
  const auto parent = std::ranges::find(catalog.tables, request.parent_id, &TableSpec::id);
  if (parent == catalog.tables.end() || !is_published(parent->state) || parent->parent_id != 0) {
    return make_reply(ReplyCode::kUnknownTable, "the table of the optimizer was dropped");
  }
  const auto is_requested = [&](const TableSpec& table) {
    return is_state_table_of(table, *parent, request.optimizer);
  };
  if (std::ranges::any_of(catalog.tables, is_requested)) return make_reply(ReplyCode::kOk);
  if (parent->is_snapshot()) {
    return make_reply(ReplyCode::kUnknownTable, fmt::format("snapshot \"{}\" has no {} state", parent->name,
                                                            get_optimizer_name(request.optimizer)));
  }
  const TableOptions options = get_state_options(parent->options, request.optimizer);
  if (const absl::Status status = validate_table(parent->name, options); !status.ok()) {
    return make_reply(ReplyCode::kInvalidArgument, "optimizer state: " + std::string(status.message()));
  }
  return add_table(catalog, {.options = options,
                             .shard_groups = parent->shard_groups,
                             .creation_id = request.creation_id,
                             .placement_id = parent->get_placement_id(),
                             .parent_id = parent->id,
                             .optimizer = request.optimizer,
                             .extents = parent->extents});
}

CatalogReply advance_import(Catalog& catalog, TableSpec& table, CatalogAction action) {
  const bool is_seal = action == CatalogAction::kSeal;
  if (table.state == (is_seal ? TableState::kImporting : TableState::kSealed)) {
    table.state = is_seal ? TableState::kSealed : TableState::kImported;
    ++catalog.generation;
    if (!is_seal) erase_tables_of_same_name(catalog, table);
    return make_reply(ReplyCode::kOk);
  }
  if (has_imported_rows(table.state)) return make_reply(ReplyCode::kOk);
  return make_reply(ReplyCode::kInvalidArgument, fmt::format("table \"{}\" is not sealed", table.name));
}

CatalogReply resize_table(Catalog& catalog, TableSpec& table, uint64_t row_count, uint32_t group_count) {
  if (table.is_snapshot())
    return make_reply(ReplyCode::kInvalidArgument, fmt::format("snapshot \"{}\" is read-only", table.name));
  if (row_count < table.options.row_count || row_count > kMaxRowCount) {
    return make_reply(ReplyCode::kInvalidArgument,
                      fmt::format("row_count is {}; table \"{}\" has {} rows and can only grow, up to {}",
                                  row_count, table.name, table.options.row_count, kMaxRowCount));
  }
  if (row_count == table.options.row_count) return make_reply(ReplyCode::kOk);
  for (TableSpec& other : catalog.tables) {
    if (other.id == table.id || other.parent_id == table.id) grow_table(other, row_count, group_count);
  }
  ++catalog.generation;
  return make_reply(ReplyCode::kOk);
}

CatalogReply rename_table(Catalog& catalog, TableSpec& table, const TableSpec& request) {
  if (const absl::Status status = validate_table(request.name, table.options); !status.ok()) {
    return make_reply(ReplyCode::kInvalidArgument, std::string(status.message()));
  }
  if (table.name == request.name) return make_reply(ReplyCode::kOk);
  const auto has_name = [&](const TableSpec& other) {
    return other.name == request.name && is_published(other.state);
  };
  if (!request.replaces_existing && std::ranges::any_of(catalog.tables, has_name))
    return make_name_conflict(request.name);
  table.name = request.name;
  erase_tables_of_same_name(catalog, table);
  ++catalog.generation;
  return make_reply(ReplyCode::kOk);
}

}  // namespace

CatalogReply edit_catalog(Catalog& catalog, const CatalogRequest& request, uint32_t group_count) {
  const auto table = std::find_if(catalog.tables.begin(), catalog.tables.end(), [&](const TableSpec& other) {
    return is_same_table(other, request.table);
  });
  switch (request.action) {
    case CatalogAction::kList:
      return make_reply(ReplyCode::kOk);
    case CatalogAction::kCreate:
      return create_table(catalog, request.table, group_count);
    case CatalogAction::kCreateOptimizerState:
      return create_state_table(catalog, request.table);
    case CatalogAction::kSeal:
    case CatalogAction::kPublish:
      if (table == catalog.tables.end()) {
        return make_reply(ReplyCode::kUnknownTable, "the import was dropped or replaced before it finished");
      }
      return table->is_snapshot() ? advance_snapshot(catalog, *table, request.action)
                                  : advance_import(catalog, *table, request.action);
    case CatalogAction::kCreateSnapshot:
      return create_snapshot(catalog, request.table);
    case CatalogAction::kBeginRestore:
      return begin_restore(catalog, request.table);
    case CatalogAction::kFinishRestore:
      return finish_restore(catalog, request.table);
    case CatalogAction::kUpdateLease:
      return update_lease(catalog, request.table);
    case CatalogAction::kAddGroups:
      if (request.group_count > group_count) {
        catalog.group_count = request.group_count;
        ++catalog.generation;
      }
      return make_reply(ReplyCode::kOk);
    case CatalogAction::kResize:
    case CatalogAction::kRename:
      if (table == catalog.tables.end() || !is_published(table->state) || table->is_temporary())
        return make_reply(ReplyCode::kUnknownTable, "the table was dropped");
      if (table->parent_id != 0)
        return make_reply(ReplyCode::kInvalidArgument,
                          "an optimizer state takes its size and name from its table");
      return request.action == CatalogAction::kResize
                 ? resize_table(catalog, *table, request.table.options.row_count, group_count)
                 : rename_table(catalog, *table, request.table);
    case CatalogAction::kDrop:
      if (table != catalog.tables.end() && !request.table.name.empty() && table->name != request.table.name) {
        return make_reply(ReplyCode::kUnknownTable,
                          fmt::format("table \"{}\" was renamed to \"{}\"", request.table.name, table->name));
      }
      // A request that names an unfinished import must not drop the table if it has been published since.
      if (table != catalog.tables.end() &&
          (request.table.state != TableState::kImporting || !is_published(table->state) ||
           (table->is_temporary() && table->generation == request.table.generation))) {
        erase_table(catalog, table->id);
        ++catalog.generation;
      }
      return make_reply(ReplyCode::kOk);
  }
  return make_reply(ReplyCode::kInvalidArgument,
                    fmt::format("unknown catalog action {}", static_cast<int>(request.action)));
}

CatalogReply apply_catalog_request(Catalog& catalog, const CatalogRequest& request, uint32_t group_count) {
  std::vector<CatalogChange>& changes = catalog.recent_changes;
  if (const auto change = std::ranges::find(changes, request.change_id, &CatalogChange::id);
      change != changes.end()) {
    BATCHSTORE_PROBE("catalog.duplicate_request");
    return make_reply(change->code);
  }
  if (!is_idempotent(request.action) &&
      (!catalog.descends_from(request.base_version) ||
       catalog.generation - request.base_version.generation > changes.size())) {
    return make_reply(ReplyCode::kHistoryTooShort);
  }
  const Catalog previous = catalog;
  CatalogReply reply = edit_catalog(catalog, request, group_count);
  if (CatalogReply refusal = check_snapshot_references(previous, catalog); refusal.code != ReplyCode::kOk) {
    reply = std::move(refusal);
    catalog = previous;
  }
  // A retry that changes nothing is recorded too: its earlier copy could succeed on a later catalog.
  if (catalog.generation == previous.generation && (!request.is_retry || is_idempotent(request.action)))
    return reply;
  catalog.generation = previous.generation + 1;
  if (changes.size() >= kMaxRecentChangeCount) changes.erase(changes.begin());
  changes.push_back({request.change_id, reply.code});
  for (TableSpec& table : catalog.tables) {
    const auto entry = std::ranges::find(previous.tables, table.id, &TableSpec::id);
    if (entry == previous.tables.end() || *entry != table) table.generation = catalog.generation;
  }
  return reply;
}

}  // namespace batchstore
