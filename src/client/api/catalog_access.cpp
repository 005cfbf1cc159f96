#include "client/api/catalog_access.h"

namespace batchstore::client {

Result<std::vector<TableSpec>> update_catalog(const Client::State& client, CatalogAction action,
                                              const TableSpec& table) {
  std::vector<TableSpec> tables;
  const auto start_call = [&](ClientCore& core, Duration deadline, StatusCallback on_complete) {
    return core.update_catalog(
        action, table, deadline,
        [&tables, on_complete = std::move(on_complete)](Result<Catalog> catalog) mutable {
          if (catalog.ok()) tables = std::move(catalog->tables);
          on_complete(catalog.get_status());
        });
  };
  Status status = client.thread->run_call(client.options.timeout, start_call);
  if (!status.ok()) return status;
  std::erase_if(tables, [](const TableSpec& spec) { return !is_published(spec.state); });
  return tables;
}

Result<Table> make_table(const std::shared_ptr<Client::State>& client, const Result<TableSpec>& spec,
                         const TableSpec* parent, bool follows_name) {
  if (!spec.ok()) return spec.get_status();
  return Table(std::make_shared<Table::State>(
      Table::State{client, std::make_shared<client::TableBinding>(*spec, parent, follows_name)}));
}

Result<TableSpec> run_snapshot_call(const Client::State& client, CatalogAction action, const TableSpec& table,
                                    const std::string& name, Duration timeout) {
  TableSpec result;
  const auto start_call = [&](ClientCore& core, Duration deadline, StatusCallback on_complete) {
    return core.change_snapshot(
        action, table, name, deadline,
        [&result, on_complete = std::move(on_complete)](Result<TableSpec> spec) mutable {
          if (spec.ok()) result = std::move(*spec);
          on_complete(spec.get_status());
        });
  };
  if (Status status = client.thread->run_call(timeout, start_call); !status.ok()) return status;
  return result;
}

Status wait_for_write_queue(Client::State& client) {
  const Duration timeout = client.thread->is_current_thread() ? Duration{} : client.options.timeout;
  if (client.write_queue.wait_for_writes(0, timeout)) return {};
  return {ErrorCode::kTimeout, "timed out behind the client's queued writes"};
}

}  // namespace batchstore::client
