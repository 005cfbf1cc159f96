#include "client/api/row_calls.h"

namespace batchstore {
namespace {

Operation submit_write(const Table& table, WriteType type, std::span<const int64_t> ids, Bytes values,
                       CallOptions& options, bool is_blocking) {
  const TableWrite write{table, type, ids, values, options.versions};
  return client::submit_writes(*table.get_state().client, {&write, 1}, options, is_blocking);
}

}  // namespace

const TableInfo& Table::get_info() const { return state_->binding->get_info(); }

uint64_t Table::get_creation_id() const { return state_->binding->get_spec()->origin_id; }

Operation Table::get_async(std::span<const int64_t> ids, std::span<std::byte> rows,
                           CallOptions options) const {
  client::CallParts parts;
  parts.push_back(client::make_lookup_part(*state_, ids, rows, options.versions));
  return client::submit_parts(*state_->client, std::move(parts), options);
}

Operation Table::put_async(std::span<const int64_t> ids, std::span<const std::byte> rows,
                           CallOptions options) const {
  return submit_write(*this, WriteType::kPut, ids, rows, options, /*is_blocking=*/false);
}

Operation Table::add_async(std::span<const int64_t> ids, std::span<const std::byte> deltas,
                           CallOptions options) const {
  return submit_write(*this, WriteType::kAdd, ids, deltas, options, /*is_blocking=*/false);
}

Operation Table::compare_and_set_async(int64_t id, uint64_t expected_version, std::span<const std::byte> row,
                                       CallOptions options) const {
  return client::submit_compare_and_set(
      {.table = *this, .ids = {&id, 1}, .values = row, .versions = options.versions}, expected_version,
      options);
}

Operation Table::delete_rows_async(std::span<const int64_t> keys, CallOptions options) const {
  return submit_write(*this, WriteType::kDelete, keys, {}, options, /*is_blocking=*/false);
}

Status Table::delete_rows(std::span<const int64_t> keys, CallOptions options) const {
  return submit_write(*this, WriteType::kDelete, keys, {}, options, /*is_blocking=*/true).wait();
}

Status Table::get(std::span<const int64_t> ids, std::span<std::byte> rows, CallOptions options) const {
  return get_async(ids, rows, std::move(options)).wait();
}

Status Table::put(std::span<const int64_t> ids, std::span<const std::byte> rows, CallOptions options) const {
  return submit_write(*this, WriteType::kPut, ids, rows, options, /*is_blocking=*/true).wait();
}

Status Table::add(std::span<const int64_t> ids, std::span<const std::byte> deltas,
                  CallOptions options) const {
  return submit_write(*this, WriteType::kAdd, ids, deltas, options, /*is_blocking=*/true).wait();
}

Status Table::compare_and_set(int64_t id, uint64_t expected_version, std::span<const std::byte> row,
                              CallOptions options) const {
  return compare_and_set_async(id, expected_version, row, std::move(options)).wait();
}

}  // namespace batchstore
