// The tables that a client's calls have used.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "client/group_client.h"

namespace batchstore::client {

// A group takes a table that its catalog has yet to reach for one that is about to appear. After a restore of
// the cluster from an earlier copy it never will, so the registry looks such a table up when a new leader is
// behind it, and every table once a group has restarted.
//
// A group that is down cannot refuse the calls on a table that has migrated away from it, so the registry
// lists the catalog once per outage. No table leaves a group meanwhile.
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
  // Returns kNotFound if a group of `table` is down, and the table has migrated before that.
  Status check_not_moved(const TableContext& table);
  void on_topology_change();
  // Returns whether the whole group has restarted since its last view, and so may have gone back in time.
  [[nodiscard]] bool on_view_change(GroupId group);

 private:
  enum class Outage : uint8_t { kSuspected, kLasting, kListed };

  void refresh_views();
  void schedule_outage_check();
  void check_outages();
  void handle_outage_catalog(const Result<CatalogReply>& reply);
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
  std::map<GroupId, Outage> outages_;
  std::vector<TableSpec> migrated_tables_;  // Of the last outage's list.
  bool is_listing_outage_ = false;
  std::unique_ptr<Timer> outage_timer_;
};

}  // namespace batchstore::client
