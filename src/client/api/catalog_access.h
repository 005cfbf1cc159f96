// Blocking calls on the catalog, from which the public API is built.
#pragma once

#include "client/api/handle_states.h"

namespace batchstore::client {

Result<CatalogReply> submit_command(const Client::State& client, const CatalogCommand& command,
                                    Duration timeout);
// Returns the published tables after the command.
Result<std::vector<TableSpec>> update_catalog(const Client::State& client, const CatalogCommand& command);
// Reads the catalog into `binding`.
Result<CatalogReply> refresh_binding(const Client::State& client, TableBinding& binding);
std::vector<TableSpec> list_published_tables(std::vector<TableSpec> tables);
// Waits until all groups of `pools`, or of all pools if that is empty, have applied the catalog `version`.
// `names` is as in AwaitChange. Returns the catalog of one of their leaders. Requires a DeadlineScope.
Result<CatalogReply> wait_for_all_groups(const Client::State& client, const CatalogVersion& version,
                                         const std::vector<PoolId>& pools = {},
                                         const std::vector<std::string>& names = {});
// After a change with an unknown outcome, a group may still contradict `fact`, which holds in `version`.
Status wait_for_earlier_change(const Client::State& client, const CatalogVersion& version,
                               std::string_view fact, const std::vector<PoolId>& pools = {},
                               const std::vector<std::string>& names = {});
// Returns `refusal`, but kAlreadyExists only once their pools have the tables among `names`. It awaits no
// later change, so that a group without a leader does not hide an older table.
Status confirm_refusal(const Client::State& client, const Status& refusal,
                       const std::vector<std::string>& names);
// `parent` is null unless `spec` is an optimizer's state. By default, the handle has the incarnation of
// `spec`.
Result<Table> make_table(const std::shared_ptr<Client::State>& client, const Result<TableSpec>& spec,
                         const TableSpec* parent = nullptr, bool follows_name = false,
                         std::shared_ptr<HandleIncarnation> incarnation = nullptr);
// Returns a handle of `table`, or of an optimizer state, whose writes end with kNotFound once the table has
// been renamed.
Table bind_to_current_name(const Table& table);
// Like Table::open_optimizer_state, but fails with kNotFound if the state is missing.
Result<Table> find_optimizer_state(const Table& table, OptimizerKind optimizer);
// Waits for the client's queued writes, and leaves their errors to Client::flush.
Status wait_for_write_queue(const Client::State& client);
// Fails while flush has not reported the error of a queued write to `table`. `outcome` starts the message.
Status check_no_queued_error(const Client::State& client, const TableReference& table,
                             std::string_view outcome);

}  // namespace batchstore::client
