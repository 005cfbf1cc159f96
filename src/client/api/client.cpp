#include <fmt/core.h>

#include "client/api/io_thread.h"

namespace batchstore {
namespace {

// The socket work of an import takes twice the CPU time of its encoding.
constexpr uint32_t kImportIoThreadCount = 4;

// Returns the published tables after the action.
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
  Status status = client.thread->submit_call(client.options.timeout, nullptr, start_call).wait();
  if (!status.ok()) return status;
  std::erase_if(tables, [](const TableSpec& spec) { return !is_published(spec.state); });
  return tables;
}

Result<TableSpec> find_table(const Result<std::vector<TableSpec>>& tables, const std::string& name) {
  if (!tables.ok()) return tables.get_status();
  const auto table = std::ranges::find(*tables, name, &TableSpec::name);
  if (table == tables->end())
    return Status{ErrorCode::kNotFound, fmt::format("table '{}' does not exist", name)};
  return *table;
}

Result<Table> make_table(const std::shared_ptr<Client::State>& client, const Result<TableSpec>& spec) {
  if (!spec.ok()) return spec.get_status();
  return Table(std::make_shared<Table::State>(
      Table::State{client, std::make_shared<const TableSpec>(*spec), {spec->name, spec->options}}));
}

}  // namespace

Result<Client> Client::connect(const std::filesystem::path& cluster_file, const ClientOptions& options) {
  if (options.timeout <= Duration{}) {
    return Status{
        ErrorCode::kInvalidArgument,
        fmt::format("ClientOptions::timeout is {} ns; it must be positive", options.timeout.count())};
  }
  ClientOptions bounded_options = options;
  bounded_options.timeout = std::min(options.timeout, client::kMaxTimeout);
  const auto access = client::load_cluster_access(cluster_file);
  if (!access.ok()) return access.get_status();
  auto engine = client::ClientEngine::create(*access, bounded_options);
  if (!engine.ok()) return engine.get_status();
  auto state = std::make_shared<State>();
  state->access = *access;
  state->options = bounded_options;
  state->thread = client::IoThread::start(std::move(*engine));
  return Client(state);
}

Result<Table> Client::create_table(const std::string& name, const TableOptions& options) const {
  const TableSpec table{.name = name, .options = options};
  return make_table(state_, find_table(update_catalog(*state_, CatalogAction::kCreate, table), name));
}

// Runs on the calling thread with a core of its own, so it never delays the client's lookups.
Result<Table> Client::import_table(const std::string& name, const TableOptions& options,
                                   const RowSource& source, ImportPart part) const {
  const auto engine = client::ClientEngine::create(state_->access, state_->options, kImportIoThreadCount);
  if (!engine.ok()) return engine.get_status();
  EventLoop& loop = *(*engine)->loop;
  std::optional<Result<TableSpec>> spec;
  (*engine)->core->import_table(name, options, source, part, [&](Result<TableSpec> result) {
    spec = std::move(result);
    loop.stop();
  });
  loop.run();
  return make_table(state_, *spec);
}

Result<Table> Client::open_table(const std::string& name) const {
  return make_table(state_, find_table(update_catalog(*state_, CatalogAction::kList, {}), name));
}

Result<std::vector<TableInfo>> Client::list_tables() const {
  const Result<std::vector<TableSpec>> tables = update_catalog(*state_, CatalogAction::kList, {});
  if (!tables.ok()) return tables.get_status();
  std::vector<TableInfo> infos;
  for (const TableSpec& table : *tables) infos.push_back({table.name, table.options});
  std::ranges::sort(infos, {}, &TableInfo::name);
  return infos;
}

Status Client::drop_table(const std::string& name) const {
  const Result<TableSpec> table = find_table(update_catalog(*state_, CatalogAction::kList, {}), name);
  if (!table.ok()) return table.get_status();
  return update_catalog(*state_, CatalogAction::kDrop, *table).get_status();
}

Status Client::open_connections(std::chrono::nanoseconds timeout) const {
  const auto start_call = [](ClientCore& core, Duration deadline, StatusCallback on_complete) {
    return core.open_connections(deadline, std::move(on_complete));
  };
  return state_->thread->submit_call(timeout, nullptr, start_call).wait();
}

ClientStatistics Client::get_statistics() const { return state_->thread->get_statistics(); }

}  // namespace batchstore
