#include "client/api/io_thread.h"

namespace batchstore {
namespace {

Operation submit_call(const Table::State& table, CallOptions& options, client::CallStarter start_call) {
  return table.client->thread->submit_call(options.timeout.value_or(table.client->options.timeout),
                                           std::move(options.on_complete), std::move(start_call));
}

// `id_owner` keeps `ids` valid if the caller does not.
Operation submit_write(const Table::State& table, WriteKind kind, std::span<const int64_t> ids, Bytes rows,
                       CallOptions& options, Version expected_version = 0,
                       std::shared_ptr<const int64_t> id_owner = nullptr) {
  std::ranges::fill(options.versions, 0);
  return submit_call(table, options,
                     [=, spec = table.spec, versions = options.versions](ClientCore& core, Duration deadline,
                                                                         StatusCallback on_complete) {
                       return core.write_rows(*spec, kind, ids, rows, expected_version, versions, deadline,
                                              [id_owner, on_complete = std::move(on_complete)](
                                                  Status status) mutable { on_complete(std::move(status)); });
                     });
}

}  // namespace

const TableInfo& Table::get_info() const { return state_->info; }

Operation Table::get_async(std::span<const int64_t> ids, std::span<std::byte> rows,
                           CallOptions options) const {
  return submit_call(*state_, options,
                     [ids, rows, spec = state_->spec, versions = options.versions](
                         ClientCore& core, Duration deadline, StatusCallback on_complete) {
                       return core.get_rows(*spec, ids, rows, versions, deadline, std::move(on_complete));
                     });
}

Operation Table::put_async(std::span<const int64_t> ids, std::span<const std::byte> rows,
                           CallOptions options) const {
  return submit_write(*state_, WriteKind::kPut, ids, rows, options);
}

Operation Table::add_async(std::span<const int64_t> ids, std::span<const std::byte> deltas,
                           CallOptions options) const {
  return submit_write(*state_, WriteKind::kAdd, ids, deltas, options);
}

Operation Table::compare_and_set_async(int64_t id, uint64_t expected_version, std::span<const std::byte> row,
                                       CallOptions options) const {
  const auto id_owner = std::make_shared<const int64_t>(id);
  return submit_write(*state_, WriteKind::kCompareAndSet, {id_owner.get(), 1}, row, options, expected_version,
                      id_owner);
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
