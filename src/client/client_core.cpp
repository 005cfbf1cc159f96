#include "client/client_core.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include "client/connect_call.h"
#include "client/decode_call.h"
#include "client/import_call.h"
#include "client/lookup_call.h"
#include "client/server_router.h"
#include "client/write_call.h"
#include "protocol/required_role.h"

namespace batchstore {

struct ClientCore::State {
  State(const ClusterConfig& config, std::shared_ptr<const Layout> layout, Runtime& runtime, Network& network,
        const ClientOptions& options)
      : context{config, std::move(layout), runtime, network, options} {
    for (GroupId group = 0; group < config.group_count; ++group) {
      groups.push_back(std::make_unique<client::GroupClient>(context, group, servers));
    }
  }

  std::shared_ptr<const client::TableContext> get_table(const TableSpec& spec) {
    if (tables.size() > kMaxTableCount) tables.clear();
    std::shared_ptr<const client::TableContext>& table = tables[spec.id];
    // A primary reads with other UnwrittenRows than the table's, so that it sees version 0.
    if (!table || table->spec.state != spec.state ||
        table->spec.options.unwritten_rows != spec.options.unwritten_rows) {
      table = std::make_shared<client::TableContext>(spec, context.layout->get_parameters());
    }
    return table;
  }

  template <typename CallType, typename... Arguments>
  CallId start_call(Duration deadline, Arguments&&... arguments) {
    return context.calls.start_call(
        std::make_unique<CallType>(context, groups, std::forward<Arguments>(arguments)...), deadline);
  }

  // The nodes enforce `required_role` too, but by closing a connection that other calls share.
  template <typename CallType, typename... Arguments>
  CallId start_privileged_call(Role required_role, Duration deadline, Arguments&&... arguments) {
    Status permission;
    if (const Role role = context.network.get_role(); role < required_role) {
      permission = {ErrorCode::kPermissionDenied,
                    fmt::format("this call requires the {} secret, but {} holds the {} secret",
                                get_role_name(required_role), context.config.client_secret_file.string(),
                                get_role_name(role))};
    }
    return context.calls.start_call(
        std::make_unique<CallType>(context, groups, std::forward<Arguments>(arguments)...), deadline,
        std::move(permission));
  }

  client::ClientContext context;
  client::GroupClients groups;
  client::WriteWindow write_window;
  client::ServerRouter router{context, groups};
  client::ServerPool servers{context, router};
  absl::flat_hash_map<TableId, std::shared_ptr<const client::TableContext>> tables;
};

ClientCore::ClientCore(const ClusterConfig& config, std::shared_ptr<const Layout> layout, Runtime& runtime,
                       Network& network, const ClientOptions& options)
    : state_(std::make_unique<State>(config, std::move(layout), runtime, network, options)) {}

ClientCore::~ClientCore() = default;

CallId ClientCore::get_rows(const TableSpec& table, std::span<const int64_t> ids, MutableBytes rows,
                            std::span<Version> versions, Duration deadline, StatusCallback on_complete) {
  return state_->start_call<client::LookupCall>(deadline, state_->get_table(table),
                                                client::LookupArguments{ids, rows, versions},
                                                std::move(on_complete));
}

CallId ClientCore::write_rows(const TableSpec& table, WriteKind kind, std::span<const int64_t> ids,
                              Bytes rows, Version expected_version, std::span<Version> versions,
                              Duration deadline, StatusCallback on_complete) {
  return state_->start_privileged_call<client::WriteCall>(
      Role::kWriter, deadline, state_->write_window, state_->get_table(table),
      client::WriteArguments{kind, ids, rows, expected_version, versions}, std::move(on_complete));
}

CallId ClientCore::update_rows(const TableSpec& table, const RowUpdate& update, std::span<const int64_t> ids,
                               Bytes inputs, std::span<Version> versions, Duration deadline,
                               StatusCallback on_complete) {
  return state_->start_call<client::WriteCall>(
      deadline, state_->write_window, state_->get_table(table),
      client::WriteArguments{WriteKind::kUpdate, ids, inputs, 0, versions, update}, std::move(on_complete));
}

CallId ClientCore::decode_symbols(const TableSpec& table, Position position,
                                  std::span<const StripeId> stripes, Duration deadline,
                                  absl::AnyInvocable<void(StripeId, Bytes)> on_symbol,
                                  StatusCallback on_complete) {
  return state_->start_call<client::DecodeCall>(
      deadline, state_->get_table(table), client::DecodeArguments{position, stripes, std::move(on_symbol)},
      std::move(on_complete));
}

CallId ClientCore::update_catalog(CatalogAction action, const TableSpec& table, Duration deadline,
                                  absl::AnyInvocable<void(Result<Catalog>)> on_complete) {
  return state_->start_privileged_call<client::CatalogCall>(get_required_role(action), deadline, action,
                                                            table, std::move(on_complete));
}

CallId ClientCore::import_table(const std::string& name, const TableOptions& options, RowSource source,
                                ImportPart part, absl::AnyInvocable<void(Result<TableSpec>)> on_complete) {
  return state_->start_privileged_call<client::ImportCall>(Role::kClient, client::CallRegistry::kNoDeadline,
                                                           TableSpec{.name = name, .options = options},
                                                           std::move(source), part, std::move(on_complete));
}

CallId ClientCore::open_connections(Duration deadline, StatusCallback on_complete) {
  return state_->start_call<client::ConnectCall>(deadline, std::move(on_complete));
}

void ClientCore::cancel_call(CallId call) { state_->context.calls.cancel_call(call); }

const ClientStatistics& ClientCore::get_statistics() const { return state_->context.statistics; }

std::unique_ptr<PeerReader> create_peer_reader(const ClusterConfig& config,
                                               std::shared_ptr<const Layout> layout, Runtime& runtime,
                                               Network& network) {
  return std::make_unique<ClientCore>(config, std::move(layout), runtime, network,
                                      ClientOptions{.cache_bytes = 0});
}

}  // namespace batchstore
