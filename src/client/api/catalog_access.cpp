#include "client/api/catalog_access.h"

#include "client/api/deadline_scope.h"

namespace batchstore::client {

Result<CatalogReply> submit_command(const Client::State& client, const CatalogCommand& command,
                                    Duration timeout) {
  CatalogReply result;
  const auto start_call = [&](ClientCore& core, const CallPart&, Duration deadline,
                              StatusCallback on_complete) {
    return core.submit_command(
        command, deadline,
        [&result, on_complete = std::move(on_complete)](Result<CatalogReply> reply) mutable {
          if (reply.ok()) result = std::move(*reply);
          on_complete(reply.get_status());
        });
  };
  if (Status status = client.thread->run_call(timeout, start_call); !status.ok()) return status;
  return result;
}

Result<std::vector<TableSpec>> update_catalog(const Client::State& client, const CatalogCommand& command) {
  Result<CatalogReply> reply = submit_command(client, command, client.options.timeout);
  if (!reply.ok()) return reply.get_status();
  return list_published_tables(std::move(reply->catalog.tables));
}

Result<CatalogReply> refresh_binding(const Client::State& client, TableBinding& binding) {
  const std::shared_ptr<const TableSpec> previous = binding.get_spec();
  Result<CatalogReply> reply = submit_command(client, ListTables{}, client.options.timeout);
  if (!reply.ok()) return reply;
  if (Status status = binding.update_entry(reply->catalog.tables, previous); !status.ok()) return status;
  return reply;
}

std::vector<TableSpec> list_published_tables(std::vector<TableSpec> tables) {
  std::erase_if(tables, [](const TableSpec& spec) { return !is_published(spec.state) || spec.has_moved(); });
  return tables;
}

Result<CatalogReply> wait_for_all_groups(const Client::State& client, const CatalogVersion& version,
                                         const std::vector<PoolId>& pools,
                                         const std::vector<std::string>& names) {
  std::string delay;
  while (true) {
    Result<CatalogReply> reply =
        submit_command(client, AwaitChange{version, {}, pools, names}, client.options.timeout);
    if (!reply.ok())
      return Status{reply.get_status().code, delay.empty() ? reply.get_status().message : delay};
    if (!reply->is_pending) return reply;
    delay = std::move(reply->cause);
  }
}

Status wait_for_earlier_change(const Client::State& client, const CatalogVersion& version,
                               std::string_view fact, const std::vector<PoolId>& pools,
                               const std::vector<std::string>& names) {
  Status status = wait_for_all_groups(client, version, pools, names).get_status();
  if (status.ok() || status.code == ErrorCode::kCancelled || status.code == ErrorCode::kPermissionDenied)
    return status;
  return {ErrorCode::kOutcomeUnknown,
          fmt::format("{}, but an earlier change may not have reached all groups: {}", fact, status.message)};
}

Status confirm_refusal(const Client::State& client, const Status& refusal,
                       const std::vector<std::string>& names) {
  if (refusal.code != ErrorCode::kAlreadyExists) return refusal;
  const DeadlineScope deadline_scope(DeadlineScope::limit_timeout(client.options.timeout));
  Result<CatalogReply> listing = submit_command(client, ListTables{}, client.options.timeout);
  if (listing.ok() && listing->is_cached)
    listing = wait_for_all_groups(client, listing->catalog.get_version());
  if (!listing.ok()) return listing.get_status();
  const Catalog& catalog = listing->catalog;
  CatalogVersion version{catalog.rebuild_generation};
  std::vector<PoolId> pools;
  for (const TableSpec& table : catalog.tables) {
    if (std::ranges::count(names, table.name) == 0) continue;
    version.generation = std::max(version.generation, table.generation);
    pools.push_back(table.pool);
  }
  if (const uint64_t age = catalog.generation - version.generation; age < catalog.recent_changes.size())
    version.change_id = catalog.recent_changes[catalog.recent_changes.size() - 1 - age].id;
  const Status status = wait_for_earlier_change(client, version, refusal.message, pools, names);
  return status.ok() ? refusal : status;
}

Result<Table> make_table(const std::shared_ptr<Client::State>& client, const Result<TableSpec>& spec,
                         const TableSpec* parent, bool follows_name,
                         std::shared_ptr<HandleIncarnation> incarnation) {
  if (!spec.ok()) return spec.get_status();
  if (!incarnation)
    incarnation = std::make_shared<HandleIncarnation>(spec->get_origin_id(), spec->incarnation);
  return Table(std::make_shared<Table::State>(Table::State{
      client, std::make_shared<client::TableBinding>(*spec, parent, follows_name), std::move(incarnation)}));
}

Table bind_to_current_name(const Table& table) {
  const Table::State& state = table.get_state();
  const std::shared_ptr<const TableSpec> parent = state.binding->get_parent();
  TableSpec named = parent ? *parent : *state.binding->get_spec();
  named.creation_id = get_named_identity(named);
  named.origin_id = 0;
  return parent ? *make_table(state.client, *state.binding->get_spec(), &named, false, state.incarnation)
                : *make_table(state.client, named, nullptr, false, state.incarnation);
}

Status wait_for_write_queue(const Client::State& client) {
  if (client.write_queue.wait_for_writes(0, client.options.timeout)) return {};
  return {ErrorCode::kTimeout, "timed out behind the client's queued writes"};
}

Status check_no_queued_error(const Client::State& client, const TableReference& table,
                             std::string_view outcome) {
  const Status status = client.write_queue.find_error(table.origin_id);
  if (status.ok()) return {};
  return {status.code, fmt::format("{}, because a queued write to table '{}' failed and flush has not "
                                   "reported it yet: {}",
                                   outcome, table.name, status.message)};
}

}  // namespace batchstore::client
