#include "server/write/write_checks.h"

#include "placement/state_table.h"
#include "protocol/row_record.h"
#include "protocol/row_values.h"

namespace batchstore {
namespace {

ReplyCode check_update(const TableDirectory& tables, const TableSpec& table, const RowUpdate& update) {
  if (!validate_optimizer_step(table.options, update.step).ok()) return ReplyCode::kInvalidArgument;
  if (update.step.kind == OptimizerKind::kSgd) {
    return update.state_table == 0 && !update.replaces_state ? ReplyCode::kOk : ReplyCode::kInvalidArgument;
  }
  const TableEntry* state = tables.find_visible_table(update.state_table);
  if (state == nullptr) return tables.get_missing_table_code(update.state_table);
  if (update.replaces_state && state->spec.optimizer != update.step.kind) return ReplyCode::kInvalidArgument;
  return is_state_table_of(state->spec, table, update.step.kind) ? ReplyCode::kOk
                                                                 : ReplyCode::kInvalidArgument;
}

}  // namespace

RowKey get_row_key(const TableEntry& table, uint64_t row) {
  const RowLocation location = table.placement.locate_row(row);
  return {location.stripe, table.spec.id, location.slot};
}

ReplyCode check_table_version(const TableSpec& table, const WriteOperation& operation) {
  if (!has_identity(table, operation.creation_id)) return ReplyCode::kUnknownTable;
  if (table.has_moved()) return ReplyCode::kTableMoved;
  if (operation.incarnation < table.incarnation) return ReplyCode::kEarlierIncarnation;
  return operation.incarnation > table.incarnation ? ReplyCode::kLaterIncarnation : ReplyCode::kOk;
}

ReplyCode check_operation(const ServerContext& context, const WriteOperation& operation) {
  if (!context.session.is_fenced()) return ReplyCode::kNotPrimary;
  const TableDirectory& tables = context.state.get_tables();
  const TableEntry* table = tables.find_visible_table(operation.table);
  if (table == nullptr) return tables.get_missing_table_code(operation.table);
  // A table that has moved refuses a write only at its turn, after the history has ruled out an earlier
  // attempt.
  const ReplyCode code = check_table_version(table->spec, operation);
  if (code != ReplyCode::kOk && code != ReplyCode::kTableMoved) return code;
  const WriteKind last_kind = table->spec.is_keyed() ? WriteKind::kSwapPage : WriteKind::kUpdate;
  // A state table is written only through its parent's rows, whose queues order its writes.
  if (table->spec.parent_id != 0 || table->spec.is_snapshot() || operation.kind > last_kind ||
      (operation.kind == WriteKind::kAdd && !is_floating_point(table->spec.options.data_type))) {
    return ReplyCode::kInvalidArgument;
  }
  return operation.kind == WriteKind::kUpdate ? check_update(tables, table->spec, operation.update)
                                              : ReplyCode::kOk;
}

ReplyCode check_write(const ServerContext& context, const WriteOperation& operation, const RowWrite& write) {
  const TableEntry& table = *context.state.get_tables().find_table(operation.table);
  if (write.input.size() != operation.get_input_bytes(table.spec) ||
      write.input_hash != hash_row_content(operation.table, write.row, write.input)) {
    return ReplyCode::kInvalidArgument;
  }
  if (write.row >= table.spec.options.row_count) return ReplyCode::kRetry;  // The table may have grown.
  return check_row(context, get_row_key(table, write.row));
}

ReplyCode check_row(const ServerContext& context, const RowKey& key) {
  const ReplicaState& state = context.state;
  const TableEntry* table = state.get_tables().find_visible_table(key.table);
  if (table == nullptr) return state.get_tables().get_missing_table_code(key.table);
  if (!context.is_own_stripe(*table, key.stripe) || !state.is_primary(key)) return ReplyCode::kNotPrimary;
  // A table that has moved stores no write, so no holder can keep it from sending its writers on.
  if (table->spec.has_moved()) return ReplyCode::kOk;
  const PositionSet holders = state.get_tables().get_holders(key);
  if (const WriteAdmission& admission = context.session.get_admission();
      holders.intersects(admission.full_disks))
    return admission.do_full_disks_await_eviction ? ReplyCode::kFullDiskAwaitsEviction : ReplyCode::kDiskFull;
  return holders.intersects(state.get_unreachable()) ? ReplyCode::kUnavailable : ReplyCode::kOk;
}

}  // namespace batchstore
