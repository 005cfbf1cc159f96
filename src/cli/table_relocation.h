// The migrations that `cluster remove-group` and `cluster expand` run. Progress goes to standard error.
#pragma once

#include <absl/status/statusor.h>

#include "batchstore/client.h"
#include "config/cluster_config.h"
#include "protocol/catalog.h"

namespace batchstore {

class TableRelocation {
 public:
  // `timeout` limits each wait, but no migration. `config` must outlive the object.
  TableRelocation(Client client, const ClusterConfig& config, Duration timeout)
      : client_(std::move(client)), config_(config), timeout_(timeout) {}

  // Returns the pool `name`, or without one the group's own, unless this is its last open group. Fails if no
  // open group would remain in the result.
  absl::StatusOr<PoolId> choose_destination(GroupId group, const std::string& name) const;
  // Closes `group`, migrates its tables to `destination`, and retires it. Can be repeated after a failure.
  absl::Status retire_group(GroupId group, PoolId destination) const;
  absl::Status open_group(GroupId group) const { return set_group_use(group, GroupUse::kOpen); }

  // Returns the tables of `pool` whose initial rows lack one of its open groups.
  absl::StatusOr<std::vector<TableSpec>> list_unbalanced_tables(PoolId pool) const;
  // Tries all tables, and returns the first error. Skips a table that has been dropped.
  absl::Status migrate_tables(const std::vector<TableSpec>& tables, PoolId destination) const;

 private:
  absl::StatusOr<Catalog> read_catalog() const;
  std::vector<GroupId> list_open_groups(const Catalog& catalog, PoolId pool) const;
  absl::Status set_group_use(GroupId group, GroupUse use) const;
  absl::Status migrate_table(const TableSpec& table, PoolId destination) const;
  // Returns the tables of `group` that can be migrated, or none once it stores nothing.
  absl::StatusOr<std::vector<TableSpec>> wait_for_movable_tables(GroupId group) const;

  Client client_;
  const ClusterConfig& config_;
  Duration timeout_;
};

}  // namespace batchstore
