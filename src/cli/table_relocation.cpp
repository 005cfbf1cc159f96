#include "cli/table_relocation.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cli/client_support.h"
#include "cli/transfer_progress.h"
#include "client/api/catalog_access.h"
#include "cluster/polling.h"
#include "common/errors.h"
#include "config/cluster_layout.h"

namespace batchstore {
namespace {

// The other entries move with such a table, or end by themselves.
bool is_movable(const TableSpec& table) {
  return table.parent_id == 0 && is_published(table.state) && !table.is_temporary() && !table.is_snapshot();
}

std::vector<TableSpec> list_group_tables(const Catalog& catalog, GroupId group) {
  std::vector<TableSpec> tables = catalog.tables;
  std::erase_if(tables, [&](const TableSpec& table) {
    return !std::ranges::binary_search(table.list_groups(), group);
  });
  return tables;
}

absl::Status check_no_snapshot(const std::vector<TableSpec>& tables, GroupId group) {
  std::vector<std::string> names;
  for (const TableSpec& table : tables) {
    if (table.is_snapshot() && table.parent_id == 0 && !table.is_temporary()) names.push_back(table.name);
  }
  if (names.empty()) return absl::OkStatus();
  return make_failed_precondition(
      R"(a snapshot cannot move, and group {} stores "{}"; export or drop them, and repeat the command)",
      group, fmt::join(names, R"(", ")"));
}

}  // namespace

absl::StatusOr<Catalog> TableRelocation::read_catalog() const {
  Result<CatalogReply> reply = client::submit_command(client_.get_state(), ListTables{}, timeout_);
  if (!reply.ok()) return convert_client_status(reply.get_status());
  if (reply->is_cached) return absl::UnavailableError("etcd does not answer");
  return std::move(reply->catalog);
}

std::vector<GroupId> TableRelocation::list_open_groups(const Catalog& catalog, PoolId pool) const {
  std::vector<GroupId> groups = config_.list_groups(pool);
  std::erase_if(groups, [&](GroupId group) { return catalog.get_group_use(group) != GroupUse::kOpen; });
  return groups;
}

absl::Status TableRelocation::set_group_use(GroupId group, GroupUse use) const {
  const SetGroupUse command{group, use, config_.get_pool_id(group)};
  return convert_client_status(client::submit_command(client_.get_state(), command, timeout_).get_status());
}

absl::StatusOr<PoolId> TableRelocation::choose_destination(GroupId group, const std::string& name) const {
  Catalog catalog;
  BATCHSTORE_RETURN_IF_ERROR(wait_until(timeout_, [&] {
    BATCHSTORE_ASSIGN_OR_RETURN(catalog, read_catalog());
    return absl::OkStatus();
  }));
  std::vector<PoolId> pools = list_remaining_pools(config_);
  std::erase_if(pools, [&](PoolId pool) {
    return std::ranges::all_of(list_open_groups(catalog, pool),
                               [&](GroupId other) { return other == group; });
  });
  if (pools.empty()) return make_failed_precondition("group {} is the cluster's last open group", group);
  const auto is_possible = [&](PoolId pool) { return std::ranges::binary_search(pools, pool); };
  BATCHSTORE_ASSIGN_OR_RETURN(const PoolId pool, find_pool(config_, name));
  if (name.empty() && is_possible(config_.get_pool_id(group))) return config_.get_pool_id(group);
  if (is_possible(pool)) return pool;
  if (!name.empty()) return make_failed_precondition("pool '{}' would have no open group", name);
  if (pools.size() == 1) return pools.front();
  return make_invalid_argument("group {} is the last of pool '{}'; give its tables another with --pool",
                               group, config_.get_pool(config_.get_pool_id(group)).pool_name);
}

absl::StatusOr<std::vector<TableSpec>> TableRelocation::wait_for_movable_tables(GroupId group) const {
  std::vector<TableSpec> tables;
  bool has_printed = false;
  BATCHSTORE_RETURN_IF_ERROR(wait_until(timeout_, [&] {
    BATCHSTORE_ASSIGN_OR_RETURN(const Catalog catalog, read_catalog());
    tables = list_group_tables(catalog, group);
    BATCHSTORE_RETURN_IF_ERROR(check_no_snapshot(tables, group));
    const size_t other_count = std::erase_if(tables, std::not_fn(is_movable));
    if (!tables.empty() || other_count == 0) return absl::OkStatus();
    const std::string cause =
        fmt::format("group {} stores {} sources of migrations, snapshots of exports or unfinished imports",
                    group, other_count);
    if (!std::exchange(has_printed, true)) fmt::print(stderr, "waiting, because {}\n", cause);
    return absl::UnavailableError(cause);
  }));
  return tables;
}

absl::Status TableRelocation::retire_group(GroupId group, PoolId destination) const {
  BATCHSTORE_ASSIGN_OR_RETURN(const Catalog catalog, read_catalog());
  BATCHSTORE_RETURN_IF_ERROR(check_no_snapshot(list_group_tables(catalog, group), group));
  if (catalog.get_group_use(group) == GroupUse::kOpen)
    BATCHSTORE_RETURN_IF_ERROR(set_group_use(group, GroupUse::kClosed));
  const auto migrate_all_tables = [&] {
    while (true) {
      BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<TableSpec> tables, wait_for_movable_tables(group));
      if (tables.empty()) return set_group_use(group, GroupUse::kRetired);
      BATCHSTORE_RETURN_IF_ERROR(migrate_tables(tables, destination));
      BATCHSTORE_ASSIGN_OR_RETURN(const Catalog current, read_catalog());
      if (current.get_group_use(group) == GroupUse::kOpen)
        return make_failed_precondition("another command has cancelled the removal");
    }
  };
  return add_error_context(
      fmt::format("group {} has not been removed; repeat the command, or add --cancel to use it again",
                  group),
      migrate_all_tables());
}

absl::StatusOr<std::vector<TableSpec>> TableRelocation::list_unbalanced_tables(PoolId pool) const {
  BATCHSTORE_ASSIGN_OR_RETURN(Catalog catalog, read_catalog());
  const std::vector<GroupId> groups = list_open_groups(catalog, pool);
  std::erase_if(catalog.tables, [&](const TableSpec& table) {
    const std::set<GroupId> used_groups(table.shard_groups.begin(), table.shard_groups.end());
    return table.pool != pool || !is_movable(table) || std::ranges::includes(used_groups, groups);
  });
  return std::move(catalog.tables);
}

absl::Status TableRelocation::migrate_table(const TableSpec& table, PoolId destination) const {
  const Result<Table> handle = client_.open_table(table.name, {.creation_id = table.get_origin_id()});
  Status status = handle.get_status();
  TransferProgress progress(fmt::format("Migrating {}", table.name));
  if (status.ok()) status = handle->migrate(config_.get_pool(destination).pool_name, progress.get_callback());
  if (status.code == ErrorCode::kNotFound) {
    BATCHSTORE_ASSIGN_OR_RETURN(const Catalog catalog, read_catalog());
    if (!has_table(catalog, table)) return absl::OkStatus();
  }
  return convert_client_status(status);
}

absl::Status TableRelocation::migrate_tables(const std::vector<TableSpec>& tables, PoolId destination) const {
  absl::Status result;
  for (const TableSpec& table : tables) {
    const absl::Status status = migrate_table(table, destination);
    result.Update(add_error_context(fmt::format("cannot migrate table '{}'", table.name), status));
    if (is_interrupted()) return absl::CancelledError("interrupted");
  }
  return result;
}

}  // namespace batchstore
