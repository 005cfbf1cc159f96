// The tables that a client's calls have used.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/group_client.h"

namespace batchstore::client {

// A group takes a table that its catalog has yet to reach for one that is about to appear. After a restore of
// the cluster from an earlier copy it never will, so the registry looks such a table up when a new leader is
// behind it.
class TableRegistry {
 public:
  TableRegistry(ClientContext& context, const GroupClients& groups) : context_(context), groups_(groups) {}

  std::shared_ptr<const TableContext> get_table(const TableSpec& spec);
  // Returns the error with which a call on the table must fail at once, if any. Asks for the groups that the
  // client lacks.
  Status check_table(const TableContext& table);
  // Fails while the client has not learned of all the groups that store `table`.
  Status check_groups(const TableContext& table) const;
  void on_view_change(GroupId group);

 private:
  void mark_missing_tables(std::vector<uint64_t> creation_ids);

  ClientContext& context_;
  const GroupClients& groups_;
  absl::flat_hash_map<TableId, std::shared_ptr<const TableContext>> tables_;
  absl::flat_hash_set<uint64_t> missing_creation_ids_;
  std::vector<uint64_t> checked_leader_ids_;  // By group.
};

}  // namespace batchstore::client
