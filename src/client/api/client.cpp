#include <fmt/core.h>

#include "client/api/cancellation_scope.h"
#include "client/api/catalog_access.h"
#include "client/api/deadline_scope.h"
#include "client/api/restore_check.h"
#include "client/api/row_calls.h"
#include "client/keyed/keyed_import.h"
#include "io/background_thread.h"
#include "placement/state_table.h"
#include "protocol/row_update.h"

namespace batchstore {
namespace {

using client::confirm_refusal;
using client::make_table;
using client::update_catalog;
using client::wait_for_earlier_change;

Result<TableSpec> find_table(const Result<std::vector<TableSpec>>& tables, const std::string& name) {
  if (!tables.ok()) return tables.get_status();
  const auto table = std::ranges::find(*tables, name, &TableSpec::name);
  if (table == tables->end() || table->parent_id != 0)
    return Status{ErrorCode::kNotFound, fmt::format("table '{}' does not exist", name)};
  return *table;
}

Result<std::vector<TableSpec>> update_binding(const Table::State& table, const CatalogCommand& command) {
  const std::shared_ptr<const TableSpec> previous = table.binding->get_spec();
  Result<std::vector<TableSpec>> tables = update_catalog(*table.client, command);
  if (!tables.ok()) return tables;
  if (Status status = table.binding->update_entry(*tables, previous); !status.ok()) return status;
  return tables;
}

Result<TableSpec> find_table_to_open(const std::vector<TableSpec>& tables, const std::string& name,
                                     uint64_t creation_id) {
  if (creation_id == 0) return find_table(tables, name);
  const TableSpec* table = find_current_entry(tables, creation_id);
  if (table != nullptr && table->parent_id == 0) return *table;
  return Status{ErrorCode::kNotFound,
                fmt::format("table '{}' was dropped{}", name,
                            find_table(tables, name).ok() ? "; its name now refers to another table" : "")};
}

// Also waits for the client's queued writes.
Result<std::vector<NamedSnapshot>> prepare_snapshots(const Client& client,
                                                     std::span<const TableSnapshot> snapshots) {
  const Client::State& state = client.get_state();
  if (Status status = client::wait_for_write_queue(state); !status.ok()) return status;
  std::vector<NamedSnapshot> arguments;
  for (const auto& [table, name] : snapshots) {
    if (Status status = client::check_same_client(state, table); !status.ok()) return status;
    if (Status status = client::check_writable(*table.get_state().binding); !status.ok()) return status;
    arguments.push_back({*table.get_state().binding->get_spec(), name});
  }
  return arguments;
}

Result<TableSpec> find_state_table(const Result<std::vector<TableSpec>>& tables, const TableSpec& parent,
                                   OptimizerKind optimizer) {
  if (!tables.ok()) return tables.get_status();
  const std::string name = fmt::format("{}.{}", parent.name, get_optimizer_name(optimizer));
  const TableSpec* current_parent = find_current_entry(*tables, parent.get_origin_id());
  for (const TableSpec& table : *tables) {
    if (current_parent != nullptr && is_state_table_of(table, *current_parent, optimizer)) return table;
  }
  return Status{ErrorCode::kNotFound, fmt::format("optimizer state '{}' was dropped", name)};
}

// Unlike a list, never returns the cached catalog of a group that cannot reach etcd.
Result<CatalogReply> read_current_catalog(const Client::State& client) {
  Result<CatalogReply> listing = client::submit_command(client, ListTables{}, client.options.timeout);
  if (!listing.ok() || !listing->is_cached) return listing;
  // No table has the id 0, so this changes no table, but its reply always follows a read of etcd.
  return client::submit_command(client, DropTable{}, client.options.timeout);
}

// Returns kNotFound only if the current catalog lacks a name, and all groups have applied that catalog.
Result<std::vector<TableSpec>> find_tables_to_change(const Client::State& client,
                                                     const std::vector<std::string>& names) {
  const Result<CatalogReply> listing = read_current_catalog(client);
  if (!listing.ok()) return listing.get_status();
  const Result<std::vector<TableSpec>> published = client::list_published_tables(listing->catalog.tables);
  std::vector<TableSpec> tables;
  for (const std::string& name : names) {
    Result<TableSpec> table = find_table(published, name);
    if (!table.ok()) {
      const Status status =
          wait_for_earlier_change(client, listing->catalog.get_version(), table.get_status().message);
      return status.ok() ? table.get_status() : status;
    }
    tables.push_back(*std::move(table));
  }
  return tables;
}

}  // namespace

Result<Client> Client::connect(const std::filesystem::path& cluster_file, const ClientOptions& options) {
  if (options.timeout <= Duration{}) {
    return Status{
        ErrorCode::kInvalidArgument,
        fmt::format("ClientOptions::timeout is {} ns; it must be positive", options.timeout.count())};
  }
  if (options.max_queued_writes == 0) {
    return Status{ErrorCode::kInvalidArgument, "max_queued_writes is 0; it must be positive"};
  }
  ClientOptions bounded_options = options;
  bounded_options.timeout = std::min(options.timeout, client::kMaxTimeout);
  const auto access = client::load_cluster_access(cluster_file);
  if (!access.ok()) return access.get_status();
  auto engine = client::ClientEngine::create(*access, bounded_options);
  if (!engine.ok()) return engine.get_status();
  std::shared_ptr<State> state;
  const absl::Status status = catch_thread_error(
      [&] { state = std::make_shared<State>(*access, bounded_options, std::move(*engine)); });
  if (!status.ok()) return Status{ErrorCode::kUnavailable, std::string(status.message())};
  return Client(state);
}

Result<Table> Client::create_table(const std::string& name, const TableOptions& options,
                                   const std::string& pool) const {
  const client::DeadlineScope deadline_scope(state_->options.timeout);
  const Result<std::vector<TableSpec>> tables = update_catalog(*state_, CreateTable{name, options, 0, pool});
  if (!tables.ok()) return confirm_refusal(*state_, tables.get_status(), {name});
  return make_table(state_, find_table(tables, name));
}

// Runs on the calling thread with a core of its own, so it never delays the client's lookups.
Result<Table> Client::import_table(const std::string& name, const TableOptions& options,
                                   const RowSource& source, ImportPart part, IfExists if_exists,
                                   const std::string& pool) const {
  TableOptions stored_options = options;
  RowSource stored_rows = source;
  if (Status status =
          client::prepare_keyed_import(stored_options, stored_rows, part, client::get_write_time());
      !status.ok())
    return status;
  // The handle will use the client's own core, which learns the cluster's layout in this call.
  if (Status status = update_catalog(*state_, ListTables{}).get_status(); !status.ok()) return status;
  const auto engine =
      client::ClientEngine::create(state_->access, state_->options, client::kImportIoThreadCount);
  if (!engine.ok()) return engine.get_status();
  EventLoop& loop = *(*engine)->loop;
  std::optional<Result<TableSpec>> spec;
  ClientCore& core = *(*engine)->core;
  const CallId call = core.import_table(
      name, stored_options, std::move(stored_rows), part,
      [&](Result<TableSpec> result) {
        spec = std::move(result);
        loop.stop();
      },
      if_exists, pool);
  const std::stop_callback on_stop(client::CancellationScope::get_token(),
                                   [&] { loop.post([&] { core.cancel_call(call); }); });
  loop.run();
  return spec->ok() ? make_table(state_, *spec) : confirm_refusal(*state_, spec->get_status(), {name});
}

Result<Table> Client::open_table(const std::string& name, const OpenOptions& options) const {
  const uint64_t start_tick = state_->incarnations.advance_clock();
  const Result<std::vector<TableSpec>> tables = update_catalog(*state_, ListTables{});
  if (!tables.ok()) return tables.get_status();
  const Result<TableSpec> table = find_table_to_open(*tables, name, options.creation_id);
  if (!table.ok()) return table.get_status();
  auto incarnation = std::make_shared<client::HandleIncarnation>(
      table->get_origin_id(), options.incarnation.value_or(table->incarnation));
  if (!options.incarnation) incarnation->interval = {start_tick, state_->incarnations.advance_clock()};
  Result<Table> handle = make_table(state_, table, nullptr, options.follows_name, std::move(incarnation));
  handle->get_state().binding->confirm_entry(*tables);
  return handle;
}

Status Client::rename_table(const std::string& name, const std::string& new_name, IfExists if_exists) const {
  const TableRename rename{name, new_name};
  return rename_tables({&rename, 1}, if_exists);
}

Status Client::rename_tables(std::span<const TableRename> renames, IfExists if_exists) const {
  if (renames.empty()) return {};
  if (renames.size() > kMaxTableCount) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("renames has {} entries, but a cluster has at most {} tables", renames.size(),
                        kMaxTableCount)};
  }
  const client::DeadlineScope deadline_scope(state_->options.timeout);
  // The readers of a new name must not find the table without its queued writes.
  if (Status status = client::wait_for_write_queue(*state_); !status.ok()) return status;
  std::vector<std::string> names;
  std::vector<std::string> new_names;
  for (const auto& [name, new_name] : renames) {
    names.push_back(name);
    new_names.push_back(new_name);
  }
  const Result<std::vector<TableSpec>> tables = find_tables_to_change(*state_, names);
  if (!tables.ok()) return tables.get_status();
  RenameTables command{.replaces_existing = if_exists == IfExists::kReplace};
  for (const TableSpec& table : *tables) {
    if (Status status = client::check_no_queued_error(*state_, table, "nothing was renamed"); !status.ok())
      return status;
    command.renames.push_back({table, new_names[command.renames.size()]});
  }
  return confirm_refusal(*state_, update_catalog(*state_, command).get_status(), new_names);
}

Result<std::vector<Table>> Client::create_snapshots(std::span<const TableSnapshot> snapshots) const {
  const client::DeadlineScope deadline_scope(state_->options.timeout);
  const Result<std::vector<NamedSnapshot>> arguments = prepare_snapshots(*this, snapshots);
  if (!arguments.ok()) return arguments.get_status();
  std::vector<std::string> names;
  for (const NamedSnapshot& snapshot : *arguments) {
    names.push_back(snapshot.name);
    Status status = client::check_no_queued_error(*state_, snapshot.table, "no snapshot was created");
    if (!status.ok()) return status;
  }
  const Result<std::vector<TableSpec>> tables = update_catalog(*state_, CreateSnapshots{*arguments});
  if (!tables.ok()) return confirm_refusal(*state_, tables.get_status(), names);
  std::vector<Table> handles;
  for (const TableSnapshot& snapshot : snapshots) {
    const Result<Table> handle = make_table(state_, find_table(tables, snapshot.name));
    if (!handle.ok()) return handle.get_status();
    handles.push_back(*handle);
  }
  return handles;
}

Status Client::restore_snapshots(std::span<const TableSnapshot> snapshots) const {
  const client::DeadlineScope deadline_scope(state_->options.timeout);
  const Result<std::vector<NamedSnapshot>> arguments = prepare_snapshots(*this, snapshots);
  if (!arguments.ok()) return arguments.get_status();
  if (Status status = client::check_snapshots_readable(*state_, *arguments); !status.ok()) return status;
  const uint64_t start_tick = state_->incarnations.advance_clock();
  Result<std::vector<TableSpec>> tables = update_catalog(*state_, RestoreSnapshots{*arguments});
  if (!tables.ok()) return tables.get_status();
  std::erase_if(*tables, [&](const TableSpec& table) {
    return std::ranges::none_of(
        *arguments, [&](const auto& snapshot) { return snapshot.table.origin_id == table.get_origin_id(); });
  });
  state_->incarnations.accept_incarnations(*tables, start_tick);
  return {};
}

Status Client::accept_restores() const {
  const uint64_t start_tick = state_->incarnations.advance_clock();
  const Result<std::vector<TableSpec>> tables = update_catalog(*state_, ListTables{});
  if (tables.ok()) state_->incarnations.accept_incarnations(*tables, start_tick);
  return tables.get_status();
}

Result<Table> Table::create_snapshot(const std::string& name) const {
  const TableSnapshot snapshot{*this, name};
  const Result<std::vector<Table>> handles = Client(state_->client).create_snapshots({&snapshot, 1});
  if (!handles.ok()) return handles.get_status();
  return handles->front();
}

Status Table::restore_snapshot(const std::string& name) const {
  const TableSnapshot snapshot{*this, name};
  return Client(state_->client).restore_snapshots({&snapshot, 1});
}

bool Table::is_snapshot() const { return state_->binding->get_spec()->is_snapshot(); }

Status Table::resize(uint64_t row_count) const {
  if (Status status = client::check_writable(*state_->binding); !status.ok()) return status;
  return update_binding(*state_, ResizeTable{*state_->binding->get_spec(), row_count}).get_status();
}

Status Table::refresh_info() const {
  client::IncarnationRegistry& incarnations = state_->client->incarnations;
  const uint64_t start_tick = incarnations.advance_clock();
  const Result<std::vector<TableSpec>> tables = update_binding(*state_, ListTables{});
  if (!tables.ok()) return tables.get_status();
  const std::shared_ptr<const TableSpec> spec = state_->binding->get_spec();
  const auto table =
      std::ranges::find(*tables, spec->parent_id != 0 ? spec->parent_id : spec->id, &TableSpec::id);
  if (table != tables->end())
    incarnations.update_incarnation(
        *state_->incarnation,
        {table->get_origin_id(), table->incarnation, {start_tick, incarnations.advance_clock()}});
  return {};
}

uint64_t Table::get_incarnation() const {
  return state_->client->incarnations.get_incarnation(*state_->incarnation);
}

Result<std::vector<TableInfo>> Client::list_tables() const {
  const Result<CatalogReply> reply = client::submit_command(*state_, ListTables{}, state_->options.timeout);
  if (!reply.ok()) return reply.get_status();
  std::vector<TableInfo> infos;
  for (const TableSpec& table : reply->catalog.tables) {
    if (table.parent_id != 0 || table.is_temporary() || !is_published(table.state)) continue;
    infos.push_back(client::make_table_info(table));
    if (const TableSpec* destination = find_destination(reply->catalog.tables, table.id))
      infos.back().destination_pool = client::make_table_info(*destination).pool;
  }
  std::ranges::sort(infos, {}, &TableInfo::name);
  return infos;
}

Status Client::drop_table(const std::string& name) const {
  const client::DeadlineScope deadline_scope(state_->options.timeout);
  const Result<std::vector<TableSpec>> tables = find_tables_to_change(*state_, {name});
  return tables.ok() ? update_catalog(*state_, DropTable{tables->front()}).get_status() : tables.get_status();
}

Result<Table> Table::open_optimizer_state(OptimizerKind optimizer) const {
  const client::DeadlineScope deadline_scope(state_->client->options.timeout);
  const Client::State& client = *state_->client;
  const std::shared_ptr<const TableSpec> previous = state_->binding->get_spec();
  const TableSpec& parent = *previous;
  absl::Status status = validate_optimizer_step(parent.options, {.kind = optimizer});
  if (optimizer == OptimizerKind::kSgd) status = absl::InvalidArgumentError("sgd has no state");
  if (parent.parent_id != 0) status = absl::InvalidArgumentError("it is an optimizer state itself");
  if (!status.ok()) {
    return Status{ErrorCode::kInvalidArgument, fmt::format("cannot open an optimizer state of table '{}': {}",
                                                           parent.name, std::string(status.message()))};
  }
  Result<std::vector<TableSpec>> tables = update_catalog(client, ListTables{});
  if (!tables.ok()) return tables.get_status();
  if (Status updated = state_->binding->update_entry(*tables, previous); !updated.ok()) return updated;
  if (!find_state_table(tables, parent, optimizer).ok()) {
    CreateOptimizerState command{*state_->binding->get_spec(), optimizer};
    command.table.creation_id =
        state_->binding->get_creation_id();  // It differs if the handle follows a name.
    tables = update_catalog(client, command);
  }
  const Result<TableSpec> spec = find_state_table(tables, parent, optimizer);
  if (!spec.ok()) return spec.get_status();
  return make_table(state_->client, spec, &*std::ranges::find(*tables, spec->parent_id, &TableSpec::id),
                    false, state_->incarnation);
}

Result<Table> client::find_optimizer_state(const Table& table, OptimizerKind optimizer) {
  const auto& [client, binding, incarnation] = table.get_state();
  const Result<std::vector<TableSpec>> tables = update_catalog(*client, ListTables{});
  const Result<TableSpec> spec = find_state_table(tables, *binding->get_spec(), optimizer);
  if (!spec.ok()) return spec.get_status();
  return make_table(client, spec, &*std::ranges::find(*tables, spec->parent_id, &TableSpec::id), false,
                    incarnation);
}

Status Table::drop_optimizer_state(OptimizerKind optimizer) const {
  const client::DeadlineScope deadline_scope(state_->client->options.timeout);
  if (Status status = client::check_writable(*state_->binding); !status.ok()) return status;
  const Client::State& client = *state_->client;
  // The drop would also discard the queued steps' changes of the rows.
  if (Status status = client::wait_for_write_queue(client); !status.ok()) return status;
  const Result<CatalogReply> listing = read_current_catalog(client);
  if (!listing.ok()) return listing.get_status();
  const Result<TableSpec> spec = find_state_table(client::list_published_tables(listing->catalog.tables),
                                                  *state_->binding->get_spec(), optimizer);
  if (spec.ok()) return update_catalog(client, DropTable{*spec}).get_status();
  if (spec.get_status().code != ErrorCode::kNotFound) return spec.get_status();
  return wait_for_earlier_change(client, listing->catalog.get_version(), "the optimizer state does not exist",
                                 {state_->binding->get_spec()->pool});
}

const ClientOptions& Client::get_options() const { return state_->options; }

Status Client::open_connections(std::chrono::nanoseconds timeout) const {
  const auto start_call = [](ClientCore& core, const client::CallPart&, Duration deadline,
                             StatusCallback on_complete) {
    return core.open_connections(deadline, std::move(on_complete));
  };
  return state_->thread->run_call(timeout, start_call);
}

ClientStatistics Client::get_statistics() const { return state_->thread->get_statistics(); }

}  // namespace batchstore
