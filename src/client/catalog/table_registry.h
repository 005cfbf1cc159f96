// The tables that a client's calls have used.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/group_client.h"

namespace batchstore::client {

// A group takes a table that its catalog has yet to reach for one that is about to appear. After a restore of
// the cluster from an earlier copy it never will, so the registry looks such a table up when a new leader is
// behind it, and every table once a group has restarted.
class TableRegistry {
 public:
  TableRegistry(ClientContext& context, const GroupClients& groups);

  std::shared_ptr<const TableContext> get_table(const TableSpec& spec);
  // Call before each call on `table`. Asks for the groups that the client lacks, and aborts the calls on a
  // table that is still missing.
  void refresh_table(const TableContext& table);
  // Fails while the client has not learned of all the groups that store `table`.
  Status check_groups(const TableContext& table) const;
  // Returns kNotFound if a group of `table` has been removed, so that the table has migrated or was dropped.
  Status check_groups_exist(const TableContext& table) const;
  void on_topology_change();
  void on_view_change(GroupId group);

 private:
  void refresh_views();
  void mark_missing_tables(std::vector<uint64_t> creation_ids);

  ClientContext& context_;
  const GroupClients& groups_;
  // By id and creation id, because the histories that follow a cold copy assign the same ids.
  absl::flat_hash_map<std::pair<TableId, uint64_t>, std::shared_ptr<const TableContext>> tables_;
  // Of pools that the client has not learned of. They get their layouts then, and check_groups fails until
  // then.
  std::vector<std::shared_ptr<TableContext>> unplaced_tables_;
  absl::flat_hash_set<uint64_t> missing_creation_ids_;  // The last list lacked them.
  size_t removed_group_count_ = 0;
  bool has_seen_restart_ = false;
  std::vector<std::optional<uint64_t>> branch_ids_;  // By group, of its last view.
  std::vector<uint64_t> checked_leader_ids_;         // By group.
};

}  // namespace batchstore::client
