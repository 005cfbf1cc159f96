#include "client/api/row_calls.h"

namespace batchstore {
namespace {

Operation submit_write(const Table& table, WriteType type, std::span<const int64_t> ids, Bytes values,
                       CallOptions& options) {
  const TableWrite write{table, type, ids, values, options.versions};
  return client::submit_writes(*table.get_state().client, {&write, 1}, options);
}

Operation submit_part(const Table::State& table, client::CallPart part, CallOptions& options) {
  client::CallParts parts;
  parts.push_back(std::move(part));
  return client::submit_parts(*table.client, std::move(parts), options);
}

}  // namespace

const TableInfo& Table::get_info() const { return state_->binding->get_info(); }

uint64_t Table::get_creation_id() const { return state_->binding->get_creation_id(); }

Operation Table::get_async(std::span<const int64_t> ids, std::span<std::byte> rows,
                           CallOptions options) const {
  return submit_part(*state_,
                     client::make_lookup_part(*state_, ids, rows, options.versions, options.is_background),
                     options);
}

Operation Table::put_async(std::span<const int64_t> ids, std::span<const std::byte> rows,
                           CallOptions options) const {
  return submit_write(*this, WriteType::kPut, ids, rows, options);
}

Operation Table::add_async(std::span<const int64_t> ids, std::span<const std::byte> deltas,
                           CallOptions options) const {
  return submit_write(*this, WriteType::kAdd, ids, deltas, options);
}

Operation Table::compare_and_set_async(int64_t id, uint64_t expected_version, std::span<const std::byte> row,
                                       CallOptions options) const {
  std::ranges::fill(options.versions, 0);
  if (Status status = client::check_writable(*state_->binding); !status.ok())
    return client::fail_operation(std::move(status), options.on_complete);
  const auto id_owner = std::make_shared<const int64_t>(id);
  auto start_call = [id_owner, expected_version, row, binding = state_->binding.get(),
                     versions = options.versions](ClientCore& core, const client::CallPart& part,
                                                  Duration deadline, StatusCallback on_complete) {
    return core.write_rows(*binding->get_spec(), WriteKind::kCompareAndSet, {id_owner.get(), 1}, row,
                           expected_version, versions, deadline, std::move(on_complete), part.origin);
  };
  const std::shared_ptr<const TableSpec> spec = state_->binding->get_spec();
  return submit_part(*state_, {std::move(start_call), spec->id, {id_owner.get(), 1}, state_->binding, spec},
                     options);
}

Status Table::get(std::span<const int64_t> ids, std::span<std::byte> rows, CallOptions options) const {
  return get_async(ids, rows, std::move(options)).wait();
}

Status Table::put(std::span<const int64_t> ids, std::span<const std::byte> rows, CallOptions options) const {
  return put_async(ids, rows, std::move(options)).wait();
}

Status Table::add(std::span<const int64_t> ids, std::span<const std::byte> deltas,
                  CallOptions options) const {
  return add_async(ids, deltas, std::move(options)).wait();
}

Status Table::compare_and_set(int64_t id, uint64_t expected_version, std::span<const std::byte> row,
                              CallOptions options) const {
  return compare_and_set_async(id, expected_version, row, std::move(options)).wait();
}

}  // namespace batchstore
