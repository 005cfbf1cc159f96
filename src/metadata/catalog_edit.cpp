#include "metadata/catalog_edit.h"

#include <fmt/core.h>

#include <algorithm>

#include "placement/placement.h"
#include "placement/state_table.h"
#include "protocol/row_update.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

CatalogReply make_reply(ReplyCode code, std::string cause = {}) { return {0, code, std::move(cause)}; }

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
  const auto existing = std::find_if(tables.begin(), tables.end(),
                                     [&](const TableSpec& other) { return other.name == table.name; });
  if (existing != tables.end()) {
    if (existing->creation_id == table.creation_id) return make_reply(ReplyCode::kOk);
    if (is_published(existing->state)) {
      return make_reply(ReplyCode::kAlreadyExists, fmt::format("table \"{}\" already exists", table.name));
    }
    tables.erase(existing);
  }
  table.shard_groups = assign_shards(catalog.next_table_id, group_count);
  if (table.placement_id != 0) {
    const auto source = std::ranges::find(tables, table.placement_id, &TableSpec::id);
    if (source == tables.end()) {
      return make_reply(ReplyCode::kUnknownTable,
                        fmt::format("table \"{}\" is to be placed like table {}, which does not exist",
                                    table.name, table.placement_id));
    }
    table.placement_id = source->get_placement_id();
    table.shard_groups = source->shard_groups;
  }
  table.parent_id = 0;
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
  const TableOptions options = get_state_options(parent->options, request.optimizer);
  if (const absl::Status status = validate_table(parent->name, options); !status.ok()) {
    return make_reply(ReplyCode::kInvalidArgument, "optimizer state: " + std::string(status.message()));
  }
  return add_table(catalog, {.options = options,
                             .shard_groups = parent->shard_groups,
                             .creation_id = request.creation_id,
                             .placement_id = parent->get_placement_id(),
                             .parent_id = parent->id,
                             .optimizer = request.optimizer});
}

CatalogReply advance_import(Catalog& catalog, TableSpec& table, CatalogAction action) {
  const bool is_seal = action == CatalogAction::kSeal;
  if (table.state == (is_seal ? TableState::kImporting : TableState::kSealed)) {
    table.state = is_seal ? TableState::kSealed : TableState::kImported;
    ++catalog.generation;
  }
  if (has_imported_rows(table.state)) return make_reply(ReplyCode::kOk);
  return make_reply(ReplyCode::kInvalidArgument, fmt::format("table \"{}\" is not sealed", table.name));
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
      return advance_import(catalog, *table, request.action);
    case CatalogAction::kDrop:
      // A request that names an unfinished import must not drop the table if it has been published since.
      if (table != catalog.tables.end() &&
          (request.table.state != TableState::kImporting || !is_published(table->state))) {
        std::erase_if(catalog.tables, [id = table->id](const TableSpec& other) {
          return other.id == id || other.parent_id == id;
        });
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
