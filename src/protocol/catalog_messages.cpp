#include "protocol/catalog_messages.h"

#include "common/protobuf_mapping.h"
#include "protocol/catalog_messages.pb.h"

namespace batchstore {
namespace {

template <size_t kIndex = 0>
bool decode_alternative(uint32_t index, Bytes arguments, CatalogCommand& command) {
  if constexpr (kIndex == std::variant_size_v<CatalogCommand>) {
    return false;
  } else {
    return index == kIndex ? wire::decode(arguments, command.emplace<kIndex>())
                           : decode_alternative<kIndex + 1>(index, arguments, command);
  }
}

}  // namespace

bool follow_migrations(const Catalog& catalog, CatalogCommand& command) {
  bool has_moved = false;
  const auto follow_table = [&](TableReference& reference) {
    const TableSpec* table = find_current_entry(catalog.tables, reference.origin_id);
    if (table == nullptr || table->id == reference.id) return;
    std::string name = std::move(reference.name);
    reference = *table;
    reference.name = std::move(name);
    has_moved = true;
  };
  const auto follow_tables = [&](auto& typed) {
    if constexpr (requires { typed.table.origin_id; }) follow_table(typed.table);
    if constexpr (requires { typed.renames; })
      std::ranges::for_each(typed.renames, follow_table, &NewTableName::table);
    if constexpr (requires { typed.snapshots; })
      std::ranges::for_each(typed.snapshots, follow_table, &NamedSnapshot::table);
  };
  std::visit(follow_tables, command);
  return has_moved;
}

void copy_to_protobuf(const CatalogCommand& value, proto::CatalogCommand& message) {
  message.set_index(static_cast<uint32_t>(value.index()));
  std::visit(
      [&](const auto& command) { wire::write_field(wire::encode(command), *message.mutable_arguments()); },
      value);
}

bool move_from_protobuf(proto::CatalogCommand& message, CatalogCommand& value) {
  return decode_alternative(message.index(), std::as_bytes(std::span(message.arguments())), value);
}

BATCHSTORE_DEFINE_PROTOBUF(ImportPart, index, count)

BATCHSTORE_DEFINE_PROTOBUF(TableReference, id, creation_id, name, pool, origin_id)

BATCHSTORE_DEFINE_PROTOBUF(CreateTable, name, options, creation_id, pool_name)

BATCHSTORE_DEFINE_PROTOBUF(BeginImport, table, replaces_existing, key_count)

BATCHSTORE_DEFINE_PROTOBUF(SealImport, table)

BATCHSTORE_DEFINE_PROTOBUF(CreateOptimizerState, table, optimizer)

BATCHSTORE_DEFINE_PROTOBUF(DropTable, table)

BATCHSTORE_DEFINE_PROTOBUF(ResizeTable, table, row_count)

BATCHSTORE_DEFINE_PROTOBUF(NewTableName, table, new_name)

BATCHSTORE_DEFINE_PROTOBUF(RenameTables, renames, replaces_existing)

BATCHSTORE_DEFINE_PROTOBUF(ForgetReleases, pool, generation)

BATCHSTORE_DEFINE_PROTOBUF(SetGroupUse, group, use, pool)

BATCHSTORE_DEFINE_PROTOBUF(AddGroups, group_count)

BATCHSTORE_DEFINE_PROTOBUF(NamedSnapshot, table, name, creation_id)

BATCHSTORE_DEFINE_PROTOBUF(CreateSnapshots, snapshots, lease_milliseconds, migration_destination,
                           pauses_writes)

BATCHSTORE_DEFINE_PROTOBUF(RestoreSnapshots, snapshots)

BATCHSTORE_DEFINE_PROTOBUF(AdvanceOperation, generation)

BATCHSTORE_DEFINE_PROTOBUF(AbandonOperation, creation_id, pool)

BATCHSTORE_DEFINE_PROTOBUF(AwaitChange, version, creation_ids, pools, names)

BATCHSTORE_DEFINE_PROTOBUF(RenewLease, table, snapshot, part, has_all_parts, is_released, pool)

BATCHSTORE_DEFINE_PROTOBUF(LeaseStatus, snapshot, missing_part, has_all_parts)

BATCHSTORE_DEFINE_PROTOBUF(BeginMigration, table, pool_name, creation_id)

BATCHSTORE_DEFINE_PROTOBUF(ContinueMigration, table, destination, snapshot)

BATCHSTORE_DEFINE_PROTOBUF(SealMigration, table, snapshot, min_epoch)

BATCHSTORE_DEFINE_PROTOBUF(CatalogRequest, request_id, command, change_id, base_version, is_retry)

BATCHSTORE_DEFINE_PROTOBUF(CatalogReply, request_id, code, cause, catalog, is_pending, lease, is_cached)

BATCHSTORE_DEFINE_PROTOBUF(ProgressRequest, generation)

BATCHSTORE_DEFINE_PROTOBUF(ProgressReply, version, unready_tables)

}  // namespace batchstore
