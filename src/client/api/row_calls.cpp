#include "client/api/row_calls.h"

#include <fmt/core.h>

#include "client/api/catalog_access.h"
#include "client/migration/resumable_write.h"
#include "client/row_ids.h"
#include "placement/state_table.h"
#include "protocol/row_update.h"
#include "protocol/row_values.h"

namespace batchstore::client {
namespace {

Status refuse_write(const TableSpec& table, std::string_view cause,
                    ErrorCode code = ErrorCode::kInvalidArgument) {
  return {code, fmt::format("cannot write to table '{}': {}", table.name, cause)};
}

uint64_t get_origin_id(const TableBinding& binding) {
  return binding.get_written_table().first->get_origin_id();
}

Status validate_optimizer(const TableSpec& table, const TableWrite& write) {
  const OptimizerKind kind = write.step.kind;
  if (const absl::Status status = validate_optimizer_step(table.options, write.step); !status.ok()) {
    return refuse_write(table, std::string(status.message()));
  }
  if (!write.optimizer_state && kind == OptimizerKind::kSgd) return {};
  if (write.optimizer_state) {
    const TableBinding& state = *write.optimizer_state->get_state().binding;
    // After a migration, only one of the two handles may have the new ids.
    const std::shared_ptr<const TableSpec> spec = state.get_spec();
    if (spec->parent_id != 0 && is_state_table_of(*spec, {.id = spec->parent_id}, kind) &&
        get_origin_id(state) == table.get_origin_id())
      return {};
  }
  return refuse_write(table,
                      fmt::format("optimizer_state is not its state for {}", get_optimizer_name(kind)));
}

uint64_t get_incarnation(const TableWrite& write) {
  return write.incarnation ? *write.incarnation : write.table.get_incarnation();
}

// Makes `write` refer to a copy of its ids and values, and returns the copy.
std::shared_ptr<const void> copy_input(TableWrite& write) {
  const auto copy = std::make_shared<std::pair<std::vector<int64_t>, Buffer>>(
      std::vector(write.ids.begin(), write.ids.end()), Buffer(write.values.begin(), write.values.end()));
  write.ids = copy->first;
  write.values = copy->second;
  return copy;
}

WriteKind get_write_kind(WriteType type) {
  if (type == WriteType::kDelete) return WriteKind::kDelete;
  return type == WriteType::kAdd ? WriteKind::kAdd : WriteKind::kPut;
}

}  // namespace

int64_t get_write_time() { return Duration(std::chrono::system_clock::now().time_since_epoch()).count(); }

Status check_keyed(const TableSpec& table, std::string_view method) {
  if (table.is_keyed() && table.parent_id == 0) return {};
  return {ErrorCode::kInvalidArgument,
          fmt::format("{} requires a table with the key type uint64, but '{}' {}", method, table.name,
                      table.parent_id != 0 ? "is an optimizer state" : "has consecutive row ids")};
}

Status check_same_client(const Client::State& client, const Table& table) {
  if (table.get_state().client.get() == &client) return {};
  return {ErrorCode::kInvalidArgument,
          fmt::format("table '{}' was opened by another client", table.get_info().name)};
}

Status check_writable(const TableBinding& binding) {
  if (binding.get_spec()->is_snapshot()) return refuse_write(*binding.get_spec(), "a snapshot is read-only");
  return binding.follows_name() ? refuse_write(*binding.get_spec(), "a handle that follows a name only reads")
                                : Status{};
}

CallPart make_lookup_part(const Table::State& table, std::span<const int64_t> ids, MutableBytes rows,
                          std::span<uint64_t> versions) {
  return {.table = get_origin_id(*table.binding),
          .ids = ids,
          .binding = table.binding,
          .rows = rows,
          .versions = versions};
}

Status validate_write(const TableWrite& write) {
  const TableBinding& binding = *write.table.get_state().binding;
  if (Status status = check_writable(binding); !status.ok()) return status;
  const std::shared_ptr<const TableSpec> spec = binding.get_spec();
  const TableSpec& table = *spec;
  const DataType data_type = table.options.data_type;
  const bool is_gradient = write.type == WriteType::kGradient;
  if (write.type == WriteType::kDelete) {
    const Status status = check_keyed(table, "a deletion");
    return status.ok()
               ? validate_buffer_sizes(0, write.ids.size(), write.values.size(), write.versions.size())
               : status;
  }
  if (table.parent_id != 0 && write.type != WriteType::kPut) {
    return refuse_write(table, "optimizer state accepts only put");
  }
  if (write.type == WriteType::kAdd && !is_floating_point(data_type)) {
    return refuse_write(
        table, fmt::format("add requires a floating-point table, not {}", get_data_type_name(data_type)));
  }
  if (Status status = is_gradient ? validate_optimizer(table, write) : Status{}; !status.ok()) return status;
  const size_t input_bytes = is_gradient ? get_update_bytes(table.options, {}) : get_row_bytes(table.options);
  Status status =
      validate_buffer_sizes(input_bytes, write.ids.size(), write.values.size(), write.versions.size());
  // ClientThread checks the ids that a larger table would have.
  if (status.ok() && !table.is_keyed() && !requires_larger_table(table, write.ids))
    status = validate_ids(table, write.ids);
  if (status.ok() && (is_gradient || table.parent_id != 0) &&
      !is_all_finite(get_gradient_type(data_type), write.values)) {
    return refuse_write(table, "the update contains an infinity or a NaN; nothing was written",
                        ErrorCode::kNonFinite);
  }
  return status;
}

Status check_id_range(const Table& table, std::span<const int64_t> ids, Duration timeout) {
  const auto& [client, binding, incarnation] = table.get_state();
  const std::shared_ptr<const TableSpec> previous = binding->get_spec();
  if (!requires_larger_table(*previous, ids)) return {};
  const Result<CatalogReply> reply = submit_command(*client, ListTables{}, timeout);
  if (!reply.ok()) return reply.get_status();
  if (Status status = binding->update_entry(reply->catalog.tables, previous); !status.ok()) return status;
  return validate_row_arguments(*binding->get_spec(), 0, ids, 0, 0);
}

absl::InlinedVector<TableWrite, 1> pin_incarnations(std::span<const TableWrite> writes) {
  absl::InlinedVector<TableWrite, 1> pinned_writes(writes.begin(), writes.end());
  for (TableWrite& write : pinned_writes) write.incarnation = get_incarnation(write);
  return pinned_writes;
}

CallPart make_write_part(TableWrite write, bool should_copy, int64_t deletion_time) {
  std::shared_ptr<const void> input_copy = should_copy ? copy_input(write) : nullptr;
  const Table::State& table = write.table.get_state();
  std::optional<RowUpdate> update;  // The state's id is set at each start.
  std::shared_ptr<TableBinding> state_binding;
  if (const std::shared_ptr<const TableSpec> spec = table.binding->get_spec(); spec->parent_id != 0) {
    update = make_state_replacement(spec->optimizer, 0, write.kept_state_parts);
  } else if (write.type == WriteType::kGradient) {
    update = {write.step};
    if (write.optimizer_state) state_binding = write.optimizer_state->get_state().binding;
  }
  const WriteKind kind = update ? WriteKind::kUpdate : get_write_kind(write.type);
  const int64_t time = kind == WriteKind::kDelete ? deletion_time : get_write_time();
  auto start_call =
      [update, kind, time, resumable = ResumableWrite({write.ids, write.values, write.versions}),
       incarnation = get_incarnation(write)](ClientCore& core, const CallPart& part, Duration deadline,
                                             StatusCallback on_complete) mutable {
        const auto written = part.binding->get_written_table();
        const TableSpec& spec = written.second == 0 ? *part.spec : *written.first;
        if (update) update->state_table = part.state_spec ? part.state_spec->id : written.second;
        const auto start_write = [&](const ResumableWrite::Rows& rows, StatusCallback on_result) {
          if (spec.is_keyed()) {
            return core.write_keys(
                spec,
                {kind, rows.ids, rows.inputs, rows.versions, incarnation, time, update.value_or(RowUpdate{})},
                deadline, std::move(on_result));
          }
          return update ? core.update_rows(spec, *update, rows.ids, rows.inputs, rows.versions, deadline,
                                           std::move(on_result), incarnation)
                        : core.write_rows(spec, kind, rows.ids, rows.inputs, 0, rows.versions, deadline,
                                          std::move(on_result), incarnation);
        };
        return resumable.start_attempt(start_write, std::move(on_complete));
      };
  return {.start_call = std::move(start_call),
          .table = get_origin_id(*table.binding),
          .ids = write.ids,
          .binding = table.binding,
          .is_write = true,
          .input_copy = std::move(input_copy),
          .state_binding = std::move(state_binding)};
}

Operation submit_parts(const Client::State& client, CallParts parts, CallOptions& options) {
  return client.thread->submit_operation({.parts = std::move(parts),
                                          .timeout = options.timeout.value_or(client.options.timeout),
                                          .on_complete = std::move(options.on_complete),
                                          .is_background = options.is_background,
                                          .phases = options.phases});
}

Operation submit_writes(const Client::State& client, std::span<const TableWrite> writes, CallOptions& options,
                        bool is_blocking) {
  for (const TableWrite& write : writes) std::ranges::fill(write.versions, 0);
  // An exit destroys static buffers while the I/O thread may still send them. A blocked caller cannot exit,
  // but a callback can.
  const bool should_copy =
      !is_internal_callback(options.on_complete) && (!is_blocking || CallbackThread::has_any_started());
  CallParts parts;
  for (const TableWrite& write : pin_incarnations(writes)) {
    if (Status status = validate_write(write); !status.ok())
      return fail_operation(std::move(status), options.on_complete);
    try {
      parts.push_back(make_write_part(write, should_copy));
    } catch (const std::bad_alloc&) {
      return fail_operation(
          {ErrorCode::kUnavailable, "the process is out of memory; pass fewer ids per call"},
          options.on_complete);
    }
  }
  return submit_parts(client, std::move(parts), options);
}

Operation submit_compare_and_set(TableWrite write, uint64_t expected_version, CallOptions& options) {
  const Table::State& table = write.table.get_state();
  std::ranges::fill(write.versions, 0);
  if (Status status = check_writable(*table.binding); !status.ok())
    return fail_operation(std::move(status), options.on_complete);
  if (const std::shared_ptr<const TableSpec> spec = table.binding->get_spec(); spec->parent_id != 0)
    return fail_operation(refuse_write(*spec, "optimizer state accepts only put"), options.on_complete);
  std::shared_ptr<const void> input_copy = copy_input(write);
  auto start_call = [expected_version, row = write.values, versions = write.versions,
                     incarnation = get_incarnation(write)](ClientCore& core, const CallPart& part,
                                                           Duration deadline, StatusCallback on_complete) {
    if (part.spec->is_keyed()) {
      return core.write_keys(*part.spec,
                             {WriteKind::kCompareAndSet,
                              part.ids,
                              row,
                              versions,
                              incarnation,
                              get_write_time(),
                              {},
                              expected_version},
                             deadline, std::move(on_complete));
    }
    return core.write_rows(*part.spec, WriteKind::kCompareAndSet, part.ids, row, expected_version, versions,
                           deadline, std::move(on_complete), incarnation);
  };
  CallParts parts;
  parts.push_back({std::move(start_call), get_origin_id(*table.binding), write.ids, table.binding, true,
                   std::move(input_copy)});
  return submit_parts(*table.client, std::move(parts), options);
}

}  // namespace batchstore::client
