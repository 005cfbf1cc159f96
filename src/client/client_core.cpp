#include "client/client_core.h"

#include <fmt/core.h>

#include "client/catalog/catalog_call.h"
#include "client/catalog/table_registry.h"
#include "client/connect_call.h"
#include "client/export/row_list_call.h"
#include "client/import/import_call.h"
#include "client/keyed/keyed_lookup_call.h"
#include "client/keyed/keyed_write_call.h"
#include "client/links/server_router.h"
#include "client/migration/migration_call.h"
#include "client/read/decode_call.h"
#include "client/read/lookup_call.h"
#include "client/write/write_call.h"
#include "protocol/required_role.h"

namespace batchstore {

struct ClientCore::State {
  using TableContexts = absl::InlinedVector<std::shared_ptr<const client::TableContext>, 1>;

  State(const ClusterConfig& config, std::shared_ptr<const Layout> layout, Runtime& runtime, Network& network,
        const ClientOptions& options, MutableBytes cache_memory)
      : context{{config, std::move(layout), [this] { on_topology_change(); }}, runtime, network, options} {
    if (!cache_memory.empty())
      context.cache = std::make_unique<cache::HostCache>(cache_memory, runtime.generate_random());
    if (network.get_role() != Role::kNode) context.gateways = &gateways.emplace(context);
    if (context.layouts.empty()) context.finder = &finder.emplace(context);
    on_topology_change();
  }

  void on_topology_change() {
    if (gateways) gateways->on_topology_change();
    for (const auto& group : groups) {
      group->get_leader().on_topology_change();
    }
    for (GroupId group = groups.size(); group < context.config.group_count; ++group) {
      groups.push_back(
          std::make_unique<client::GroupClient>(context, group, servers, read_sender, [this, group] {
            if (tables.on_view_change(group)) index_cache.discard_pages();
          }));
    }
    tables.on_topology_change();
    context.calls.notify_group_change();
  }

  // The nodes enforce `required_role` too, but by closing a connection that other calls share.
  Status check_role(Role required_role) const {
    const Role role = context.network.get_role();
    if (role >= required_role) return {};
    return {ErrorCode::kPermissionDenied,
            fmt::format("this call requires the {} secret, but {} holds the {} secret",
                        get_role_name(required_role), context.config.client_secret_file.string(),
                        get_role_name(role))};
  }

  template <typename CallType, typename... Arguments>
  CallId start_call(Role required_role, Duration deadline, Arguments&&... arguments) {
    auto call = std::make_unique<CallType>(context, groups, std::forward<Arguments>(arguments)...);
    return context.calls.start_call(std::move(call), deadline, check_role(required_role));
  }

  template <typename CallType, typename... Arguments>
  CallId start_table_call(Role required_role, Duration deadline, const TableContexts& used_tables,
                          Arguments&&... arguments) {
    Status precondition = check_role(required_role);
    client::TableCreationIds creation_ids;
    std::shared_ptr<const client::TableContext> widest_table = used_tables.front();
    for (const auto& table : used_tables) {
      if (precondition.ok()) precondition = tables.check_groups_exist(*table);
      if (precondition.ok()) precondition = tables.check_not_moved(*table);
      if (precondition.ok()) tables.refresh_table(*table);
      creation_ids.push_back(table->spec.creation_id);
      if (table->group_count > widest_table->group_count) widest_table = table;
    }
    auto call = std::make_unique<CallType>(context, groups, std::forward<Arguments>(arguments)...);
    absl::AnyInvocable<Status()> check_readiness;
    if (!tables.check_groups(*widest_table).ok())
      check_readiness = [this, widest_table] { return tables.check_groups(*widest_table); };
    return context.calls.start_call(std::move(call), deadline, std::move(precondition),
                                    std::move(creation_ids), std::move(check_readiness));
  }

  client::ClientContext context;
  client::IndexCache index_cache{context.options.index_cache_bytes};
  std::optional<client::GatewayLink> gateways;
  client::GroupClients groups;
  client::ServerRouter router{context, groups};
  client::ServerPool& servers = router.get_servers();
  client::ReadSender read_sender{context, servers};
  client::RowListLinks row_list_links{context};
  client::TableRegistry tables{context, groups};
  std::optional<client::ClusterFinder> finder;
};

ClientCore::ClientCore(const ClusterConfig& config, std::shared_ptr<const Layout> layout, Runtime& runtime,
                       Network& network, const ClientOptions& options, MutableBytes cache_memory)
    : state_(std::make_unique<State>(config, std::move(layout), runtime, network, options, cache_memory)) {}

ClientCore::~ClientCore() = default;

CallId ClientCore::get_rows(std::span<const TableRows> lookups, const LookupOptions& options,
                            Duration deadline, StatusCallback on_complete) {
  State::TableContexts entries;
  entries.reserve(lookups.size());
  for (const TableRows& lookup : lookups) entries.push_back(state_->tables.get_table(*lookup.table));
  return state_->start_table_call<client::LookupCall>(Role::kReader, deadline, entries, entries, lookups,
                                                      options, std::move(on_complete));
}

CallId ClientCore::write_rows(const TableSpec& table, WriteKind kind, std::span<const int64_t> ids,
                              Bytes rows, Version expected_version, std::span<uint64_t> versions,
                              Duration deadline, StatusCallback on_complete,
                              std::optional<uint64_t> incarnation) {
  const auto entry = state_->tables.get_table(table);
  return state_->start_table_call<client::WriteCall>(
      Role::kWriter, deadline, {entry}, entry,
      client::WriteArguments{
          kind, ids, rows, expected_version, versions, {}, incarnation.value_or(table.incarnation)},
      std::move(on_complete));
}

CallId ClientCore::update_rows(const TableSpec& table, const RowUpdate& update, std::span<const int64_t> ids,
                               Bytes inputs, std::span<uint64_t> versions, Duration deadline,
                               StatusCallback on_complete, std::optional<uint64_t> incarnation) {
  const auto entry = state_->tables.get_table(table);
  return state_->start_table_call<client::WriteCall>(
      Role::kWriter, deadline, {entry}, entry,
      client::WriteArguments{WriteKind::kUpdate, ids, inputs, 0, versions, update,
                             incarnation.value_or(table.incarnation)},
      std::move(on_complete));
}

CallId ClientCore::get_keys(StoredRowReader& reader, std::span<const TableRows> lookups,
                            const LookupOptions& options, Duration deadline, StatusCallback on_complete) {
  return state_->context.calls.start_call(
      std::make_unique<client::KeyedLookupCall>(state_->context, state_->index_cache, reader, lookups,
                                                options, deadline, std::move(on_complete)),
      client::CallRegistry::kNoDeadline);
}

CallId ClientCore::write_keys(const TableSpec& table, const KeyedWrite& write, Duration deadline,
                              StatusCallback on_complete) {
  // An idle client may have missed a restart, after which its cached pages are discarded.
  const bool uses_cached_pages = std::ranges::any_of(
      state_->groups, [](const auto& group) { return group->get_writer().has_recent_commit_index(); });
  return state_->context.calls.start_call(
      std::make_unique<client::KeyedWriteCall>(state_->context, state_->index_cache, *this,
                                               state_->tables.get_table(table), write, uses_cached_pages,
                                               deadline, std::move(on_complete)),
      client::CallRegistry::kNoDeadline, state_->check_role(Role::kWriter));
}

CallId ClientCore::decode_symbols(const TableSpec& table, Position position,
                                  std::span<const StripeId> stripes, Duration deadline,
                                  absl::AnyInvocable<void(StripeId, Bytes)> on_symbol,
                                  StatusCallback on_complete) {
  const auto entry = state_->tables.get_table(table);
  return state_->start_table_call<client::DecodeCall>(
      Role::kReader, deadline, {entry}, entry,
      client::DecodeArguments{position, stripes, std::move(on_symbol)}, std::move(on_complete));
}

CallId ClientCore::submit_command(CatalogCommand command, Duration deadline,
                                  absl::AnyInvocable<void(Result<CatalogReply>)> on_complete) {
  const Role role = get_required_role(command);
  return state_->start_call<client::CatalogCall>(role, deadline, std::move(command), std::move(on_complete));
}

CallId ClientCore::update_catalog(CatalogCommand command, Duration deadline,
                                  absl::AnyInvocable<void(Result<Catalog>)> on_complete) {
  return submit_command(std::move(command), deadline,
                        [on_complete = std::move(on_complete)](Result<CatalogReply> reply) mutable {
                          reply.ok() ? on_complete(std::move(reply->catalog))
                                     : on_complete(reply.get_status());
                        });
}

CallId ClientCore::import_table(const std::string& name, const TableOptions& options, RowSource source,
                                ImportPart part, absl::AnyInvocable<void(Result<TableSpec>)> on_complete,
                                IfExists if_exists, const std::string& pool_name) {
  return state_->start_call<client::ImportCall>(
      Role::kAdministrator, client::CallRegistry::kNoDeadline,
      TableSpec{.name = name,
                .options = options,
                .replaces_existing = if_exists == IfExists::kReplace,
                .pool_name = pool_name},
      std::move(source), part, std::move(on_complete));
}

CallId ClientCore::migrate_table(const TableSpec& table, const std::string& pool_name,
                                 MigrationProgress on_progress, StatusCallback on_complete) {
  return state_->start_call<client::MigrationCall>(Role::kAdministrator, client::CallRegistry::kNoDeadline,
                                                   *this, table, pool_name, std::move(on_progress),
                                                   std::move(on_complete));
}

CallId ClientCore::list_written_rows(const TableSpec& table, const RowListArguments& arguments,
                                     RowList& result, Duration deadline, StatusCallback on_complete) {
  const auto entry = state_->tables.get_table(table);
  return state_->start_table_call<client::RowListCall>(Role::kReader, deadline, {entry},
                                                       state_->row_list_links, entry, arguments, result,
                                                       std::move(on_complete));
}

CallId ClientCore::open_connections(Duration deadline, StatusCallback on_complete) {
  return state_->start_call<client::ConnectCall>(Role::kReader, deadline, state_->servers,
                                                 std::move(on_complete));
}

CommitIndex ClientCore::get_commit_index(GroupId group) {
  return state_->groups[group]->get_leader().get_commit_index();
}

void ClientCore::merge_nodes(const Topology& topology) {
  if (state_->context.topology.merge_nodes(topology).ok()) state_->on_topology_change();
}

void ClientCore::cancel_call(CallId call) { state_->context.calls.cancel_call(call); }

const ClusterConfig& ClientCore::get_config() const { return state_->context.config; }

const ClientStatistics& ClientCore::get_statistics() const { return state_->context.statistics; }

Status ClientCore::prepend_refusal(Duration start_time, Status result) const {
  return state_->context.calls.prepend_refusal(start_time, std::move(result));
}

void ClientCore::set_connection_limit_handler(Callback handler) {
  state_->context.on_connection_limit = std::move(handler);
}

std::unique_ptr<PeerReader> create_peer_reader(const ClusterConfig& config,
                                               std::shared_ptr<const Layout> layout, Runtime& runtime,
                                               Network& network) {
  return std::make_unique<ClientCore>(config, std::move(layout), runtime, network,
                                      ClientOptions{.cache_bytes = 0});
}

}  // namespace batchstore
