#include "coordinator/catalog_service.h"

#include <algorithm>

#include "placement/placement.h"
#include "placement/state_table.h"
#include "protocol/row_update.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

constexpr size_t kMaxQueuedOperations = 1024;
constexpr int kMaxAttempts = 8;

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
  const auto table = std::find_if(catalog.tables.begin(), catalog.tables.end(),
                                  [&](const TableSpec& other) { return other.id == request.table.id; });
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

void CatalogService::refresh_if_idle() {
  if (operations_.empty()) refresh([](bool) {});
}

void CatalogService::refresh(absl::AnyInvocable<void(bool)> on_read) {
  enqueue_operation({{}, [on_read = std::move(on_read)](const CatalogReply& reply) mutable {
                       on_read(reply.code == ReplyCode::kOk);
                     }});
}

void CatalogService::handle_request(ConnectionId connection, const CatalogRequest& request) {
  if (operations_.size() >= kMaxQueuedOperations) {
    return send_message(environment_.network, connection, CatalogReply{request.request_id, ReplyCode::kBusy});
  }
  enqueue_operation({request, [this, connection, request](CatalogReply reply) {
                       // Tables can be opened while the metadata store is down.
                       if (request.action == CatalogAction::kList) reply = make_reply(ReplyCode::kOk);
                       reply.request_id = request.request_id;
                       if (reply.code == ReplyCode::kOk) reply.catalog = catalog_;
                       send_message(environment_.network, connection, reply);
                     }});
}

void CatalogService::drop_import(TableId table) {
  if (operations_.size() >= kMaxQueuedOperations) return;
  enqueue_operation({{0, CatalogAction::kDrop, {.id = table, .state = TableState::kImporting}},
                     [](const CatalogReply&) {}});
}

void CatalogService::enqueue_operation(Operation operation) {
  operations_.push_back(std::move(operation));
  if (operations_.size() == 1) read_catalog();
}

void CatalogService::read_catalog() {
  // Lists that are already waiting share this read, so that 300 clients starting together cost a few reads.
  const auto is_list = [](const Operation& operation) {
    return operation.request.action == CatalogAction::kList;
  };
  const auto shared_count = static_cast<size_t>(
      std::find_if_not(operations_.begin(), operations_.end(), is_list) - operations_.begin());
  environment_.metadata.read_key(
      kCatalogKey, [this, shared_count](const absl::StatusOr<MetadataEntry>& entry) {
        absl::StatusOr<StoredValue<Catalog>> stored = decode_metadata<Catalog>(entry);
        if (!stored.ok()) {
          ++status_.metadata_errors;
          return finish_operations(std::max<size_t>(shared_count, 1),
                                   make_reply(ReplyCode::kRetry, std::string(stored.status().message())));
        }
        if (stored->value.generation > catalog_.generation) catalog_ = stored->value;
        shared_count != 0 ? finish_operations(shared_count, make_reply(ReplyCode::kOk))
                          : apply_operation(*std::move(stored));
      });
}

void CatalogService::apply_operation(StoredValue<Catalog> stored) {
  if (stored.value.generation < catalog_.generation) {
    return finish_operations(1, make_reply(ReplyCode::kRetry, "the catalog in etcd has been rolled back"));
  }
  const CatalogReply reply =
      edit_catalog(stored.value, operations_.front().request, environment_.config.group_count);
  if (stored.value.generation == catalog_.generation) return finish_operations(1, reply);
  Buffer encoded = encode_metadata(stored.value);
  environment_.metadata.compare_and_swap(
      kCatalogKey, stored.revision, std::move(encoded),
      [this, edited = std::move(stored.value)](const absl::StatusOr<int64_t>& revision) mutable {
        if (revision.ok()) {
          catalog_ = std::move(edited);
          return finish_operations(1, make_reply(ReplyCode::kOk));
        }
        if (absl::IsAborted(revision.status()) && ++operations_.front().attempt_count < kMaxAttempts) {
          return read_catalog();
        }
        ++status_.metadata_errors;
        finish_operations(1, make_reply(ReplyCode::kRetry, std::string(revision.status().message())));
      });
}

void CatalogService::finish_operations(size_t count, const CatalogReply& reply) {
  for (; count > 0; --count) {
    operations_.front().on_reply(reply);  // While it is queued, new operations start no second read.
    operations_.pop_front();
  }
  if (!operations_.empty()) read_catalog();
}

}  // namespace batchstore
